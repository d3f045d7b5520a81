package io.anabranch.shard.failover;

import io.anabranch.base.Futures;
import io.anabranch.net.Done;
import io.anabranch.net.Lane;
import io.anabranch.net.Relay;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests.Greet;
import io.anabranch.shard.term.PeerRequests.Meet;
import io.anabranch.shard.term.Term;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Connects a leader's possible successors with the leaders that it commits with, in both
 * directions. Otherwise the first commits after a handover would hold their locks while they find
 * the way and, in the branch cluster, through TLS handshakes.
 */
public final class SuccessorConnections {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private SuccessorConnections() {}

  /** On the leader. It is only for speed, so it never fails. */
  static CompletableFuture<Void> open(Term term) {
    LocalShard shard = term.shard();
    var request = new Meet(term.partners());
    return request.shards().isEmpty()
        ? CompletableFuture.completedFuture(null)
        : term.onLoop(
            whenAllEnd(
                shard.peers().stream()
                    .map(peer -> shard.transport().call(peer, shard.shard(), request, PATIENCE))));
  }

  /** On a follower. */
  public static CompletableFuture<Done> meet(LocalShard shard, Meet request) {
    var greeting = new Greet(shard.transport().self(), shard.shard());
    return whenAllEnd(
            request.shards().stream().map(other -> shard.router().call(other, greeting, PATIENCE)))
        .thenApply(_ -> Done.DONE);
  }

  /** On the leader of another shard. */
  public static CompletableFuture<Done> answer(LocalShard shard, Greet greeting) {
    shard.router().expectSuccessor(greeting.shard());
    return shard
        .transport()
        .call(greeting.from(), greeting.shard(), new Relay.Knock(Lane.FOREGROUND), PATIENCE)
        .exceptionally(_ -> Done.DONE);
  }

  private static CompletableFuture<Void> whenAllEnd(Stream<CompletableFuture<Done>> calls) {
    return Futures.successes(calls.toList()).thenRun(() -> {});
  }
}
