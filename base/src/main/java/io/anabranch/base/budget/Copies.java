package io.anabranch.base.budget;

import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The awaited copies of a node's shards: whether any is under way, and how fast the last one came.
 * Any thread.
 */
public final class Copies {
  private record Ended(long atNanos, double nanosPerByte) {}

  private final Set<Object> underWay = new HashSet<>();
  private @Nullable Ended last;

  Copies() {}

  /** Says whether a copy is under way. */
  public synchronized void note(Object copy, boolean runs) {
    var _ = runs ? underWay.add(copy) : underWay.remove(copy);
  }

  /** Begins a copy unless another is under way. */
  public synchronized boolean beginAlone(Object copy) {
    return underWay.isEmpty() && underWay.add(copy);
  }

  /** Hears how long the bytes of a whole copy took to come. */
  public synchronized void came(long bytes, long fromNanos, long toNanos) {
    last = new Ended(toNanos, (double) (toNanos - fromNanos) / Math.max(1, bytes));
  }

  /** Returns how long some bytes would take, if a copy has ended here since some moment. */
  public synchronized Optional<Duration> timeFor(long bytes, long sinceNanos) {
    return Optional.ofNullable(last)
        .filter(ended -> ended.atNanos() - sinceNanos > 0)
        .map(ended -> Duration.ofNanos((long) (bytes * ended.nanosPerByte())));
  }
}
