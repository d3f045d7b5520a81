package io.anabranch.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.tcp.AddressBook;
import io.anabranch.protocol.control.LayoutRequests.Later;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a node without a layout makes of the others' answers. */
class LayoutSearchTest {
  private static final Peer CATALOG = new Peer(new NodeId("c"), NodeKind.CATALOG);
  private static final Peer SHARD = new Peer(new NodeId("p"), NodeKind.PRODUCTION_SHARD);
  private static final ClusterLayout FOUNDING =
      ClusterLayout.founding(
          new Topology(
              List.of(List.of(SHARD.id())),
              List.of(List.of(new NodeId("b"))),
              List.of(CATALOG.id())),
          List.of(
              new Machine(
                  SHARD.id(), SHARD.kind(), "zone", new AddressBook.Entry("old", 1, 1), false)));
  private static final ClusterLayout LATER = FOUNDING.nextAsFounded();
  private static final CompletableFuture<Later> USED =
      CompletableFuture.failedFuture(new CallException.Refused("another authority"));

  @Test
  void onlyEmptyFoldersMakeANewCluster() {
    assertThat(find(CATALOG, null, gives(null))).contains(FOUNDING);
    assertThat(find(CATALOG, null, USED)).isEmpty();
    assertThat(find(SHARD, null, gives(null))).isEmpty();
  }

  @Test
  void aNewAuthorityKeepsTheLayout() {
    assertThat(find(CATALOG, LATER, USED)).contains(LATER);
    assertThat(find(SHARD, LATER, USED)).isEmpty();
    assertThat(find(SHARD, LATER, gives(FOUNDING))).isEmpty();
    assertThat(find(SHARD, LATER, gives(LATER))).contains(LATER);
    assertThat(find(SHARD, LATER, gives(null))).as("without the catalog's folder").contains(LATER);
  }

  @Test
  void theCatalogOutweighsAReplacedMachineThatAnswersFirst() {
    ClusterLayout replaced =
        LATER.withReplacements(_ -> Optional.of(new AddressBook.Entry("new", 1, 2)));
    var slow = new CompletableFuture<Later>();
    var found =
        new LayoutSearch(
                new Peer(new NodeId("g"), NodeKind.PRODUCTION_GATEWAY), FOUNDING, Optional.empty())
            .run(List.of(SHARD.id()), node -> node.equals(SHARD.id()) ? gives(LATER) : slow);
    slow.complete(new Later(replaced, List.of()));
    assertThat(found.join()).contains(replaced);
  }

  private static CompletableFuture<Later> gives(ClusterLayout layout) {
    return CompletableFuture.completedFuture(new Later(layout, List.of()));
  }

  private static Optional<ClusterLayout> find(
      Peer self, ClusterLayout inherited, CompletableFuture<Later> other) {
    return new LayoutSearch(self, FOUNDING, Optional.ofNullable(inherited))
        .run(List.of(CATALOG.id(), SHARD.id()), _ -> other)
        .join();
  }
}
