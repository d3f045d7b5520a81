package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.protocol.sql.StatementRequests.Interrupt;
import io.anabranch.protocol.sql.TransactionId;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Carries a session's cancel request, from any thread, to the wait that it is in. */
final class Cancellation {
  /** A shard that runs answers within a second, and a lost leader is replaced as soon. */
  private static final Duration OUTCOME_PATIENCE = Duration.ofSeconds(3);

  private final ClusterClient cluster;
  private volatile boolean requested;
  private volatile @Nullable Runnable onRequest;

  Cancellation(ClusterClient cluster) {
    this.cluster = cluster;
  }

  void request() {
    requested = true;
    Runnable action = onRequest;
    if (action != null) {
      action.run();
    }
  }

  boolean requested() {
    return requested;
  }

  /** Waits for a call that commits nothing, and so need not be heard out after a cancel. */
  <R> R await(CompletableFuture<R> call) {
    if (call.isDone()) {
      return cluster.await(call);
    }
    CompletableFuture<R> wait = call.copy();
    onRequest = () -> wait.completeExceptionally(Errors.cancelled());
    try {
      check();
      return cluster.await(wait);
    } finally {
      onRequest = null;
    }
  }

  /**
   * Waits for a statement that commits by itself. A cancel interrupts it on its shard, which alone
   * can say whether that came in time. If the shard stays silent, the outcome is unknown.
   */
  <R> R awaitOutcome(TransactionId statement, int shard, CompletableFuture<R> call) {
    Runnable interrupt =
        () -> {
          cluster.router().call(shard, new Interrupt(statement));
          SqlException unknown =
              Errors.unknownOutcome(
                  "The statement was cancelled, and shard " + shard + " does not answer.");
          cluster
              .scheduler()
              .after(OUTCOME_PATIENCE)
              .thenRun(() -> call.completeExceptionally(unknown));
        };
    onRequest = interrupt;
    try {
      // An earlier interrupt may have overtaken the statement.
      if (requested) {
        interrupt.run();
      }
      return cluster.scheduler().await(call);
    } finally {
      onRequest = null;
    }
  }

  void clear() {
    requested = false;
  }

  void check() {
    if (requested) {
      throw Errors.cancelled();
    }
  }
}
