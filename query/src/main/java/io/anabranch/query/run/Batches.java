package io.anabranch.query.run;

import io.anabranch.base.SqlException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Cuts rows into batches that are worth a request to the shards. */
public final class Batches {

  private Batches() {}

  /** Returns the results of each batch in turn. Batches grow, since few results may be wanted. */
  public static RowSource flatMap(
      Execution execution,
      RowSource rows,
      int firstSize,
      int largestSize,
      Function<List<List<Object>>, RowSource> results) {
    var size = new AtomicInteger(firstSize);
    var ahead = new Ahead(rows);
    return rows.feeding(ahead)
        .flatMap(first -> {
          int most = size.getAndUpdate(last -> Math.min(largestSize, 4 * last));
          List<List<Object>> batch = new ArrayList<>();
          long bytes = 0;
          for (List<Object> row = first;
              row != null;
              row =
                  batch.size() < most && bytes < execution.bufferBytes()
                      ? ahead.nextUnlessFailed()
                      : null) {
            batch.add(row);
            bytes += RowSizes.of(row);
          }
          return results.apply(batch);
        });
  }

  /**
   * Keeps the error of a row that was read ahead until the rows before it have been used, since a
   * LIMIT may end the reading first.
   */
  private static final class Ahead implements RowSource {
    private final RowSource rows;
    private boolean ended;
    private @Nullable SqlException failure;

    Ahead(RowSource rows) {
      this.rows = rows;
    }

    @Override
    public @Nullable List<Object> next() {
      if (failure != null) {
        throw failure;
      }
      List<Object> row = ended ? null : rows.next();
      ended = row == null;
      return row;
    }

    @Nullable List<Object> nextUnlessFailed() {
      try {
        return next();
      } catch (SqlException e) {
        if (!e.state().blamesValues()) {
          throw e;
        }
        failure = e;
        return null;
      }
    }
  }
}
