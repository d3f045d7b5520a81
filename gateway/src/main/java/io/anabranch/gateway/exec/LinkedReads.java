package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.net.tcp.Guest;
import io.anabranch.protocol.client.Result;
import io.anabranch.protocol.client.Rows;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.Tuple;
import io.anabranch.query.run.Execution;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.Paging;
import io.anabranch.query.run.RowSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks one shard for all that a query reads, in one request. The query's steps then take their rows
 * from the answer. If the shard declines, each goes to the shards by itself.
 *
 * @param plan its parameters are the limit of each read, and then {@code parameters}
 * @param places what decides the shard; all must agree
 */
public record LinkedReads(
    Plan plan, List<Read> reads, List<Expr.Parameter> parameters, List<Place> places) {
  /** A read of which only the rows up to the end of a page are wanted. */
  public record Read(ShardStep step, Paging paging) {}

  /** A value of a table's shard key, or null if the table is on one shard. */
  public record Place(Table table, @Nullable Formula shardKey) {}

  private record Run(ShardStep step, Bytes parameters) {}

  /** The rows of each run of each read, still encoded. */
  static final class Answer {
    private final Map<Run, ArrayValue> runs = new HashMap<>();

    RowSource rows(Read read, Execution execution) {
      ShardStep step = read.step();
      ArrayValue rows =
          Objects.requireNonNull(
              runs.get(new Run(step, step.arguments(execution).parameters().row())),
              "a read has parameters that its parent's rows did not give");
      Iterator<@Nullable Object> each = rows.elements().iterator();
      RowSource all =
          () ->
              each.hasNext() && each.next() instanceof Bytes row
                  ? new Tuple(row).decode(step.plan().resultTypes())
                  : null;
      return read.paging().page(execution).of(all);
    }
  }

  /** Returns whether it got the rows. */
  public boolean fetch(Execution execution) {
    Exchange exchange = Exchange.of(execution);
    Session session = exchange.session();
    if (session.isolation().transactionPoint() != null || session.work().hasDdl()) {
      return false;
    }
    Map<Integer, Arguments> routed = route(execution);
    if (routed.isEmpty() || !session.database().shards().containsAll(routed.keySet())) {
      return false;
    }
    var answer = new Answer();
    try (Result result = session.work().execute(plan, routed, null)) {
      Rows runs = result.streams().getFirst();
      for (List<Object> run; (run = runs.next(Guest::expect)) != null; ) {
        answer.runs.put(
            new Run(reads.get(((Long) run.get(0)).intValue()).step(), (Bytes) run.get(1)),
            (ArrayValue) run.get(2));
        execution.hold(run, "the rows of a join");
      }
      if (answer.runs.isEmpty()) {
        return false;
      }
      exchange.noteResult(result, places.getFirst().table());
    }
    exchange.noteLinked(answer);
    return true;
  }

  /** Returns the request for the one shard, or none. */
  private Map<Integer, Arguments> route(Execution execution) {
    try {
      int shard = shardOf(places.getFirst(), execution);
      for (Place place : places.subList(1, places.size())) {
        if (shardOf(place, execution) != shard) {
          return Map.of();
        }
      }
      List<@Nullable Object> values = new ArrayList<>();
      for (Read read : reads) {
        long end = read.paging().page(execution).end();
        values.add(end == Paging.ALL ? Arguments.NO_LIMIT : end);
      }
      parameters.forEach(parameter -> values.add(execution.get(parameter.index())));
      return Map.of(shard, plan.arguments(values, execution.environment()));
    } catch (SqlException e) {
      // A bad value is an error only if its read turns out to be needed.
      if (e.state().blamesValues()) {
        return Map.of();
      }
      throw e;
    }
  }

  private static int shardOf(Place place, Execution execution) {
    Table table = place.table();
    Object key = place.shardKey() == null ? null : place.shardKey().evaluate(execution);
    return key == null
        ? 0
        : Sharding.shardOf(
            table.column(table.shardKey()).type(), key, Exchange.of(execution).shardCount());
  }
}
