package io.anabranch.shard.exec;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.SlowValues;
import io.anabranch.model.expr.Steps;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.query.TableRules;
import io.anabranch.store.rocks.Miss;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes a statement's expressions, and its table's, for a row: on the loop if that is quick, and
 * otherwise beside it, where a cancel reaches it. The row is then started afresh, and finds the
 * result.
 */
final class CostlyRows {
  /** About 100 ms of the slowest kind of work. */
  private static final long MOST_STEPS_ON_LOOP = 5_000_000;

  /** Is thrown before the row is written. Its work is for another thread. */
  static final class TooCostly extends RuntimeException {
    private final transient Consumer<Consumer<SlowValues.Known>> work;

    private TooCostly(Consumer<Consumer<SlowValues.Known>> work) {
      super(null, null, false, false);
      this.work = work;
    }

    /** Returns the slow values of indexes that the row needs. */
    Set<SlowValues.Known> compute() {
      Set<SlowValues.Known> slow = new LinkedHashSet<>();
      work.accept(slow::add);
      return slow;
    }
  }

  private record Computed<K, T>(K input, T value) {}

  /** One thing that the statement computes, once for each row. */
  final class Part<K, T> {
    private final Function<K, T> onLoop;
    private final BiFunction<Steps, K, T> offLoop;

    /** Its last result for a row that left the loop. */
    private volatile @Nullable Computed<K, T> kept;

    /** Its result for the row at hand. */
    private @Nullable Computed<K, T> latest;

    private Part(Function<K, T> onLoop, BiFunction<Steps, K, T> offLoop) {
      this.onLoop = onLoop;
      this.offLoop = offLoop;
      parts.add(this);
    }

    /** Returns the value for an input, or throws {@link TooCostly}. */
    T of(K input) {
      Computed<K, T> known = kept;
      if (known != null && known.input().equals(input)) {
        latest = known;
        return known.value();
      }
      elsewhere = slow -> compute(input, slow);
      try {
        T value = onLoop.apply(input);
        latest = new Computed<>(input, value);
        return value;
      } finally {
        elsewhere = null;
      }
    }

    /** Returns the input of the result that it keeps. */
    Optional<K> lastInput() {
      return Optional.ofNullable(kept).map(Computed::input);
    }

    private void keepLatest() {
      if (latest != null) {
        kept = latest;
      }
    }

    private void compute(K input, Consumer<SlowValues.Known> slow) {
      requireWanted();
      try (var memory = new MemoryAccount()) {
        kept =
            new Computed<>(
                input,
                offLoop.apply(
                    Steps.boundedForEachRow(CostlyRows.this::requireWanted, memory::add)
                        .reporting(slow),
                    input));
      }
    }
  }

  private final List<Part<?, ?>> parts = new ArrayList<>();

  private final Steps steps;

  private record Stored(TableRules rules, Bytes row) {}

  private final Part<Stored, Long> entries =
      part(
          stored -> stored.rules().findEntries(stored.row(), this::noteSteps),
          (counter, stored) ->
              stored.rules().countingBy(counter).findEntries(stored.row(), _ -> {}));

  private @Nullable Consumer<Consumer<SlowValues.Known>> elsewhere;
  private volatile boolean cancelled;

  CostlyRows(MemoryAccount memory) {

    this.steps = Steps.boundedForEachRow(this::leaveLoopIfDue, memory::add);
  }

  /** Makes a part that, on the loop, counts by {@link #steps} or reports to {@link #noteSteps}. */
  <K, T> Part<K, T> part(Function<K, T> onLoop, BiFunction<Steps, K, T> offLoop) {
    return new Part<>(onLoop, offLoop);
  }

  /**
   * Works on one row. If a part leaves the loop, the others keep their results: one that draws
   * would otherwise give it a new input at each try.
   */
  boolean onRow(Supplier<Boolean> work) {
    try {
      return MemoryAccount.LARGE_ROWS.run(work);
    } catch (TooCostly | Miss leaving) {
      parts.forEach(Part::keepLatest);
      throw leaving;
    } finally {
      parts.forEach(part -> part.latest = null);
    }
  }

  /** Has a stored row's index entries at hand for the loop, or throws {@link TooCostly}. */
  void findEntries(TableRules rules, Bytes row) {
    if (rules.hasSlowIndex()) {
      var _ = entries.of(new Stored(rules, row));
    }
  }

  /** Returns the loop's count. */
  Steps steps() {
    return steps;
  }

  void cancel() {
    cancelled = true;
  }

  private void leaveLoopIfDue() {
    noteSteps(steps.effort());
  }

  /** Takes how many steps the part at hand has had so far. */
  void noteSteps(long taken) {
    if (elsewhere != null && taken > MOST_STEPS_ON_LOOP) {
      throw new TooCostly(elsewhere);
    }
  }

  private void requireWanted() {
    if (cancelled) {
      throw new SqlException(SqlState.QUERY_CANCELED, "the statement has ended");
    }
  }
}
