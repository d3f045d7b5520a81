package io.anabranch.branching.feed;

import com.google.common.collect.Comparators;
import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The feed's waits between two reads. Only {@link #hurry} is for other threads. */
final class Pacing {
  /** Reading in gulps keeps production's cost flat, whatever its write rate. */
  private static final Duration REST = Duration.ofMillis(50);

  private static final Duration FIRST_RETRY = Duration.ofMillis(10);
  private static final Duration LONGEST_RETRY = Duration.ofMillis(250);

  private final Scheduler scheduler;
  private volatile CompletableFuture<Void> hurried = new CompletableFuture<>();
  private Duration retry = FIRST_RETRY;

  Pacing(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /** Ends the present rest, or else the next one. */
  void hurry() {
    hurried.complete(null);
  }

  void rest() {
    CompletableFuture<Void> timer = scheduler.after(REST);
    scheduler.await(CompletableFuture.anyOf(timer, hurried));
    timer.cancel(false);
    hurried = new CompletableFuture<>();
  }

  void succeeded() {
    retry = FIRST_RETRY;
  }

  void backOff() {
    scheduler.sleep(retry);
    retry = Comparators.min(retry.multipliedBy(2), LONGEST_RETRY);
  }
}
