package io.anabranch.node;

import io.anabranch.base.Scheduler;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a gateway's optimizer give way once it has compiled the first load. Until then a busy gateway
 * needs it more than anything. Later it is set off by a failover or a backlog, and would take the
 * processor just when that is short (journal/a-gateway-in-a-backlog.md).
 */
final class FirstCompiling {
  private static final Logger LOG = LoggerFactory.getLogger(FirstCompiling.class);
  private static final Duration LOOK = Duration.ofSeconds(3);

  /** More than a start takes, and less than a load of small statements. */
  private static final long LEAST_MILLIS = 10_000;

  private static final long QUIET_MILLIS = LOOK.toMillis() / 10;

  private FirstCompiling() {}

  static void lowerOptimizerAfterwards(Scheduler scheduler) {
    long before = compilingMillis();
    scheduler
        .after(LOOK)
        .thenRun(() -> {
          if (hasEnded(before, compilingMillis())) {
            lowerOptimizer();
          } else {
            lowerOptimizerAfterwards(scheduler);
          }
        });
  }

  /** Returns whether the compilers have worked for long, and have nearly stopped. */
  static boolean hasEnded(long millisAtLastLook, long millis) {
    return millis >= LEAST_MILLIS && millis - millisAtLastLook < QUIET_MILLIS;
  }

  private static long compilingMillis() {
    return ManagementFactory.getCompilationMXBean().getTotalCompilationTime();
  }

  private static void lowerOptimizer() {
    try {
      Memory.lowerOptimizer();
      LOG.info("The gateway is warm, so its compiler gives way from now on");
    } catch (IOException e) {
      LOG.warn("Could not have the compiler give way", e);
    }
  }
}
