package io.anabranch.base.budget;

import io.anabranch.base.Loop;
import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A scheduler that has only timers, on a clock that jumps from one to the next. */
final class VirtualTime implements Scheduler {
  private record Timer(long due, long number, CompletableFuture<Void> future) {}

  private final Queue<Timer> timers =
      new PriorityQueue<>(Comparator.comparingLong(Timer::due).thenComparingLong(Timer::number));
  private final RandomGenerator random = new SplittableRandom(1);
  private long now;
  private long timersMade;

  void run(Duration length) {
    long end = now + length.toNanos();
    while (!timers.isEmpty() && timers.element().due() <= end) {
      Timer next = timers.remove();
      now = Math.max(now, next.due());
      next.future().complete(null);
    }
    now = Math.max(now, end);
  }

  /** Moves the clock on and runs nothing, as when the process is stopped. */
  void standStill(Duration length) {
    now += length.toNanos();
  }

  @Override
  public long nanos() {
    return now;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public CompletableFuture<Void> after(Duration delay) {
    var timer = new Timer(now + delay.toNanos(), timersMade++, new CompletableFuture<>());
    timers.add(timer);
    return timer.future();
  }

  @Override
  public long epochMillis() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Budget budget() {
    throw new UnsupportedOperationException();
  }

  @Override
  public Loop loop(String name) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> CompletableFuture<T> spawn(String name, Supplier<T> task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> CompletableFuture<T> offload(Supplier<T> task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    throw new UnsupportedOperationException();
  }
}
