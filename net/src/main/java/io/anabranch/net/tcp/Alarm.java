package io.anabranch.net.tcp;

import com.google.common.collect.Comparators;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One timer for many deadlines, nearly all of which are met. It rings at the earliest, and its
 * owner then names those that are left. It belongs to one network thread.
 */
final class Alarm {
  /** Deadlines that lie close together share one look at all of them. */
  private static final long LEAST_WAIT_NANOS = Duration.ofMillis(5).toNanos();

  /** Sums of such times do not overflow. */
  private static final Duration LONGEST_WAIT = Duration.ofDays(10_000);

  private final EventLoop thread;
  private final Runnable owner;
  private @Nullable Future<?> timer;
  private long dueNanos;

  Alarm(EventLoop thread, Runnable owner) {
    this.thread = thread;
    this.owner = owner;
  }

  /** Returns the deadline. */
  long ringWithin(Duration wait) {
    long deadline = System.nanoTime() + Comparators.min(wait, LONGEST_WAIT).toNanos();
    ringBy(deadline);
    return deadline;
  }

  void ringBy(long deadlineNanos) {
    if (timer != null) {
      if (deadlineNanos - dueNanos >= 0) {
        return;
      }
      timer.cancel(false);
    }
    dueNanos = deadlineNanos;
    long wait = Math.max(deadlineNanos - System.nanoTime(), LEAST_WAIT_NANOS);
    timer = thread.schedule(this::ring, wait, TimeUnit.NANOSECONDS);
  }

  private void ring() {
    timer = null;
    owner.run();
  }
}
