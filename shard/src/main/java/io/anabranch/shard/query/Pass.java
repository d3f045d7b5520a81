package io.anabranch.shard.query;

import java.util.function.LongSupplier;

/** Work on a snapshot that gives its results a slice at a time. It is for one thread at a time. */
public interface Pass extends AutoCloseable {
  /** Runs a slice. The clock ends it early if the work is costly. */
  Scan.Slice next(LongSupplier nanos);

  /**
   * Runs a very short first slice, which gives no results unless they are all, or a whole page. It
   * leaves costly and very large rows to later slices.
   */
  Scan.Slice glance(LongSupplier nanos);

  /** Makes the running slice, or the next, fail soon. Any thread may call it. */
  void cancel();

  @Override
  void close();
}
