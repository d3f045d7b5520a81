package io.anabranch.node.warm;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.net.Done;
import io.anabranch.protocol.client.DatabaseClient;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A rehearsal's statements on one version of its table, planned as a gateway would plan them. */
final class Statements {
  static final String TABLE =
      """
      CREATE TABLE t (id bigint PRIMARY KEY, amount bigint NOT NULL CHECK (amount > 0),
        count integer, memo varchar(64));
      CREATE INDEX ON t (id, amount)\
      """;

  private static final int SHARDS = 2;

  /** A leader watches a backlog of so many. */
  private static final int CROWD = 160;

  private static final int CROWDED_ROWS = 40;
  private static final List<Type> PARAMETERS = List.of(Type.BIGINT);

  private final DatabaseClient database;
  private final ShardSession session;
  private final Table table;
  private final RowCodec codec;
  private final Plan insert;
  private final Plan update;
  private final Plan returning;
  private final Plan select;
  private final Plan delete;
  private final Arguments one;
  private long lastId;

  Statements(DatabaseClient database) {
    this.database = database;
    session = database.session();
    Schema schema = database.refreshSchema();
    lastId = schema.version() << 32;
    table = schema.table("t");
    codec = new RowCodec(table.layout());
    Column column = table.columns().get(1);
    Expr amount = column.reference();
    List<Expr> operands = List.of(amount, new Expr.Parameter(Type.BIGINT, 0));
    List<Expr> all = table.columns().stream().<Expr>map(Column::reference).toList();
    Expr isPositive = Typing.operator(">=", operands);
    Expr hasId = Typing.operator(">=", List.of(all.getFirst(), operands.getLast()));
    var source =
        new Operation.Source(table.id(), null, false, new Expr.And(List.of(hasId, isPositive)));
    var raise = new Operation.Assignment(column.id(), Typing.operator("+", operands));
    insert = plan(schema, new Operation.Insert(table.id(), null, List.of()));
    update = plan(schema, new Operation.Update(source, List.of(raise), List.of()));
    returning = plan(schema, new Operation.Update(source, List.of(raise), all));
    select = plan(schema, new Operation.Select(source, all, List.of(), Operation.Locking.NONE));
    delete = plan(schema, new Operation.Delete(source, List.of()));
    one = insert.arguments(List.of(1L), Environment.DEFAULT);
  }

  /** Inserts, updates, reads and deletes a row, each outside a transaction. */
  void singleRows() {
    Bytes row = newRow(0);
    session.execute(insert, Map.of(0, one.withRows(List.of(row)))).close();
    for (Plan plan : List.of(update, select, returning, delete)) {
      session.execute(plan, byKey(0, row)).close();
    }
  }

  /** Commits a transaction on every shard, with something else done while it is open. */
  void transfer(Runnable meanwhile) {
    Transaction transaction = session.begin();
    for (int shard = 0; shard < SHARDS; shard++) {
      Bytes row = newRow(shard);
      transaction.execute(insert, Map.of(shard, one.withRows(List.of(row)))).close();
      transaction.execute(update, byKey(shard, row)).close();
    }
    meanwhile.run();
    transaction.commit();
  }

  /**
   * Has a transfer and a single update queue for a row that another transfer holds, as they do for
   * a hot one. Something else is done once they wait.
   */
  void contend(Stage stage, Runnable meanwhile) {
    Bytes hot = newRow(0);
    Bytes other = newRow(1);
    Bytes own = newRow(1);
    session
        .execute(
            insert, Map.of(0, one.withRows(List.of(hot)), 1, one.withRows(List.of(other, own))))
        .close();
    Transaction holder = session.begin();
    holder.execute(update, byKey(0, hot)).close();
    holder.execute(update, byKey(1, own)).close();
    var transfer =
        stage.queue(
            1,
            () -> {
              Transaction next = database.session().begin();
              next.execute(update, byKey(0, hot)).close();
              next.execute(update, byKey(1, other)).close();
              next.commit();
            });
    var single = stage.queue(2, () -> database.session().execute(update, byKey(0, hot)).close());
    meanwhile.run();
    holder.commit();
    session.execute(select, byKey(1, other)).close();
    stage.scheduler().await(CompletableFuture.allOf(transfer, single));
  }

  /**
   * Has many clients update and read a few rows at once, as those do that have waited for a new
   * leader. Something else is done meanwhile.
   */
  void crowd(Scheduler scheduler, Runnable meanwhile) {
    List<Bytes> rows = IntStream.range(0, CROWDED_ROWS).mapToObj(_ -> newRow(0)).toList();
    session.execute(insert, Map.of(0, one.withRows(rows))).close();
    var clients = new CompletableFuture<?>[CROWD];
    Arrays.setAll(
        clients,
        client ->
            scheduler.spawnVirtual(
                "rehearsal",
                () -> {
                  ShardSession own = database.session();
                  for (Plan plan : List.of(update, select, update)) {
                    own.execute(plan, byKey(0, rows.get(client % CROWDED_ROWS))).close();
                  }
                  return Done.DONE;
                }));
    meanwhile.run();
    scheduler.await(CompletableFuture.allOf(clients));
  }

  /** Writes a row, and rolls back. */
  void rollBack() {
    Transaction transaction = session.begin();
    transaction.execute(insert, Map.of(0, one.withRows(List.of(newRow(0))))).close();
    transaction.rollback();
  }

  /** Inserts many rows at once, and reads the whole table. */
  void bulk(int rows) {
    List<Bytes> batch = IntStream.range(0, rows).mapToObj(_ -> newRow(0)).toList();
    session.execute(insert, Map.of(0, one.withRows(batch))).close();
    session.execute(select, Map.of(0, one)).close();
  }

  /** Asks every shard for its first row. */
  void firstRow() {
    session.execute(select, Map.of(0, one.withLimit(1), 1, one.withLimit(1))).close();
  }

  private Bytes newRow(int shard) {
    do {
      lastId++;
    } while (Sharding.shardOf(Type.BIGINT, lastId, SHARDS) != shard);
    List<Object> values = List.of(lastId, 1L, 1L, "memo " + lastId);
    return codec.encode(Arrays.asList(Arrays.copyOf(values.toArray(), table.columns().size())));
  }

  private Map<Integer, Arguments> byKey(int shard, Bytes row) {
    return Map.of(shard, one.withKeys(List.of(codec.key(row))));
  }

  private static Plan plan(Schema schema, Operation operation) {
    return new Plan(schema.version(), operation, PARAMETERS);
  }
}
