package io.anabranch.node;

import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Niceness;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.net.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Splits a node's memory between the Java heap, storage, the worker and the rest, and sets up its
 * JVM.
 */
public final class Memory {
  /**
   * Keeps the just-in-time compiler out of the way of a shard's writes. A gateway would lose a
   * quarter of its throughput to these.
   */
  private static final List<String> QUIET_COMPILER =
      List.of(
          // A warm-up's threads give way as the optimizer's do.
          "-XX:ThreadPriorityPolicy=1",
          "-XX:JavaPriority1_To_OSPriority=10",
          // That policy would otherwise put the collector ahead of writes, in a process of root's.
          "-XX:JavaPriority9_To_OSPriority=0",
          // Optimizing sooner and inlining less halves a warm-up, for 6% more time in each write.
          "-XX:Tier4InvocationThreshold=1500",
          "-XX:Tier4MinInvocationThreshold=300",
          "-XX:Tier4CompileThreshold=5000",
          "-XX:MaxInlineLevel=7",
          "-XX:FreqInlineSize=150",
          "-XX:InlineSmallCode=1200");

  /**
   * Has the compiler keep the steps and types that it has not seen yet. A new leader, a swap and a
   * backlog each bring hundreds, and would throw away the code of every write just when it is most
   * needed (journal/compiling-without-guesses.md).
   */
  private static final List<String> NO_GUESSES =
      List.of("-XX:PerMethodTrapLimit=0", "-XX:PerBytecodeTrapLimit=0", "-XX:-UseTypeSpeculation");

  private static final String NEW_LAMBDA = "java.lang.invoke.DirectMethodHandle::allocateInstance";

  /**
   * Those limits would also make a call into the JVM of each new lambda, at three times the cost.
   * They bind only methods that have a profile, so these keep that one from ever getting one.
   */
  private static final List<String> QUICK_LAMBDAS =
      List.of(
          "-XX:CompileCommand=quiet",
          "-XX:CompileCommand=exclude," + NEW_LAMBDA,
          "-XX:CompileCommand=inline," + NEW_LAMBDA,
          "-XX:CompileCommand=CompileThresholdScaling," + NEW_LAMBDA + ",1000000000.0");

  /**
   * What a shard node or a gateway takes whatever its size: the JVM's classes, compiled code,
   * stacks and libraries. It was measured at 145 MB (journal/memory-of-a-node.md).
   */
  private static final long FIXED_BYTES = 160 << 20;

  /** A node with less has no room for more than the fewest compiler threads, nor for a worker. */
  private static final long SMALL_BYTES = 1 << 30;

  private Memory() {}

  /**
   * Returns what RocksDB's caches and write buffers, and the builder's sorts, may take. Sorts are
   * on the heap, so their quarter pays for the gaps that malloc leaves between the others' blocks.
   */
  static long storageBytes(NodeConfig node) {
    long free = node.memory().bytes() - FIXED_BYTES;
    return Math.min(free * 2 / 5, free * 95 / 100 - heapBytes(node) - workerBytes(node));
  }

  /** Returns what a shard node's worker process may take, or zero if it has none. */
  static long workerBytes(NodeConfig node) {
    long memory = node.memory().bytes();
    return memory < SMALL_BYTES ? 0 : Math.clamp(memory / 8, 160L << 20, 2L << 30);
  }

  /** Returns the heap for one shard's schema, and for its branches, where each is least. */
  static HeapShares heapShares(ClusterConfig cluster, Topology topology) {
    return leastShares(cluster, node -> Placement.shardsOn(node, topology).size());
  }

  /** Like that, but a node that the file lacks is taken to be as small as any of its kind. */
  static HeapShares cautiousShares(ClusterConfig cluster, Topology topology) {
    Set<String> listed = cluster.nodes().stream().map(NodeConfig::id).collect(Collectors.toSet());
    return heapShares(cluster, topology)
        .least(leastShares(cluster, node -> Placement.mostShardsOnOthers(listed, node, topology)));
  }

  private static HeapShares leastShares(ClusterConfig cluster, ToIntFunction<NodeConfig> replicas) {
    return cluster.nodes().stream()
        .map(node ->
            HeapShares.ofNode(
                Placement.kindOf(node),
                heapBytes(node),
                node.role() == NodeRole.SHARD ? replicas.applyAsInt(node) : 1))
        .reduce(HeapShares::least)
        .orElseThrow();
  }

  private static long heapBytes(NodeConfig node) {
    long memory = node.memory().bytes();
    return switch (node.role()) {
      case SHARD -> Math.min(memory * 45, (memory - FIXED_BYTES) * 55) / 100;
      case GATEWAY -> Math.min(memory * 70, (memory - FIXED_BYTES) * 90) / 100;
      case CATALOG -> memory * 70 / 100;
    };
  }

  /**
   * At equal priority a shard's optimizing compiler takes half of a small node for as long as the
   * code is cold. No option lowers it alone, and the quick compiler must not give way: on a busy
   * machine, writes would then be interpreted for seconds (journal/compiling-without-guesses.md).
   */
  static void lowerOptimizer() throws IOException {
    Niceness.lowerThreadsNamed("C2 Compiler");
  }

  public static List<String> javaOptions(NodeConfig node) {
    long heap = heapBytes(node) >> 20;
    // ZGC stalls a thread that allocates from a full heap, so it is told to leave room for a burst.
    long softHeap = heap * 7 / 10;
    var options =
        new ArrayList<>(
            List.of(
                "-Xmx" + heap + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                // Otherwise the first error throws away the compiled code of every method that it
                // passes.
                "-XX:-ProfileExceptionHandlers",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.leakDetection.level=disabled"));
    // A pause of a shard or a gateway is a pause of writes. The catalog is on no data path.
    options.addAll(
        node.role() == NodeRole.CATALOG
            ? List.of("-XX:+UseSerialGC", "-Xms32m", "-XX:TieredStopAtLevel=1")
            : List.of("-XX:+UseZGC", "-XX:SoftMaxHeapSize=" + softHeap + "m"));
    if (node.cluster() == Cluster.PRODUCTION) {
      // Writes wait for a collection that has to get its pages from the system first.
      options.addAll(List.of("-Xms" + softHeap + "m", "-XX:+AlwaysPreTouch"));
      // It keeps those pages, so collecting the whole heap ahead of need would only stall writes.
      options.add("-XX:-ZProactive");
    } else if (node.role() != NodeRole.CATALOG) {
      options.add("-Xms" + Math.min(softHeap, 128) + "m");
    }
    if (node.role() != NodeRole.CATALOG && node.memory().bytes() < SMALL_BYTES) {
      // Their number follows the machine's cores, and each takes tens of megabytes while it works.
      options.add("-XX:CICompilerCount=2");
    }
    if (node.role() != NodeRole.CATALOG) {
      // The optimizer's threads must all be there when their priority is lowered.
      options.add("-XX:-UseDynamicNumberOfCompilerThreads");
    }
    if (node.role() == NodeRole.GATEWAY) {
      // Its sessions are guests of the network's threads.
      options.add("--add-opens=java.base/java.lang=ALL-UNNAMED");
    }
    if (node.role() == NodeRole.SHARD) {
      options.addAll(QUIET_COMPILER);
      if (node.cluster() == Cluster.PRODUCTION) {
        options.addAll(NO_GUESSES);
        options.addAll(QUICK_LAMBDAS);
      }
    }
    return options;
  }
}
