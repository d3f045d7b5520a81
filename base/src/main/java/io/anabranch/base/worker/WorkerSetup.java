package io.anabranch.base.worker;

import java.nio.file.Path;
import java.util.List;

/**
 * What a node gives its worker process.
 *
 * @param folder for unfinished files, on the file system of the folders that they go to
 * @param memoryBytes the most that it keeps resident
 * @param besideWrites whether production has a replica on this machine
 */
public record WorkerSetup(Path folder, long memoryBytes, int processors, boolean besideWrites) {
  /** The JVM's classes, compiled code, stacks and libraries. */
  private static final long FIXED_BYTES = 96 << 20;

  private static final long LEAST_HEAP_OF_A_TASK = 12 << 20;

  /** They save a fiftieth of a build, and round each region of memory up to 2 MB. */
  private static final long HUGE_PAGES_FROM = 512 << 20;

  private static final int MOST_OPTIMIZERS = 4;
  private static final long OPTIMIZER_BYTES = 32 << 20;

  /**
   * Returns what starts the process, so that it dies with the starting thread. Beside production's
   * writes all its threads are in the idle class, and being nice only has the kernel count their
   * time apart. Elsewhere they come after the node's queries and feed, and before its compiler.
   */
  List<String> launcher() {
    String rank = besideWrites ? "nice -n 19 chrt --idle 0" : "nice -n 3 chrt --batch 0";
    return List.of(("setpriv --pdeathsig KILL " + rank).split(" "));
  }

  /** A task waits for the disk for a fifth of its time, so two often do at once. */
  int threads() {
    return Math.clamp(heapBytes() / LEAST_HEAP_OF_A_TASK, 1, Places.countFor(processors + 1));
  }

  int taskBytes() {
    return TaskContext.shareOf(heapBytes() / 2, threads());
  }

  private long heapBytes() {
    return memoryBytes - FIXED_BYTES - (optimizers() - 1) * OPTIMIZER_BYTES;
  }

  /**
   * Until code is optimized, the threads that run it fight over the counters of its profile. So
   * more tasks need more threads of the optimizing compiler.
   */
  private int optimizers() {
    return Math.clamp(
        Math.min(processors / 4, memoryBytes / (6 * OPTIMIZER_BYTES)), 1, MOST_OPTIMIZERS);
  }

  List<String> javaOptions() {
    return List.of(
        "-Xmx" + heapBytes(),
        "-Xms16m",
        "-XX:+UseSerialGC",
        "-XX:NewRatio=4",
        "-XX:%sUseTransparentHugePages".formatted(memoryBytes >= HUGE_PAGES_FROM ? "+" : "-"),
        "-XX:CICompilerCount=" + (1 + optimizers()),
        "-XX:-UsePerfData",
        // Standard output is the pipe to the node.
        "-XX:+DisplayVMOutputToStderr",
        "-Xlog:disable",
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow");
  }
}
