package io.anabranch.node;

import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.NodeConfig;
import java.util.ArrayList;
import java.util.List;

/** Splits a node's memory between the Java heap, storage and the rest, and picks its collector. */
public final class Memory {
  private Memory() {}

  /** Returns what RocksDB's caches and write buffers, and the builder's sorts, may take. */
  static long storageBytes(NodeConfig node) {
    return node.memory().bytes() * 2 / 5;
  }

  public static List<String> javaOptions(NodeConfig node) {
    long heap = (node.memory().bytes() >> 20) * (node.role() == NodeRole.SHARD ? 45 : 70) / 100;
    // ZGC stalls a thread that allocates from a full heap, so it is told to leave room for a burst.
    long softHeap = heap * 7 / 10;
    var options =
        new ArrayList<>(
            List.of(
                "-Xmx" + heap + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:-UsePerfData",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Djava.util.secureRandomSeed=true",
                "-Dio.netty.leakDetection.level=disabled"));
    // A pause of a shard or a gateway is a pause of writes. The catalog is on no data path.
    options.addAll(
        node.role() == NodeRole.CATALOG
            ? List.of("-XX:+UseSerialGC", "-Xms32m", "-XX:TieredStopAtLevel=1")
            : List.of(
                "-XX:+UseZGC",
                "-Xms" + Math.min(softHeap, 128) + "m",
                "-XX:SoftMaxHeapSize=" + softHeap + "m"));
    return options;
  }
}
