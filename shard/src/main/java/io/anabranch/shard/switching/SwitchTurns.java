package io.anabranch.shard.switching;

import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Has one kind of the catalog's requests wait for the node's turns, since all shards get it. */
final class SwitchTurns {
  /** The catalog waits a little longer than this before it takes the shard for lost. */
  private static final Duration PATIENCE = Duration.ofSeconds(4);

  private final ShardTerm term;

  /** The requests themselves are no keys, since a plan of many tables takes long to hash. */
  private final Map<SwitchKey, CompletableFuture<Progress>> waiting = new HashMap<>();

  SwitchTurns(ShardTerm term) {
    this.term = term;
  }

  /** A request that is repeated while it waits gets the same answer, and no second turn. */
  CompletableFuture<Progress> take(SwitchKey key, Supplier<CompletableFuture<Progress>> step) {
    return waiting.computeIfAbsent(
        key,
        _ ->
            term.inTurn(
                PATIENCE,
                () -> {
                  waiting.remove(key);
                  return step.get();
                }));
  }
}
