package io.anabranch.base;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Watches how busy the machine is, or the container if it has a limit, and whether this process
 * stalls. It starts at the first question.
 */
final class Processors {
  /**
   * A write wakes several threads in turn, and on a fuller machine each of them waits for a
   * processor.
   */
  private static final double FULL = 0.7;

  private static final int NAPS_A_STEP = 10;
  private static final long NAP_NANOS = SpareRate.STEP.toNanos() / NAPS_A_STEP;

  private static final StallMeter stalls = new StallMeter();
  private static volatile double spare;

  static {
    Thread.ofPlatform().daemon().name("processors").start(Processors::watch);
  }

  private Processors() {}

  static double spare() {
    return spare;
  }

  static double backgroundShare() {
    return stalls.share();
  }

  private static void watch() {
    var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    boolean stalled = false;
    while (true) {
      double load = system.getCpuLoad();
      // An unknown load is negative or not a number.
      double room = system.getAvailableProcessors() * (load >= 0 ? FULL - load : FULL);
      spare = stalled ? Math.min(room, 0) : room;
      stalled = false;
      for (int naps = 0; naps < NAPS_A_STEP; naps++) {
        long start = System.nanoTime();
        LockSupport.parkNanos(NAP_NANOS);
        stalled |= stalls.slept(NAP_NANOS, System.nanoTime() - start);
      }
    }
  }
}
