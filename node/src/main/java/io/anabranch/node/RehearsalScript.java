package io.anabranch.node;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.client.DatabaseClient;
import io.anabranch.protocol.client.Session;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import java.util.List;
import java.util.Map;

/** The statements of a {@link ShardRehearsal}, planned as a gateway would plan them. */
final class RehearsalScript {
  static final String TABLE =
      "CREATE TABLE t (id bigint PRIMARY KEY, amount bigint NOT NULL); CREATE INDEX ON t (id, amount)";

  private final Session session;
  private final int shards;
  private final RowCodec codec;
  private final Plan insert;
  private final Plan update;
  private final Plan select;
  private final Arguments none;
  private long lastId;

  RehearsalScript(DatabaseClient database, int shards) {
    this.shards = shards;
    session = database.session();
    Schema schema = database.refreshSchema();
    Table table = schema.table("t");
    codec = new RowCodec(table.layout());
    Column column = table.columns().getLast();
    Expr amount = column.reference();
    var source =
        new Operation.Source(
            table.id(), null, false, Typing.operator("=", List.of(amount, amount)));
    var doubling =
        new Operation.Assignment(column.id(), Typing.operator("+", List.of(amount, amount)));
    insert = plan(schema, new Operation.Insert(table.id(), null, List.of()));
    update = plan(schema, new Operation.Update(source, List.of(doubling), List.of()));
    select =
        plan(
            schema,
            new Operation.Select(source, List.of(amount), List.of(), Operation.Locking.NONE));
    none = insert.arguments(List.of(), Environment.DEFAULT);
  }

  /** Inserts, updates and reads a row, each outside a transaction. */
  void singleRows() {
    Bytes row = newRow(0);
    session.execute(insert, Map.of(0, none.withRows(List.of(row)))).close();
    session.execute(update, byKey(0, row)).close();
    session.execute(select, byKey(0, row)).close();
  }

  /** Commits a transaction on every shard, with something else done while it is open. */
  void transfer(Runnable meanwhile) {
    Transaction transaction = session.begin();
    for (int shard = 0; shard < shards; shard++) {
      Bytes row = newRow(shard);
      transaction.execute(insert, Map.of(shard, none.withRows(List.of(row)))).close();
      transaction.execute(update, byKey(shard, row)).close();
    }
    meanwhile.run();
    transaction.commit();
  }

  private Bytes newRow(int shard) {
    do {
      lastId++;
    } while (Sharding.shardOf(Type.BIGINT, lastId, shards) != shard);
    return codec.encode(List.of(lastId, 1L));
  }

  private Map<Integer, Arguments> byKey(int shard, Bytes row) {
    return Map.of(shard, none.withKeys(List.of(codec.key(row))));
  }

  private static Plan plan(Schema schema, Operation operation) {
    return new Plan(schema.version(), operation, List.of());
  }
}
