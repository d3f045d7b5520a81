package io.anabranch.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.control.DdlRequests;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SchemaChangesTest {
  private static final NodeId GATEWAY = new NodeId("gateway");
  private static final NodeId LEADER = new NodeId("leader");
  private static final NodeId FOLLOWER = new NodeId("follower");

  private final Scheduler scheduler = new SystemScheduler();
  @AutoClose private final MemoryNetwork network = new MemoryNetwork(scheduler);

  @Test
  void aRequestGoesRoundACutLinkToTheCatalogsLeader() {
    for (NodeId id : List.of(LEADER, FOLLOWER)) {
      Transport replica = network.join(id, NodeKind.CATALOG);
      replica.relay(Topology.CATALOG_GROUP, Set.of(LEADER, FOLLOWER)::contains, NodeKind.ANY);
      replica.serve(
          Topology.CATALOG_GROUP,
          DdlRequests.CancelDdl.class,
          NodeKind.ANY,
          (_, _) ->
              id.equals(LEADER)
                  ? CompletableFuture.completedFuture(Done.DONE)
                  : CompletableFuture.failedFuture(new CallException.NotLeader(LEADER)));
    }
    network.lose((from, to) -> from.equals(GATEWAY) && to.equals(LEADER));
    var changes =
        new SchemaChanges(
            network.join(GATEWAY, NodeKind.PRODUCTION_GATEWAY),
            scheduler,
            List.of(LEADER, FOLLOWER));
    assertThat(changes.ask(new DdlRequests.CancelDdl("id", DatabaseId.PRODUCTION), false))
        .isEqualTo(Done.DONE);
  }
}
