package io.anabranch.node;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Opens a node's shards a few at a time. All at once, in code that is not compiled yet, they would
 * take the machine for seconds from any other node on it, which is doing their writes meanwhile.
 */
final class Opening {
  private static final int PROCESSORS_OF_A_THREAD = 4;

  /** One can work while another waits for the disk. */
  private static final int FEWEST_THREADS = 2;

  private Opening() {}

  static <T> List<CompletableFuture<T>> of(
      List<Integer> shards, int processors, Function<Integer, T> open) {
    ExecutorService threads =
        Executors.newFixedThreadPool(
            Math.max(FEWEST_THREADS, processors / PROCESSORS_OF_A_THREAD),
            Thread.ofPlatform().daemon().name("start-shard").factory());
    try {
      return shards.stream()
          .map(shard -> CompletableFuture.supplyAsync(() -> open.apply(shard), threads))
          .toList();
    } finally {
      threads.shutdown();
    }
  }
}
