package io.anabranch.raft;

import io.anabranch.base.Futures;
import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import io.anabranch.raft.RaftMessage.HoldToken;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Leaves a {@linkplain StopTokens stop token} at a clean stop: with both peers and the notaries if
 * they answer, and otherwise with one peer. For the strand.
 */
final class Departure {
  private static final Duration NOTARY_PATIENCE = Duration.ofSeconds(1);
  private static final Duration PEER_PATIENCE = Ticks.LENGTH.multipliedBy(Ticks.ALIVE);

  private final Replica replica;
  private final CompletableFuture<Void> over = new CompletableFuture<>();
  private final Set<NodeId> awaited = new HashSet<>();
  private long token;
  private Runnable onceHeld = () -> {};

  Departure(Replica replica) {
    this.replica = replica;
  }

  /** Nobody holds the token, but where the log ended tells the next start what damage has cost. */
  CompletableFuture<Void> alone() {
    token = replica.scheduler.random().nextLong();
    save(null);
    replica.strand.schedule(PEER_PATIENCE, () -> over.complete(null));
    return over;
  }

  /** Completes within a few ticks, or a second more if a notary is silent. */
  CompletableFuture<Void> from(NodeId closestPeer) {
    List<NodeId> notaries = replica.config.notaries().get();
    if (notaries.isEmpty()) {
      leaveWith(closestPeer);
      return over;
    }
    long shared = replica.scheduler.random().nextLong();
    var deposit = new Notary.Deposit(replica.config.group(), shared);
    Futures.successes(
            notaries.stream()
                .map(notary ->
                    replica.transport.call(notary, Topology.NODE_GROUP, deposit, NOTARY_PATIENCE))
                .toList())
        .thenAcceptAsync(
            holders -> {
              if (2 * holders.size() > notaries.size()) {
                offer(shared, replica.roster.peers(), notaries, () -> leaveWith(closestPeer));
              } else {
                leaveWith(closestPeer);
              }
            },
            replica.strand);
    return over;
  }

  /** The token is a new one, since one peer's word is enough for it. */
  private void leaveWith(NodeId peer) {
    offer(replica.scheduler.random().nextLong(), List.of(peer), null, () -> over.complete(null));
  }

  private void offer(
      long offered, List<NodeId> peers, @Nullable List<NodeId> notaries, Runnable otherwise) {
    token = offered;
    awaited.clear();
    awaited.addAll(peers);
    onceHeld = () -> save(notaries);
    replica.log.whenDurable(
        () -> peers.forEach(peer -> replica.send(peer, new HoldToken(offered))));
    replica.strand.schedule(
        PEER_PATIENCE,
        () -> {
          if (awaited.isEmpty()) {
            over.complete(null);
          } else {
            otherwise.run();
          }
        });
  }

  /**
   * Saved only once the peers hold it: a token that arrived after the next start is never spent.
   */
  void held(NodeId peer, long answered) {
    if (answered == token && awaited.remove(peer) && awaited.isEmpty()) {
      onceHeld.run();
    }
  }

  private void save(@Nullable List<NodeId> notaries) {
    replica.log.save(replica.log.ballot().withStopToken(token, replica.log.last(), notaries));
    replica.log.whenDurable(() -> over.complete(null));
  }
}
