package io.anabranch.branching.seed;

import io.anabranch.base.Scheduler;
import java.time.Duration;

/** How far a copy has come, and whether it still moves. Any thread. */
final class Progress {
  private static final Duration STALL = Duration.ofSeconds(3);

  private final Scheduler scheduler;
  private long bytes;
  private long movedAtNanos;

  Progress(Scheduler scheduler) {
    this.scheduler = scheduler;
    movedAtNanos = scheduler.nanos();
  }

  /** Takes the bytes held, and returns whether that is more than ever before. */
  synchronized boolean reach(long held) {
    boolean more = held > bytes;
    if (more) {
      bytes = held;
      touch();
    }
    return more;
  }

  /** Notes a sign of life other than new bytes. */
  synchronized void touch() {
    movedAtNanos = scheduler.nanos();
  }

  synchronized boolean moving() {
    return scheduler.nanos() - movedAtNanos < STALL.toNanos();
  }
}
