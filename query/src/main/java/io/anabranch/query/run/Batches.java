package io.anabranch.query.run;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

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
    var ended = new AtomicBoolean();
    RowSource source =
        rows.feeding(() -> {
          List<Object> row = ended.get() ? null : rows.next();
          ended.set(row == null);
          return row;
        });
    return source.flatMap(first -> {
      int most = size.getAndUpdate(last -> Math.min(largestSize, 4 * last));
      List<List<Object>> batch = new ArrayList<>();
      long bytes = 0;
      for (List<Object> row = first;
          row != null;
          row = batch.size() < most && bytes < execution.bufferBytes() ? source.next() : null) {
        batch.add(row);
        bytes += RowSizes.of(row);
      }
      return results.apply(batch);
    });
  }
}
