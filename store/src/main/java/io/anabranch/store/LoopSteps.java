package io.anabranch.store;

import io.anabranch.base.LargeWork;
import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Lets one background task at a time run steps on a store's loop, and wait for them. */
final class LoopSteps {
  /** Steps have turns of their own, so that no loop waits for a long chore. */
  private static final LargeWork LARGE_ROWS = new LargeWork(1 << 20, 256 << 20);

  private final Loop loop;
  private final Scheduler scheduler;
  private volatile CompletableFuture<?> awaited = new CompletableFuture<>();
  private volatile boolean stopped;

  LoopSteps(Loop loop, Scheduler scheduler) {
    this.loop = loop;
    this.scheduler = scheduler;
  }

  <T> T call(Supplier<T> step) {
    CompletableFuture<T> result = CompletableFuture.supplyAsync(() -> LARGE_ROWS.run(step), loop);
    awaited = result;
    if (stopped) {
      result.cancel(false);
    }
    return scheduler.await(result);
  }

  void run(Runnable step) {
    call(() -> {
      step.run();
      return true;
    });
  }

  /** Ends every wait, since a loop that has closed drops its tasks. Any thread. */
  void stop() {
    stopped = true;
    awaited.cancel(false);
  }

  boolean isStopped() {
    return stopped;
  }
}
