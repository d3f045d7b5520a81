package io.anabranch.branching.seed;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Tells how long a copy will take at its recent pace. Any thread. */
final class TimeLeft {
  private static final long WINDOW_NANOS = Duration.ofSeconds(15).toNanos();
  private static final long LATELY_NANOS = Duration.ofSeconds(2).toNanos();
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

  /**
   * Returns null while no bytes come, as when the last files are joined with the feed's changes.
   */
  synchronized @Nullable Long seconds() {
    look();
    Sample first = samples.getFirst();
    Sample last = samples.getLast();
    if (first.bytesLeft() == last.bytesLeft() || last.bytesLeft() == 0) {
      return null;
    }
    Sample lately =
        samples.reversed().stream()
            .filter(sample -> last.nanos() - sample.nanos() >= LATELY_NANOS)
            .findFirst()
            .orElse(first);
    // A copy that has slowed down is believed at once, and one that has sped up only by and by.
    double pace = Math.min(paceBetween(first, last), paceBetween(lately, last));
    return pace > 0 ? 1 + (long) (last.bytesLeft() / pace) : null;
  }

  private static double paceBetween(Sample from, Sample to) {
    return (from.bytesLeft() - to.bytesLeft()) * 1e9 / (to.nanos() - from.nanos());
  }
}
