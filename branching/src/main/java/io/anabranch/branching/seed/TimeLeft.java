package io.anabranch.branching.seed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells how long a copy will take at its recent pace. Any thread. */
final class TimeLeft {
  private static final long WINDOW_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long GAP_NANOS = Duration.ofMillis(250).toNanos();

  private record Sample(long nanos, long bytesLeft) {}

  private final LongSupplier nanos;
  private final LongSupplier bytesLeft;
  private final Deque<Sample> samples = new ArrayDeque<>();

  TimeLeft(LongSupplier nanos, LongSupplier bytesLeft) {
    this.nanos = nanos;
    this.bytesLeft = bytesLeft;
  }

  synchronized void look() {
    long now = nanos.getAsLong();
    if (samples.isEmpty() || now - samples.getLast().nanos() >= GAP_NANOS) {
      long left = bytesLeft.getAsLong();
      // More is left after a change of lender, whose pace is another.
      samples.removeIf(old -> now - old.nanos() > WINDOW_NANOS || old.bytesLeft() < left);
      samples.add(new Sample(now, left));
    }
  }

  /** Returns null while the copy shows no progress. */
  synchronized @Nullable Long seconds() {
    look();
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    double gained = (double) (first.bytesLeft() - last.bytesLeft());
    if (gained <= 0) {
      return null;
    }
    return 1 + (long) (last.bytesLeft() / gained * (last.nanos() - first.nanos()) / 1e9);
  }
}
