package io.anabranch.branching.support;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class SharedWorkTest {
  private final List<CompletableFuture<String>> runs = new ArrayList<>();
  private final SharedWork<String> work =
      new SharedWork<>(
          Runnable::run,
          () -> {
            runs.add(new CompletableFuture<>());
            return runs.getLast();
          });

  @Test
  void thoseWhoAskDuringARunShareTheNextEvenIfItFails() {
    CompletableFuture<String> first = work.ask();
    List<CompletableFuture<String>> later = Stream.generate(work::ask).limit(100).toList();
    assertThat(runs).hasSize(1);

    runs.getFirst().completeExceptionally(new IllegalStateException());
    assertThat(first).isCompletedExceptionally();
    assertThat(runs).hasSize(2);
    runs.getLast().complete("fresh");
    assertThat(later).allSatisfy(answer -> assertThat(answer).isCompletedWithValue("fresh"));

    assertThat(work.ask()).isNotDone();
    assertThat(runs).hasSize(3);
  }
}
