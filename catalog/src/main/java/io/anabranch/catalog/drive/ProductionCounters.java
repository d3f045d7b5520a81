package io.anabranch.catalog.drive;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.net.CallException;
import io.anabranch.protocol.Counter;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.ShardRequests.Lease;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** Draws production's serial values for the rows that commit with a swap. */
final class ProductionCounters {
  private final Leader leader;
  private final Schema schema;

  /** Takes the schema that the swap leaves. */
  ProductionCounters(Leader leader, Schema schema) {
    this.leader = leader;
    this.schema = schema;
  }

  /**
   * Runs work that draws. It throws {@link Stopped}, or has the task tried again, if that fails.
   */
  static <T> T drawing(Supplier<T> work) {
    try {
      return work.get();
    } catch (SqlException e) {
      throw e.state() == SqlState.CANNOT_CONNECT_NOW
          ? new CallException.NotDelivered(e.getMessage())
          : new Stopped(Failure.of(e));
    }
  }

  /** Returns so many rising values of a column, all above one that its table holds. */
  List<Long> draw(Column column, long above, int count) {
    Counter counter = counterOf(column);
    long floor =
        Math.max(
            counter.floor(),
            above < counter.range().minimum()
                ? counter.floor()
                : counter.positionAfter(above, true));
    long room = counter.countPast(count * counter.stride() + counter.stride() - 1);
    long first =
        counter.aligned(counter.positionOf(lease(counter.id(), counter.countPast(floor), room)));
    List<Long> values =
        LongStream.range(0, count)
            .mapToObj(i -> counter.valueAt(first + i * counter.stride()))
            .toList();
    noteHighest(counter, values.getLast());
    return values;
  }

  /**
   * Tools take the highest id for the latest migration, and a new lease lies above every other.
   * Gateways leave their lower blocks at their next look, as after a setval.
   */
  List<Long> drawAboveAll(Column column, long above, int count) {
    List<Long> values = draw(column, above, count);
    Counter counter = counterOf(column);
    lease(counter.idOfNote(), counter.countPast(counter.positionAfter(values.getLast(), true)), 0);
    return values;
  }

  /** Moves a counter that the swap brings, and that no gateway has drawn from, past a value. */
  void skip(Counter counter, long value) {
    lease(counter.id(), counter.countPast(counter.positionAfter(value, true)), 0);
    noteHighest(counter, value);
  }

  private void noteHighest(Counter counter, long value) {
    if (counter.isSequence()) {
      lease(Sequence.idOfHighest(counter.id()), value + 1, 0);
    }
  }

  private Counter counterOf(Column column) {
    return Counter.ofCounted(DatabaseId.PRODUCTION, column, schema);
  }

  private long lease(long counter, long floor, long count) {
    return leader
        .production()
        .ask(Lease.SHARD, new Lease(DatabaseId.PRODUCTION, counter, floor, count))
        .first();
  }
}
