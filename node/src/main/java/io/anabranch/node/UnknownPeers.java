package io.anabranch.node;

import io.anabranch.base.Scheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.Peer;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.KnownLayout;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The shard nodes that a node's cluster file has, and of which its layout knows nothing. The file
 * is not put back with the data, so it may be all that remembers a move. If one of them holds
 * replicas, the node starts only once it has a later layout, or the verdict of {@link Strangers}.
 *
 * @param listed the file's nodes of this one's kind
 * @param laterLayoutOf gives a node's layout, if that is later than the known one
 * @param askMembers begins to ask the catalog and the other members for both
 */
record UnknownPeers(
    KnownLayout known,
    Peer self,
    List<NodeId> listed,
    Function<NodeId, CompletableFuture<Optional<ClusterLayout>>> laterLayoutOf,
    Runnable askMembers,
    Scheduler scheduler) {
  private static final Logger LOG = LoggerFactory.getLogger(UnknownPeers.class);
  private static final Duration LOOK = Duration.ofMillis(250);

  /** It may be starting too, or may never have run. */
  private static final Duration FOR_AN_ANSWER = Duration.ofSeconds(5);

  /** Shards must come up without the catalog too. */
  private static final Duration FOR_A_VERDICT = Duration.ofSeconds(30);

  void await() {
    long began = scheduler.nanos();
    while (known.get().has(self.id()) && known.forgotten().isEmpty()) {
      Duration waited = Duration.ofNanos(scheduler.nanos() - began);
      List<CompletableFuture<Boolean>> answers =
          listed.stream()
              .filter(node -> !known.get().has(node) && !known.get().retired().containsKey(node))
              .map(node ->
                  laterLayoutOf
                      .apply(node)
                      .thenApply(theirs ->
                          theirs.filter(layout -> givesReplicas(layout, node)).isPresent())
                      .exceptionally(_ -> waited.compareTo(FOR_AN_ANSWER) < 0))
              .toList();
      if (answers.stream().noneMatch(scheduler::await)) {
        return;
      }
      if (waited.compareTo(FOR_A_VERDICT) > 0) {
        LOG.warn(
            "A node that this one's layout lacks holds replicas, and the catalog has not said why");
        return;
      }
      askMembers.run();
      scheduler.sleep(LOOK);
    }
  }

  private boolean givesReplicas(ClusterLayout layout, NodeId node) {
    return layout.shardsOf(self.kind()).stream().anyMatch(shard -> shard.holders().contains(node));
  }
}
