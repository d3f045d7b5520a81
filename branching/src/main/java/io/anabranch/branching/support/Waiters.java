package io.anabranch.branching.support;

import io.anabranch.base.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Long polls: conditions on a loop's state that are looked at again whenever it changes. */
public final class Waiters {
  private static final int MAX_WAITERS = 4096;
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private record Waiter(
      BooleanSupplier condition, CompletableFuture<Void> done, Loop.Timer timer) {}

  private final Loop loop;
  private final List<Waiter> waiters = new ArrayList<>();

  public Waiters(Loop loop) {
    this.loop = loop;
  }

  /** Completes on the loop when the condition holds or the time is up, whichever is first. */
  public CompletableFuture<Void> until(BooleanSupplier condition, Duration wait) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    if (!wait.isPositive() || waiters.size() >= MAX_WAITERS || condition.getAsBoolean()) {
      done.complete(null);
      return done;
    }
    Loop.Timer timer =
        loop.schedule(
            wait.compareTo(MAX_WAIT) < 0 ? wait : MAX_WAIT,
            () -> {
              done.complete(null);
              waiters.removeIf(waiter -> waiter.done().isDone());
            });
    waiters.add(new Waiter(condition, done, timer));
    return done;
  }

  public void check() {
    if (waiters.isEmpty()) {
      return;
    }
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.condition().getAsBoolean() && waiters.remove(waiter)) {
        waiter.timer().cancel();
        waiter.done().complete(null);
      }
    }
  }
}
