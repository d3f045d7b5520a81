package io.anabranch.protocol.client;

import io.anabranch.protocol.sql.StatementRequests.Interrupt;
import io.anabranch.protocol.sql.TransactionId;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries a session's cancel request, from any thread, to its waits and to the shards that run its
 * statement.
 */
final class Cancellation {
  private record Target(TransactionId transaction, Collection<Integer> shards) {}

  private final ClusterClient cluster;
  private volatile boolean requested;
  private volatile @Nullable Target target;
  private volatile @Nullable CompletableFuture<?> awaited;

  Cancellation(ClusterClient cluster) {
    this.cluster = cluster;
  }

  void request() {
    requested = true;
    repeat();
    CompletableFuture<?> wait = awaited;
    if (wait != null) {
      wait.completeExceptionally(Errors.cancelled());
    }
  }

  /** Waits for a call that commits nothing, and so need not be heard out after a cancel. */
  <R> R await(CompletableFuture<R> call) {
    if (call.isDone()) {
      return cluster.await(call);
    }
    CompletableFuture<R> wait = call.copy();
    awaited = wait;
    try {
      check();
      return cluster.await(wait);
    } finally {
      awaited = null;
    }
  }

  /** Interrupts again, since the first interrupt may have overtaken the statement. */
  void repeat() {
    Target running = target;
    if (requested && running != null) {
      running
          .shards()
          .forEach(shard -> cluster.router().call(shard, new Interrupt(running.transaction())));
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

  void watch(TransactionId transaction, Collection<Integer> shards) {
    target = new Target(transaction, shards);
  }

  void unwatch() {
    target = null;
  }
}
