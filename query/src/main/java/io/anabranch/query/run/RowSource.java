package io.anabranch.query.run;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows that are computed as they are asked for. A NULL is a null element. */
public interface RowSource extends AutoCloseable {
  RowSource EMPTY = () -> null;

  /** Returns the next row, or null after the last. */
  @Nullable List<Object> next();

  @Override
  default void close() {}

  static RowSource of(Iterable<List<Object>> rows) {
    Iterator<List<Object>> iterator = rows.iterator();
    return () -> iterator.hasNext() ? iterator.next() : null;
  }

  /** Returns a source that takes its rows from the step, and closes this one when it is closed. */
  default RowSource feeding(RowSource step) {
    RowSource input = this;
    return new RowSource() {
      @Override
      public @Nullable List<Object> next() {
        return step.next();
      }

      @Override
      public void close() {
        step.close();
        input.close();
      }
    };
  }

  /** Returns a view of the same rows, closing which leaves this source open. */
  default RowSource leftOpen() {
    return () -> next();
  }

  /** Returns the same rows, and runs the action when they are closed. */
  default RowSource onClose(Runnable action) {
    RowSource input = this;
    return new RowSource() {
      @Override
      public @Nullable List<Object> next() {
        return input.next();
      }

      @Override
      public void close() {
        input.close();
        action.run();
      }
    };
  }

  /** Returns the same rows, having computed the first, so that most failures come now. */
  default RowSource prefetched() {
    List<Object> first = next();
    return feeding(
        first == null
            ? EMPTY
            : new RowSource() {
              private boolean taken;

              @Override
              public @Nullable List<Object> next() {
                if (taken) {
                  return RowSource.this.next();
                }
                taken = true;
                return first;
              }
            });
  }

  default RowSource map(UnaryOperator<List<Object>> change) {
    return feeding(() -> {
      List<Object> row = next();
      return row == null ? null : change.apply(row);
    });
  }

  /** Gives, for each row in turn, the rows that are made from it. */
  default RowSource flatMap(Function<List<Object>, RowSource> expand) {
    return feeding(
        new RowSource() {
          private RowSource current = EMPTY;

          @Override
          public @Nullable List<Object> next() {
            List<Object> row = current.next();
            while (row == null) {
              close();
              List<Object> source = RowSource.this.next();
              if (source == null) {
                return null;
              }
              current = expand.apply(source);
              row = current.next();
            }
            return row;
          }

          @Override
          public void close() {
            current.close();
            current = EMPTY;
          }
        });
  }

  default RowSource filter(Predicate<List<Object>> test) {
    return feeding(() -> {
      List<Object> row = next();
      while (row != null && !test.test(row)) {
        row = next();
      }
      return row;
    });
  }

  default RowSource slice(long offset, long limit) {
    return feeding(
        new RowSource() {
          private long skipped;
          private long taken;

          @Override
          public @Nullable List<Object> next() {
            if (taken++ >= limit) {
              return null;
            }
            for (; skipped < offset; skipped++) {
              if (RowSource.this.next() == null) {
                return null;
              }
            }
            return RowSource.this.next();
          }
        });
  }

  /** Passes every remaining row to the action, and closes this source. */
  default void drain(Consumer<List<Object>> action) {
    try (RowSource rows = this) {
      for (List<Object> row = rows.next(); row != null; row = rows.next()) {
        action.accept(row);
      }
    }
  }

  /** Returns the rows of each source in turn. A source is opened when the one before has ended. */
  static RowSource concat(List<Supplier<RowSource>> sources) {
    Iterator<Supplier<RowSource>> remaining = sources.iterator();
    return new RowSource() {
      private RowSource current = EMPTY;

      @Override
      public @Nullable List<Object> next() {
        List<Object> row = current.next();
        while (row == null && remaining.hasNext()) {
          current.close();
          current = remaining.next().get();
          row = current.next();
        }
        return row;
      }

      @Override
      public void close() {
        current.close();
      }
    };
  }

  /** Takes a row from each source in turn, which keeps all of them busy. */
  static RowSource interleave(List<RowSource> sources) {
    Deque<RowSource> waiting = new ArrayDeque<>(sources);
    return () -> {
      for (RowSource source = waiting.poll(); source != null; source = waiting.poll()) {
        List<Object> row = source.next();
        if (row != null) {
          waiting.add(source);
          return row;
        }
      }
      return null;
    };
  }

  /** Merges sources that are each in order. Equal rows come in the order of their sources. */
  static RowSource merge(List<RowSource> sources, RowOrder order) {
    if (sources.size() == 1) {
      return sources.getFirst();
    }
    if (order.keys().isEmpty()) {
      return concat(sources.stream().<Supplier<RowSource>>map(source -> () -> source).toList());
    }
    record Head(List<Object> row, int source) {}
    var heads =
        new PriorityQueue<Head>(
            Comparator.comparing(Head::row, order).thenComparingInt(Head::source));
    List<Integer> toAdvance = new ArrayList<>(IntStream.range(0, sources.size()).boxed().toList());
    return () -> {
      for (int source : toAdvance) {
        List<Object> row = sources.get(source).next();
        if (row != null) {
          heads.add(new Head(row, source));
        }
      }
      toAdvance.clear();
      Head first = heads.poll();
      if (first == null) {
        return null;
      }
      toAdvance.add(first.source());
      return first.row();
    };
  }
}
