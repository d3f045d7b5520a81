package io.anabranch.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class OpeningTest {
  @Test
  void manyShardsShareAQuarterOfTheProcessors() {
    List<Integer> shards = IntStream.range(0, 48).boxed().toList();
    Set<Thread> threads = ConcurrentHashMap.newKeySet();
    List<CompletableFuture<Integer>> opened =
        Opening.of(
            shards,
            16,
            shard -> {
              threads.add(Thread.currentThread());
              return shard;
            });
    assertThat(opened.stream().map(CompletableFuture::join)).isEqualTo(shards);
    assertThat(threads).hasSize(4);
  }
}
