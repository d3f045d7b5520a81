package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.net.Done;
import io.anabranch.shard.query.MemoryAccount;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Computes a statement's condition and new values for a row: on the loop if that is quick, and
 * otherwise beside it, where a cancel reaches it. The row is then started afresh, and finds the
 * result.
 */
final class CostlyRows {
  /** About 100 ms of the slowest kind of work. */
  private static final long MOST_STEPS_ON_LOOP = 5_000_000;

  /** Is thrown before the row is written. Its work is for another thread. */
  static final class TooCostly extends RuntimeException {
    private final transient Runnable work;

    private TooCostly(Runnable work) {
      super(null, null, false, false);
      this.work = work;
    }

    Done compute() {
      work.run();
      return Done.DONE;
    }
  }

  private record Computed<T>(Bytes row, T value) {}

  /** One of the statement's expressions, with its last result from off the loop. */
  final class Part<T> {
    private final BiFunction<Frame, Bytes, T> expression;
    private volatile @Nullable Computed<T> computed;

    private Part(BiFunction<Frame, Bytes, T> expression) {
      this.expression = expression;
    }

    /** Returns the value for a row, or throws {@link TooCostly}. */
    T of(Bytes row) {
      Computed<T> known = computed;
      if (known != null && known.row().equals(row)) {
        return known.value();
      }
      elsewhere = () -> compute(row);
      try {
        return expression.apply(frame, row);
      } finally {
        elsewhere = null;
      }
    }

    /** Returns the row of that result. */
    Optional<Bytes> lastRow() {
      return Optional.ofNullable(computed).map(Computed::row);
    }

    private void compute(Bytes row) {
      requireWanted();
      try (var memory = new MemoryAccount()) {
        Frame own =
            frames.apply(Steps.boundedForEachRow(CostlyRows.this::requireWanted, memory::add));
        computed = new Computed<>(row, expression.apply(own, row));
      }
    }
  }

  private final Function<Steps, Frame> frames;
  private final Steps steps;
  private final Frame frame;
  private @Nullable Runnable elsewhere;
  private volatile boolean cancelled;

  CostlyRows(Function<Steps, Frame> frames, MemoryAccount memory) {
    this.frames = frames;
    this.steps = Steps.boundedForEachRow(this::leaveLoopIfDue, memory::add);
    this.frame = frames.apply(steps);
  }

  <T> Part<T> part(BiFunction<Frame, Bytes, T> expression) {
    return new Part<>(expression);
  }

  /** Returns the loop's count, for what cannot be started afresh. */
  Steps steps() {
    return steps;
  }

  Frame frame() {
    return frame;
  }

  void cancel() {
    cancelled = true;
  }

  private void leaveLoopIfDue() {
    if (elsewhere != null && steps.taken() > MOST_STEPS_ON_LOOP) {
      throw new TooCostly(elsewhere);
    }
  }

  private void requireWanted() {
    if (cancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement has ended");
    }
  }
}
