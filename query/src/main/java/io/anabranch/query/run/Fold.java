package io.anabranch.query.run;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Accumulator;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** An aggregate function, as the operators run it. */
public interface Fold {
  /** Begins a group. What grows with its rows is counted in the room. */
  State start(Execution execution, Room room);

  /** Returns whether its rows give exactly the same result in any order. */
  default boolean ignoresOrder() {
    return false;
  }

  /** One group's progress. More rows may be added after a result was taken. */
  interface State {
    void add(List<Object> arguments);

    @Nullable Object result();
  }

  /** Folds the values of the aggregate's argument. */
  static Fold ofValues(Aggregate aggregate) {
    Fold fold = accumulating(aggregate, Accumulator::add, 1);
    return new Fold() {
      @Override
      public State start(Execution execution, Room room) {
        return fold.start(execution, room);
      }

      @Override
      public boolean ignoresOrder() {
        Type type = aggregate.type();
        return switch (aggregate.function()) {
          case COUNT, BOOL_AND, BOOL_OR -> true;
          case SUM, AVG -> !type.equals(Type.REAL) && !type.equals(Type.DOUBLE);
          // Values of other types can be equal and yet read differently.
          case MIN, MAX ->
              type.isInteger()
                  || type.isTimestamp()
                  || type.equals(Type.DATE)
                  || type.equals(Type.TEXT);
          case STRING_AGG -> false;
        };
      }
    };
  }

  /** Folds the states that shards have reached, which take far more room once they are decoded. */
  static Fold ofStates(Aggregate aggregate) {
    return accumulating(aggregate, (sum, state) -> sum.merge((Bytes) state), 8);
  }

  /** Keeps a group's arguments, and computes the result from all of them in order. */
  static Fold ofAll(
      RowOrder order,
      boolean distinct,
      BiFunction<List<List<Object>>, Execution, @Nullable Object> finish) {
    return (execution, room) ->
        new State() {
          private final Collection<List<Object>> rows =
              distinct ? new TreeSet<>(order) : new ArrayList<>();

          @Override
          public void add(List<Object> arguments) {
            if (rows.add(arguments)) {
              room.hold(arguments, "an aggregate");
            }
          }

          @Override
          public @Nullable Object result() {
            return finish.apply(rows.stream().sorted(order).toList(), execution);
          }
        };
  }

  private static Fold accumulating(
      Aggregate aggregate, BiConsumer<Accumulator, Object> step, int copies) {
    boolean grows = aggregate.distinct() || aggregate.function() == Aggregate.Function.STRING_AGG;
    return (execution, room) ->
        new State() {
          private final Accumulator accumulator = aggregate.newAccumulator();
          private long counted;

          @Override
          public void add(List<Object> arguments) {
            Object value = arguments.getFirst();
            if (value == null) {
              return;
            }
            long length =
                value instanceof String || value instanceof Bytes ? RowSizes.content(value) : 0;
            if (grows || length > 2 * counted) {
              room.hold(Collections.nCopies(grows ? copies : 1, value), "an aggregate");
              counted = length;
            }
            step.accept(accumulator, value);
          }

          @Override
          public @Nullable Object result() {
            return accumulator.result(execution::checkCancelled);
          }
        };
  }
}
