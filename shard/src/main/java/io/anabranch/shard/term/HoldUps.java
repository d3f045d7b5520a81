package io.anabranch.shard.term;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.EvictingQueue;
import io.anabranch.base.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Names what held a slow write. While writes are under way it looks now and then at what stands in
 * their way, so that a quick write costs only a count and two readings of the clock. Any thread.
 */
public final class HoldUps {
  private static final Duration LOOK = Duration.ofMillis(50);
  private static final long SLOW_NANOS = Duration.ofMillis(200).toNanos();
  private static final long BETWEEN_REPORTS_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int REMEMBERED = 128;
  private static final int NAMED = 4;

  private record HoldUp(String cause, long endNanos, long nanos) {}

  private final Scheduler scheduler;
  private final Supplier<Optional<String>> obstacle;
  private final Consumer<String> report;
  private final AtomicInteger writes = new AtomicInteger();
  private final AtomicBoolean looking = new AtomicBoolean();
  private final Queue<HoldUp> recent = EvictingQueue.create(REMEMBERED);
  private long lookDueAt;
  private long reportedAt;

  HoldUps(Scheduler scheduler, Supplier<Optional<String>> obstacle, Consumer<String> report) {
    this.scheduler = scheduler;
    this.obstacle = obstacle;
    this.report = report;
    reportedAt = scheduler.nanos() - BETWEEN_REPORTS_NANOS;
  }

  /** Times a write from now on. One that only waited for locks is not reported. */
  public void watch(CompletableFuture<?> answer) {
    long start = scheduler.nanos();
    writes.incrementAndGet();
    keepLooking();
    answer.whenComplete((_, _) -> {
      long took = scheduler.nanos() - start;
      if (took > SLOW_NANOS) {
        explain(start, took);
      }
      writes.decrementAndGet();
    });
  }

  private void keepLooking() {
    if (writes.get() > 0 && !looking.get() && looking.compareAndSet(false, true)) {
      synchronized (this) {
        lookDueAt = scheduler.nanos() + LOOK.toNanos();
      }
      scheduler.after(LOOK).thenRun(this::look);
    }
  }

  private void look() {
    noteLateness();
    obstacle.get().ifPresent(cause -> note(cause, LOOK.toNanos()));
    looking.set(false);
    keepLooking();
  }

  private synchronized void noteLateness() {
    long late = scheduler.nanos() - lookDueAt;
    if (late > LOOK.toNanos() / 5) {
      note("a pause of the process", late);
      lookDueAt += late;
    }
  }

  private synchronized void note(String cause, long nanos) {
    recent.add(new HoldUp(cause, scheduler.nanos(), nanos));
  }

  private synchronized void explain(long start, long took) {
    if (start + took - reportedAt < BETWEEN_REPORTS_NANOS) {
      return;
    }
    noteLateness();
    var causes = new LinkedHashMap<String, Long>();
    for (HoldUp held : recent) {
      if (held.endNanos() - start > 0) {
        causes.merge(held.cause(), Math.min(held.nanos(), held.endNanos() - start), Long::sum);
      }
    }
    if (causes.values().stream().mapToLong(Long::longValue).sum() > SLOW_NANOS / 2) {
      reportedAt = start + took;
      report.accept(
          millis(took)
              + ", of which about "
              + causes.entrySet().stream()
                  .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                  .limit(NAMED)
                  .map(cause -> millis(cause.getValue()) + " for " + cause.getKey())
                  .collect(joining(", ")));
    }
  }

  private static String millis(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(nanos) + " ms";
  }
}
