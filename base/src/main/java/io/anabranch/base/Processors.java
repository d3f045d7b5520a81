package io.anabranch.base;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;

/** Watches how busy the machine is, or the container if it has a limit, from the first question. */
final class Processors {
  /**
   * A write wakes several threads in turn, and on a fuller machine each of them waits for a
   * processor.
   */
  private static final double FULL = 0.7;

  private static volatile double spare;

  static {
    Thread.ofPlatform().daemon().name("processors").start(Processors::watch);
  }

  private Processors() {}

  static double spare() {
    return spare;
  }

  private static void watch() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    while (true) {
      double load = system.getCpuLoad();
      // An unknown load is negative or not a number.
      spare = system.getAvailableProcessors() * (load >= 0 ? FULL - load : FULL);
      LockSupport.parkNanos(SpareRate.STEP.toNanos());
    }
  }
}
