package io.anabranch.protocol.client;

import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.StatementRequests.Interrupt;
import io.anabranch.protocol.sql.TransactionId;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** Carries a session's cancel request, from any thread, to the shards that run its statement. */
final class Cancellation {
  private record Target(TransactionId transaction, Collection<Integer> shards) {}

  private final Router router;
  private volatile boolean requested;
  private volatile @Nullable Target target;

  Cancellation(Router router) {
    this.router = router;
  }

  void request() {
    requested = true;
    repeat();
  }

  /** Interrupts again, since the first interrupt may have overtaken the statement. */
  void repeat() {
    Target running = target;
    if (requested && running != null) {
      running.shards().forEach(shard -> router.call(shard, new Interrupt(running.transaction())));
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
