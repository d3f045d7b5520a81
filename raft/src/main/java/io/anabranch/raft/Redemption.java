package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.net.Topology;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gathers, at a start, the word of those who hold the last {@linkplain StopTokens stop token}. */
final class Redemption {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Replica replica;
  private final long life;
  private final List<NodeId> notaries;
  private final Set<NodeId> peersWhoVouch = new HashSet<>();
  private final Set<NodeId> notariesWhoVouch = new HashSet<>();

  /** Those that have answered, or have yet to. */
  private final Set<NodeId> asked = new HashSet<>();

  Redemption(Replica replica, long life) {
    this.replica = replica;
    this.life = life;
    notaries = Objects.requireNonNullElse(replica.log.ballot().notaries(), List.of());
  }

  /** Returns the token, unless the disk has none that still holds. */
  @Nullable Long token() {
    return replica.log.ballot().stopTokenFor(replica.log.last());
  }

  /** A holder that has missed a change of members may have missed a start as well. */
  void hear(NodeId peer, RaftMessage.Report report) {
    if (report.vouches()
        && replica.roster.peers().contains(peer)
        && report.membership().hasVotersOf(replica.roster.members())) {
      peersWhoVouch.add(peer);
    }
  }

  /** Asks the notaries that have not answered, and runs the listener on the strand if one does. */
  void askNotaries(Runnable listener) {
    Long token = token();
    for (NodeId notary : notaries) {
      if (token != null && asked.add(notary)) {
        replica
            .transport
            .call(
                notary,
                Topology.NODE_GROUP,
                new Notary.Redeem(replica.config.group(), token, life),
                PATIENCE)
            .whenCompleteAsync(
                (verdict, failure) -> {
                  if (failure != null) {
                    asked.remove(notary);
                  } else if (verdict.honoured()) {
                    notariesWhoVouch.add(notary);
                    listener.run();
                  }
                },
                replica.strand);
      }
    }
  }

  /** Returns whether the disk is known to be as the last life left it. */
  boolean isComplete() {
    boolean notarized = notaries.isEmpty() || 2 * notariesWhoVouch.size() > notaries.size();
    return token() != null && peersWhoVouch.size() >= (notarized ? 1 : 2);
  }
}
