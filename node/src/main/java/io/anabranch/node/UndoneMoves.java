package io.anabranch.node;

import io.anabranch.base.Futures;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.protocol.control.LayoutRequests;
import io.anabranch.raft.RaftGroup;
import io.anabranch.shard.HeldReplicas;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the shards of one replica whose move was undone when production's nodes were put back
 * without the catalog. The former holder offers its replica, and the present one confirms that it
 * has lost its own in the same way.
 *
 * @param saved the layout that this node's folder had when it started
 */
record UndoneMoves(NodeRuntime node, ClusterLayout saved, Service service) {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  void start() {
    node.transport()
        .serve(
            Topology.NODE_GROUP,
            LayoutRequests.IsPutBack.class,
            Set.of(NodeKind.CATALOG),
            (_, question) ->
                CompletableFuture.completedFuture(
                    new LayoutRequests.PutBack(lacks(question.shard()))));
    if (node.transport().kind() == NodeKind.PRODUCTION_SHARD && node.cluster().replicas() == 1) {
      saved.machines().stream()
          .filter(machine -> machine.id().equals(node.transport().self()))
          .forEach(this::offerAs);
    }
  }

  private boolean lacks(int shard) {
    RaftGroup<?> replica = service.replicas().get(shard);
    return replica != null
        && hasMovedSince(shard)
        && replica.status().lastIndex() == 0
        && replica.status().appliedIndex() == 0;
  }

  private boolean hasMovedSince(int shard) {
    return in(node.layout().get(), shard).settled().order() > saved.epoch();
  }

  private boolean isLeftOver(int shard) {
    NodeId self = node.transport().self();
    return in(saved, shard).settled().voters().contains(self)
        && !in(node.layout().get(), shard).holders().contains(self)
        && Files.exists(node.folder().resolve(HeldReplicas.folderName(shard)));
  }

  /** Only the catalog's leader takes an offer. */
  private void offerAs(Machine self) {
    node.scheduler()
        .after(INTERVAL)
        .thenCompose(_ ->
            node.scheduler()
                .offload(() ->
                    IntStream.range(0, saved.shardCount())
                        .filter(this::isLeftOver)
                        .boxed()
                        .toList()))
        .thenCompose(shards ->
            Futures.successes(
                shards.stream()
                    .flatMap(shard ->
                        saved.catalog().stream()
                            .map(catalog ->
                                node.transport()
                                    .call(
                                        catalog,
                                        Topology.CATALOG_GROUP,
                                        new LayoutRequests.OfferReplica(shard, self),
                                        TIMEOUT)))
                    .toList()))
        .thenRun(() -> offerAs(self));
  }

  private static ShardLayout in(ClusterLayout layout, int shard) {
    return layout.shardsOf(NodeKind.PRODUCTION_SHARD).get(shard);
  }
}
