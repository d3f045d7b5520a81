package io.anabranch.base.budget;

import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * The processor and disk that a node grants to all of its background work. Work pays as it goes, in
 * pieces of at most about a megabyte, and waits as long as it is told. Any thread.
 */
public final class Budget {
  private static final Duration STEP = Duration.ofMillis(100);

  /** A timer costs more than so short a wait would save. The time is still owed. */
  private static final long SHORTEST_WAIT_NANOS = Duration.ofMillis(1).toNanos();

  private final Scheduler scheduler;
  private final int processors;
  private final Shares shares;
  private long steppedAt;

  private Budget(Scheduler scheduler, int processors) {
    this.scheduler = scheduler;
    this.processors = processors;
    steppedAt = scheduler.nanos();
    shares = new Shares(processors, steppedAt);
  }

  /** Starts a budget that lasts as long as the scheduler's timers. Only for schedulers. */
  public static Budget start(Scheduler scheduler, int processors) {
    var budget = new Budget(scheduler, processors);
    scheduler.after(STEP).thenRun(budget::step);
    return budget;
  }

  /** Pays for some bytes, and returns how long to wait before the next. */
  public Duration spend(Priority priority, Cost cost, long bytes) {
    long wait = shares.spend(priority, cost.nanos(bytes), scheduler.nanos());
    return wait < SHORTEST_WAIT_NANOS ? Duration.ZERO : Duration.ofNanos(wait);
  }

  /** Pays for some bytes. The future completes on any thread, when the work may go on. */
  public CompletableFuture<Void> admit(Priority priority, Cost cost, long bytes) {
    Duration wait = spend(priority, cost, bytes);
    return wait.isZero() ? CompletableFuture.completedFuture(null) : scheduler.after(wait);
  }

  private void step() {
    long now = scheduler.nanos();
    shares.measure(Math.max(1, now - steppedAt));
    steppedAt = now;
    shares.divide(processors);
    scheduler.after(STEP).thenRun(this::step);
  }
}
