package io.anabranch.protocol;

import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One timer for the routes of all shards, so that its wake-ups do not grow with their number. */
final class Rounds {
  static final Duration INTERVAL = Duration.ofMillis(20);

  private final Scheduler scheduler;
  private List<Runnable> next = new ArrayList<>();

  Rounds(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Runs the task once, within the interval. */
  void add(Runnable task) {
    boolean first;
    synchronized (this) {
      first = next.isEmpty();
      next.add(task);
    }
    if (first) {
      CompletableFuture<List<Runnable>> due = scheduler.after(INTERVAL).thenApply(_ -> take());
      // As with timers of their own, one that fails keeps no other from running.
      due.thenAccept(tasks -> tasks.forEach(due::thenRun));
    }
  }

  private synchronized List<Runnable> take() {
    List<Runnable> due = next;
    next = new ArrayList<>();
    return due;
  }
}
