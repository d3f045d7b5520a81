package io.anabranch.shard;

import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells whether the build that a follower waits for is far from its end. For the loop. */
final class BuildPace {
  private static final long JUDGED_AFTER_NANOS = Duration.ofSeconds(3).toNanos();

  /** A machine of the usual speed ends a large build in less. */
  private static final long FAR_NANOS = Duration.ofSeconds(20).toNanos();

  private record Look(long nanos, double done) {}

  private final LongSupplier nanos;
  private @Nullable Look first;

  BuildPace(LongSupplier nanos) {
    this.nanos = nanos;
  }

  /** Takes the share that is done. A build that is put off says nothing of its machine. */
  boolean crawls(double done, boolean putOff) {
    var now = new Look(nanos.getAsLong(), done);
    if (first == null || putOff || done < first.done()) {
      first = now;
    }
    long watched = now.nanos() - first.nanos();
    return watched >= JUDGED_AFTER_NANOS
        && (done - first.done()) * FAR_NANOS < (1 - done) * watched;
  }

  void forget() {
    first = null;
  }
}
