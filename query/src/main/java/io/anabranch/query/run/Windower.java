package io.anabranch.query.run;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Adds the results of window functions to rows that come sorted by partition, and then in order.
 */
public final class Windower implements RowSource {
  /** One call over the window. */
  public record Call(
      WindowFunction function,
      Type type,
      Formula filter,
      List<Formula> arguments,
      WindowFrame frame) {}

  private final Execution execution;
  private final Input input;
  private final RowOrder partitioning;
  private final RowOrder order;
  private final List<Running> calls;
  private final RowSource rows;
  private RowStore partition;
  private @Nullable List<Object> first;

  /** The first row of the next partition, once it has been read. */
  private @Nullable List<Object> ahead;

  private boolean ended;
  private boolean hasAllPeers;
  private long position;
  private long firstPeer;
  private long afterPeers;
  private long peerGroups;

  public Windower(
      Execution execution, Input input, RowOrder partitioning, RowOrder order, List<Call> calls) {
    this.execution = execution;
    this.input = input;
    this.partitioning = partitioning;
    this.order = order;
    this.partition = new RowStore(execution, input.types());
    this.rows = input.rows().open(execution);
    this.calls = calls.stream().map(Running::new).toList();
  }

  @Override
  public @Nullable List<Object> next() {
    execution.checkCancelled();
    if (!has(position) && !startPartition()) {
      return null;
    }
    List<Object> row = partition.get(position);
    if (position == 0 || order.compare(partition.get(position - 1), row) != 0) {
      firstPeer = position;
      afterPeers = position + 1;
      hasAllPeers = false;
      peerGroups++;
    }
    List<Object> result = new ArrayList<>(row);
    calls.forEach(call -> result.add(call.result()));
    position++;
    return result;
  }

  @Override
  public void close() {
    rows.close();
    partition.close();
    calls.forEach(Running::close);
  }

  private boolean startPartition() {
    if (ahead == null) {
      return false;
    }
    partition.close();
    partition = new RowStore(execution, input.types());
    partition.add(ahead);
    first = ahead;
    ahead = null;
    position = 0;
    peerGroups = 0;
    return true;
  }

  private boolean has(long row) {
    return upTo(row + 1) > row;
  }

  /**
   * Returns a count of rows, or the partition's size if that is less. It reads no further, since
   * the input may have no end.
   */
  private long upTo(long count) {
    while (partition.size() < count && ahead == null && !ended) {
      List<Object> row = rows.next();
      if (row == null) {
        ended = true;
      } else if (first != null && partitioning.compare(first, row) == 0) {
        partition.add(row);
      } else {
        ahead = row;
      }
    }
    return Math.min(count, partition.size());
  }

  private long size() {
    return upTo(Long.MAX_VALUE);
  }

  private long afterPeers() {
    if (!hasAllPeers) {
      List<Object> row = partition.get(position);
      while (has(afterPeers) && order.compare(row, partition.get(afterPeers)) == 0) {
        execution.checkCancelled();
        afterPeers++;
      }
      hasAllPeers = true;
    }
    return afterPeers;
  }

  /** A call, with what it keeps from one row to the next. */
  private final class Running {
    private final Call call;
    private final long toStart;
    private final long toEnd;
    private final Room room = new Room(execution);
    private Fold.@Nullable State state;
    private long foldedFrom;
    private long foldedTo;

    /** The results for the partition's last rows: for none, for one, for two and so on. */
    private @Nullable RowStore tails;

    Running(Call call) {
      this.call = call;
      this.toStart = call.frame().start().distance(execution);
      this.toEnd = call.frame().end().distance(execution);
    }

    @Nullable Object result() {
      return switch (call.function()) {
        case WindowFunction.Folded(Fold fold) ->
            toEnd == Long.MAX_VALUE && toStart != -Long.MAX_VALUE && fold.ignoresOrder()
                ? ofTail(fold, from())
                : folded(fold, from(), to());
        case WindowFunction.BuiltIn function ->
            switch (function) {
              case ROW_NUMBER -> position + 1;
              case RANK -> firstPeer + 1;
              case DENSE_RANK -> peerGroups;
              case PERCENT_RANK -> (double) firstPeer / Math.max(1, size() - 1);
              case CUME_DIST -> (double) afterPeers() / size();
              case NTILE -> argument(0, 0) instanceof Long tiles ? tile(tiles, size()) : null;
              case LAG -> shifted(-1);
              case LEAD -> shifted(1);
              case FIRST_VALUE -> from() < to() ? argument(0, from()) : null;
              case LAST_VALUE -> from() < to() ? argument(0, to() - 1) : null;
              case NTH_VALUE ->
                  argument(1, position) instanceof Long nth ? nth(nth, from(), to()) : null;
            };
      };
    }

    private long from() {
      return upTo(
          Math.max(
              0, LongMath.saturatedAdd(call.frame().byPeers() ? firstPeer : position, toStart)));
    }

    private long to() {
      return upTo(
          Math.max(
              from(),
              LongMath.saturatedAdd(call.frame().byPeers() ? afterPeers() : position + 1, toEnd)));
    }

    /** While the frame's start stays, only the rows that it has gained are added. */
    private @Nullable Object folded(Fold fold, long from, long to) {
      if (state == null || position == 0 || from != foldedFrom) {
        room.clear();
        state = fold.start(execution, room);
        foldedFrom = from;
        foldedTo = from;
      }
      for (; foldedTo < to; foldedTo++) {
        add(fold, state, foldedTo);
      }
      return state.result();
    }

    /** Frames that end with the partition are all folded in one pass, from that end. */
    private @Nullable Object ofTail(Fold fold, long from) {
      if (tails == null || position == 0) {
        Optional.ofNullable(tails).ifPresent(RowStore::close);
        tails = new RowStore(execution, List.of(call.type()));
        room.clear();
        Fold.State backward = fold.start(execution, room);
        tails.add(Collections.singletonList(backward.result()));
        for (long row = size() - 1; row >= from; row--) {
          add(fold, backward, row);
          tails.add(Collections.singletonList(backward.result()));
        }
      }
      return tails.get(partition.size() - from).getFirst();
    }

    private void add(Fold fold, Fold.State to, long row) {
      execution.checkCancelled();
      execution.load(input.columns(), partition.get(row));
      new FoldCall(fold, call.filter(), call.arguments()).addTo(to, execution);
    }

    void close() {
      room.close();
      Optional.ofNullable(tails).ifPresent(RowStore::close);
    }

    private long tile(long tiles, long size) {
      if (tiles <= 0) {
        throw new SqlException(
            SqlState.INVALID_ARGUMENT_FOR_NTILE, "argument of ntile must be greater than zero");
      }
      long small = size / tiles;
      long inLargeTiles = size % tiles * (small + 1);
      return 1
          + (position < inLargeTiles
              ? position / (small + 1)
              : size % tiles + (position - inLargeTiles) / small);
    }

    private @Nullable Object shifted(int direction) {
      if (!(argument(1, position) instanceof Long offset)) {
        return null;
      }
      long other = position + direction * offset;
      return other >= 0 && has(other) ? argument(0, other) : argument(2, position);
    }

    private @Nullable Object nth(long nth, long from, long to) {
      if (nth <= 0) {
        throw new SqlException(
            SqlState.INVALID_ARGUMENT_FOR_NTH_VALUE,
            "argument of nth_value must be greater than zero");
      }
      return from + nth <= to ? argument(0, from + nth - 1) : null;
    }

    private @Nullable Object argument(int index, long row) {
      execution.load(input.columns(), partition.get(row));
      return call.arguments().get(index).evaluate(execution);
    }
  }
}
