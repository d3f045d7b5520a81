package io.anabranch.protocol.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SystemScheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ClusterClientTest {
  private final Scheduler scheduler = new SystemScheduler();
  @AutoClose private final MemoryNetwork network = new MemoryNetwork(scheduler);

  @Test
  void theListOfUsersComesFromTheOnlyShardThatIsUp() {
    List<List<NodeId>> shards =
        IntStream.range(0, 5).mapToObj(shard -> List.of(new NodeId("shard-" + shard))).toList();
    Transport last = network.join(shards.getLast().getFirst(), NodeKind.PRODUCTION_SHARD);
    last.serve(
        4,
        ShardRequests.Locate.class,
        NodeKind.ANY,
        (_, _) -> CompletableFuture.completedFuture(new ShardRequests.Standing(true, 1)));
    last.serve(
        4,
        ShardRequests.ReadNotice.class,
        NodeKind.ANY,
        (_, _) -> CompletableFuture.completedFuture(new ShardRequests.Notice(7, Bytes.EMPTY)));
    Transport gateway = network.join(new NodeId("gateway"), NodeKind.PRODUCTION_GATEWAY);
    assertThat(new ClusterClient(new Router(gateway, scheduler, shards), scheduler).noticeVersion())
        .isEqualTo(7);
  }
}
