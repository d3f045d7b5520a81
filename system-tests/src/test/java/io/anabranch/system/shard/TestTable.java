package io.anabranch.system.shard;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.Rows;
import io.anabranch.protocol.client.ShardSession;
import io.anabranch.protocol.client.Transaction;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Operation.Locking;
import io.anabranch.protocol.sql.Operation.Source;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Parameters;
import io.anabranch.sql.bind.Scope;
import io.anabranch.sql.parse.Parser;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Plans statements on one version of a table whose key is {@code (shard_key, id)}, two bigints. */
final class TestTable {
  /** A planned statement. */
  record Statement(Plan plan, Map<Integer, Arguments> shards) {
    long count(ShardSession session) {
      return session.execute(plan, shards).count();
    }

    long count(Transaction transaction) {
      return transaction.execute(plan, shards).count();
    }

    List<String> rows(ShardSession session) {
      return text(session.execute(plan, shards));
    }

    List<String> rows(Transaction transaction) {
      return text(transaction.execute(plan, shards));
    }
  }

  private final long version;
  private final Table table;
  private final RowCodec codec;
  private final Binder binder;

  TestTable(Schema schema, String name) {
    this.version = schema.version();
    this.table = schema.table(name);
    this.codec = new RowCodec(table.layout());
    this.binder = new Binder(Scope.of(table, name), Parameters.none());
  }

  /** Inserts a row, given its values after the shard key. */
  Statement insert(int shard, Object... values) {
    return insertAll(shard, List.of(Arrays.asList(values)));
  }

  Statement insertAll(int shard, List<List<Object>> rows) {
    List<Bytes> encoded =
        rows.stream()
            .map(values -> {
              var row = new ArrayList<Object>(List.of(shardKey(shard)));
              values.forEach(value ->
                  row.add(value instanceof Integer number ? (Object) number.longValue() : value));
              return codec.encode(row);
            })
            .toList();
    Plan plan = new Plan(version, new Operation.Insert(table.id(), null, List.of()), List.of());
    return new Statement(plan, Map.of(shard, arguments(plan).withRows(encoded)));
  }

  Statement set(int shard, long id, String column, String value) {
    Column target = table.column(column);
    var assignment =
        new Operation.Assignment(target.id(), binder.assign(Parser.parseTerm(value), target));
    return onRow(
        new Operation.Update(source(), List.of(assignment), List.of(target.reference())),
        shard,
        id);
  }

  /** Returns an update of v that gives no rows back. */
  Statement blindSet(int shard, long id, String value) {
    Column target = table.column("v");
    var assignment =
        new Operation.Assignment(target.id(), binder.assign(Parser.parseTerm(value), target));
    return onRow(new Operation.Update(source(), List.of(assignment), List.of()), shard, id);
  }

  Statement delete(int shard, long id) {
    return onRow(new Operation.Delete(source(), List.of()), shard, id);
  }

  Statement deleteAll(int shard) {
    Plan plan = new Plan(version, new Operation.Delete(source(), List.of()), List.of());
    return new Statement(plan, Map.of(shard, arguments(plan)));
  }

  Statement get(int shard, long id) {
    return onRow(select(Locking.NONE), shard, id);
  }

  Statement lock(int shard, long id) {
    return onRow(select(Locking.NOWAIT), shard, id);
  }

  Statement scan(int shard) {
    Plan plan = new Plan(version, select(Locking.NONE), List.of());
    return new Statement(plan, Map.of(shard, arguments(plan)));
  }

  Statement scanWhere(int shard, String condition) {
    Expr filter = binder.condition(Parser.parseTerm(condition), "WHERE");
    var source = new Source(table.id(), null, false, filter);
    Plan plan = new Plan(version, select(source, Locking.NONE), List.of());
    return new Statement(plan, Map.of(shard, arguments(plan)));
  }

  /** Returns each row without its shard key, with {@code |} between the values. */
  static List<String> text(Result result) {
    try (result) {
      var lines = new ArrayList<String>();
      for (Rows rows : result.streams()) {
        for (List<Object> row = rows.next(); row != null; row = rows.next()) {
          lines.add(row.stream().map(String::valueOf).collect(Collectors.joining("|")));
        }
      }
      return lines;
    }
  }

  private Operation select(Locking locking) {
    return select(source(), locking);
  }

  private Operation select(Source source, Locking locking) {
    return new Operation.Select(
        source,
        table.columns().stream().skip(1).<Expr>map(Column::reference).toList(),
        List.of(),
        locking);
  }

  private Source source() {
    return new Source(table.id(), null, false, null);
  }

  private Statement onRow(Operation operation, int shard, long id) {
    Plan plan = new Plan(version, operation, List.of());
    return new Statement(
        plan,
        Map.of(
            shard,
            arguments(plan)
                .withKeys(List.of(codec.keyCodec().encode(List.of(shardKey(shard), id))))));
  }

  private static Arguments arguments(Plan plan) {
    return plan.arguments(List.of(), Environment.DEFAULT);
  }

  private static long shardKey(int shard) {
    return Stream.iterate(1L, key -> key + 1)
        .filter(key -> Sharding.shardOf(Type.BIGINT, key, Shards.COUNT) == shard)
        .findFirst()
        .orElseThrow();
  }
}
