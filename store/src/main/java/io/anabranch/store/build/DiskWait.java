package io.anabranch.store.build;

import io.anabranch.base.Scheduler;
import io.anabranch.store.StoreException;
import java.time.Duration;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries a build through a time in which its disk is short. It keeps its finished ranges, but for
 * those whose room the shard's writes need.
 */
final class DiskWait {
  private static final Logger LOG = LoggerFactory.getLogger(DiskWait.class);
  private static final Duration BETWEEN_LOOKS = Duration.ofMillis(250);

  /** For all of a build's waits together. */
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  private final BuildFolder folder;
  private final TaskRunner runner;
  private final Meter meter;
  private long looksLeft = PATIENCE.dividedBy(BETWEEN_LOOKS);

  DiskWait(BuildFolder folder, TaskRunner runner, Meter meter) {
    this.folder = folder;
    this.runner = runner;
    this.meter = meter;
  }

  /** Runs work that records its tasks, and again from the top whenever there is room again. */
  <T> T retrying(Supplier<T> work) {
    while (true) {
      try {
        return work.get();
      } catch (StoreException e) {
        if (e.kind() != StoreException.Kind.DISK_FULL) {
          throw e;
        }
        runner.forgive(e);
        if (!runner.guard(folder::isPlanned)) {
          throw e;
        }
        awaitRoom(e);
      }
    }
  }

  private void awaitRoom(StoreException lack) {
    LOG.warn("A build waits for room: {}", lack.getMessage());
    meter.waitFor("free disk");
    Scheduler scheduler = runner.workers().scheduler();
    do {
      while (runner.guard(folder::crowdsWrites)) {
        if (!runner.guard(folder::forgetOneRange)) {
          throw lack;
        }
      }
      if (looksLeft-- <= 0) {
        throw lack;
      }
      scheduler.sleep(BETWEEN_LOOKS);
    } while (!runner.guard(folder::hasRoom));
    meter.startAgain();
  }
}
