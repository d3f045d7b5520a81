package io.anabranch.shard.txn;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Lets large transactions log their pieces and slices in turn. A small write then finds at most two
 * of those ahead of it, however many large transactions there are.
 */
final class BulkLane {
  /** With two, one is applied while the other is replicated. */
  private static final int AT_ONCE = 2;

  private final Executor later;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int running;

  BulkLane(Executor later) {
    this.later = later;
  }

  /** Starts the work in a task of its own, once its turn has come. */
  CompletableFuture<Void> run(Supplier<CompletableFuture<Void>> work) {
    var turn = new CompletableFuture<Void>();
    waiting.add(() -> turn.complete(null));
    advance();
    return turn.thenCompose(_ -> work.get())
        .whenComplete((_, _) -> {
          running--;
          advance();
        });
  }

  private void advance() {
    while (running < AT_ONCE && !waiting.isEmpty()) {
      running++;
      later.execute(waiting.remove());
    }
  }
}
