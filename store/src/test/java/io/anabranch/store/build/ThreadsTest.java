package io.anabranch.store.build;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.budget.Priority;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class ThreadsTest {
  @Test
  void tellsARunningTaskWhileAnAwaitedOneNeedsItsThread() {
    try (var threads = new Threads(1)) {
      var started = new CompletableFuture<Boolean>();
      var released = new CompletableFuture<Boolean>();
      threads.submit(() -> Priority.BEHIND, () -> started.complete(true) && released.join());
      started.join();
      var priority = new AtomicReference<>(Priority.BEHIND);
      CompletableFuture<Boolean> second = threads.submit(priority::get, () -> true);
      assertThat(threads.keepsAwaitedTaskWaiting()).isFalse();

      priority.set(Priority.AWAITED);
      assertThat(threads.keepsAwaitedTaskWaiting()).isTrue();

      released.complete(true);
      second.join();
      assertThat(threads.keepsAwaitedTaskWaiting()).isFalse();
    }
  }
}
