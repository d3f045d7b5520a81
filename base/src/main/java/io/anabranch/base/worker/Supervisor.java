package io.anabranch.base.worker;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node's worker process, and does without it for a while if it dies or starves. */
final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final long NANOS_JUDGED = Duration.ofSeconds(2).toNanos();
  private static final long NANOS_WITHOUT = Duration.ofSeconds(10).toNanos();

  /** With fewer processors than this at full pace, on a machine that has none idle, it starves. */
  private static final double LEAST_PROCESSORS = 0.1;

  private final Supplier<WorkerProcess> starter;
  private final LongSupplier clock;
  private final BooleanSupplier machineIsFull;
  private @Nullable WorkerProcess process;
  private boolean closed;
  private boolean warmed;
  private long usableAt;
  private long lookedAt;
  private long judgedFrom;
  private long usedBefore;
  private double leastPace = 1;

  Supervisor(Supplier<WorkerProcess> starter, LongSupplier clock, BooleanSupplier machineIsFull) {
    this.starter = starter;
    this.clock = clock;
    this.machineIsFull = machineIsFull;
    usableAt = clock.getAsLong();
    lookedAt = usableAt - NANOS_JUDGED;
  }

  /** Returns the process, if tasks should go to it now. */
  synchronized Optional<WorkerProcess> usable(boolean worthStarting) {
    long now = clock.getAsLong();
    if (process != null && process.hasEnded()) {
      usableAt = process.heardAt() + NANOS_WITHOUT;
      // If none can start, each further warm-up would only run in the node again.
      warmed &= !process.hasAnswered();
      process = null;
    }
    if (closed || now - usableAt < 0) {
      return Optional.empty();
    }
    if (process == null && worthStarting) {
      process = starter.get();
    }
    return Optional.ofNullable(process);
  }

  /** Call it often while the process has a task. */
  synchronized boolean keepsUp(WorkerProcess watched) {
    long now = clock.getAsLong();
    long length = now - judgedFrom;
    boolean unbroken = now - lookedAt < NANOS_JUDGED / 4;
    lookedAt = now;
    leastPace = Math.min(leastPace, watched.pace());
    if (!unbroken || length >= NANOS_JUDGED) {
      boolean silent = now - watched.heardAt() >= NANOS_JUDGED;
      boolean slow = watched.processorNanos() - usedBefore < LEAST_PROCESSORS * leastPace * length;
      if (unbroken && (silent || (slow && machineIsFull.getAsBoolean()))) {
        LOG.info("The worker gets no processor, so the node does its tasks for a while");
        usableAt = now + NANOS_WITHOUT;
      }
      judgedFrom = now;
      leastPace = 1;
      usedBefore = watched.processorNanos();
    }
    return now - usableAt >= 0;
  }

  synchronized boolean claimWarmUp() {
    boolean claimed = usable(true).isPresent() && !warmed;
    warmed |= claimed;
    return claimed;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (process != null) {
      process.close();
    }
  }
}
