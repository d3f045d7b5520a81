package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.session.Work;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.net.tcp.Guest;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.RowOrder;
import io.anabranch.query.run.RowSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operation for shards, with the slots that it reads renumbered as its parameters. */
public final class ShardStep {
  private final Table table;
  private final Plan plan;
  private final List<Expr.Parameter> slots;

  private ShardStep(Table table, Plan plan, List<Expr.Parameter> slots) {
    this.table = table;
    this.plan = plan;
    this.slots = slots;
  }

  /** Makes an operation, passing each of its expressions through the given renumbering. */
  public interface Maker {
    Operation make(UnaryOperator<Expr> renumber);
  }

  public static ShardStep of(Schema schema, Table table, Maker maker) {
    return of(schema, table, List.of(), maker);
  }

  /**
   * Makes a step in which the given registers stand for EXCLUDED, whose values the shard supplies.
   */
  public static ShardStep of(
      Schema schema, Table table, List<Expr.Parameter> excluded, Maker maker) {
    Set<Expr.Parameter> used = new LinkedHashSet<>();
    maker.make(expr -> {
      Exprs.walk(expr)
          .forEach(part -> {
            if (part instanceof Expr.Parameter slot && !excluded.contains(slot)) {
              used.add(slot);
            }
          });
      return expr;
    });
    Map<Expr, Expr> renumbered = new HashMap<>();
    Stream.concat(used.stream(), excluded.stream())
        .forEach(slot -> renumbered.put(slot, new Expr.Parameter(slot.type(), renumbered.size())));
    Operation operation =
        maker.make(expr ->
            Exprs.rewrite(
                expr,
                part ->
                    part instanceof Expr.Parameter ? renumbered.getOrDefault(part, part) : part));
    Plan plan =
        new Plan(schema.version(), operation, used.stream().map(Expr.Parameter::type).toList());
    return new ShardStep(table, plan, List.copyOf(used));
  }

  /** Returns the slots that are the plan's parameters. */
  public List<Expr.Parameter> parameters() {
    return slots;
  }

  public Plan plan() {
    return plan;
  }

  public Arguments arguments(Execution execution) {
    Object[] values = new Object[slots.size()];
    for (int i = 0; i < slots.size(); i++) {
      values[i] = execution.get(slots.get(i).index());
    }
    return plan.arguments(Arrays.asList(values), execution.environment());
  }

  public Result run(Execution execution, Map<Integer, Arguments> arguments) {
    return run(
        execution,
        arguments,
        plan.operation() instanceof Operation.Insert
            ? null
            : Exchange.of(execution).readPoint(execution));
  }

  private Result run(
      Execution execution, Map<Integer, Arguments> arguments, @Nullable ReadPoint point) {
    Work work = Exchange.of(execution).session().work();

    boolean reads = !plan.operation().locks();
    Exchange.of(execution).noteSent();
    Result result;
    if (reads && Exchange.of(execution).isSchemaSure() && !work.hasWritten(table.id())) {
      result = work.queryCommitted(plan, arguments, point);
    } else {
      result = work.execute(plan, arguments, point);
    }
    Exchange.of(execution).noteResult(result, table);
    return result;
  }

  /** Runs a query, of which each shard gives its rows in this order. */
  public RowSource query(Execution execution, Map<Integer, Arguments> arguments, RowOrder order) {
    return rows(execution, run(execution, arguments), order);
  }

  /** Runs it on keys whose rows an earlier query of the statement has found on a shard. */
  public RowSource runOnFound(Execution execution, int shard, List<Bytes> keys) {
    Begun found =
        Objects.requireNonNull(Exchange.of(execution).readPoint(execution)).foundOn(shard);
    return query(
        execution, Map.of(shard, arguments(execution).withKeys(keys).begun(found)), RowOrder.NONE);
  }

  /** Runs it on rows that the transaction has locked, as they are now. */
  public Result runOnLocked(Execution execution, Map<Integer, Arguments> arguments) {
    return run(execution, arguments, null);
  }

  /** Encodes primary keys, and gives each shard its own in order. */
  public static Map<Integer, List<Bytes>> byShard(
      Execution execution, Table table, List<List<Object>> keys) {
    KeyCodec codec = KeyCodec.forKey(table.layout());
    return keys.stream()
        .collect(
            Collectors.groupingBy(
                key -> shardOfKey(execution, table, key),
                TreeMap::new,
                Collectors.collectingAndThen(
                    Collectors.toList(),
                    its -> its.stream().map(codec::encode).distinct().sorted().toList())));
  }

  /** Returns the shard of the row that has these values in its primary key. */
  public static int shardOfKey(Execution execution, Table table, List<Object> key) {
    return Sharding.shardOf(
        table.column(table.shardKey()).type(),
        key.get(table.primaryKey().columns().indexOf(table.shardKey())),
        table.shardsUsed(Exchange.of(execution).shardCount()));
  }

  /** Returns the rows of all shards, each of which gives its own in this order. */
  public static RowSource rows(Execution execution, Result result, RowOrder order) {
    var streams = new ArrayList<RowSource>();
    for (var stream : result.streams()) {
      streams.add(() -> stream.next(Guest::expect));
    }
    return execution.owning(
        order.keys().isEmpty() ? RowSource.interleave(streams) : RowSource.merge(streams, order),
        result::close);
  }
}
