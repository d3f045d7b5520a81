package io.anabranch.base.worker;

import java.time.Duration;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts a node's worker process, and does without it for a while if it dies or starves. */
final class Supervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Supervisor.class);
  private static final long NANOS_JUDGED = Duration.ofSeconds(2).toNanos();
  private static final long NANOS_WITHOUT = Duration.ofSeconds(10).toNanos();

  /** With fewer processors than this, on a machine that has none idle, it starves. */
  private static final double LEAST_PROCESSORS = 0.1;

  private final WorkerSetup setup;
  private final BooleanSupplier machineIsFull;
  private @Nullable WorkerProcess process;
  private boolean closed;
  private boolean warmed;
  private long usableAt = System.nanoTime();
  private long lookedAt = usableAt - NANOS_JUDGED;
  private long judgedFrom;
  private long usedBefore;

  Supervisor(WorkerSetup setup, BooleanSupplier machineIsFull) {
    this.setup = setup;
    this.machineIsFull = machineIsFull;
  }

  /** Returns the process, if tasks should go to it now. */
  synchronized Optional<WorkerProcess> usable(boolean worthStarting) {
    long now = System.nanoTime();
    if (process != null && process.hasEnded()) {
      usableAt = process.heardAt() + NANOS_WITHOUT;
      process = null;
      warmed = false;
    }
    if (closed || now - usableAt < 0) {
      return Optional.empty();
    }
    if (process == null && worthStarting) {
      process = WorkerProcess.start(setup, WorkerProcess.IDLE_LAUNCHER);
    }
    return Optional.ofNullable(process);
  }

  /** Call it often while the process has a task. */
  synchronized boolean keepsUp(WorkerProcess watched) {
    long now = System.nanoTime();
    long length = now - judgedFrom;
    boolean unbroken = now - lookedAt < NANOS_JUDGED / 4;
    lookedAt = now;
    if (!unbroken || length >= NANOS_JUDGED) {
      boolean silent = now - watched.heardAt() >= NANOS_JUDGED;
      boolean slow = watched.processorNanos() - usedBefore < LEAST_PROCESSORS * length;
      if (unbroken && (silent || (slow && machineIsFull.getAsBoolean()))) {
        LOG.info("The worker gets no processor, so the node does its tasks for a while");
        usableAt = now + NANOS_WITHOUT;
      }
      judgedFrom = now;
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
