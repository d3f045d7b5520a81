package io.anabranch.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.SystemScheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.Topology;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.ForgottenMove;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.tcp.AddressBook;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A shard node starts with a cluster file that has a node which its layout lacks. */
class UnknownPeersTest {
  private static final Machine SELF = machine("own");
  private static final Machine OTHER = machine("other");

  private final AtomicInteger questions = new AtomicInteger();
  private final KnownLayout known = new KnownLayout(heldBy(SELF), _ -> {});

  @Test
  void itWaitsForTheCatalogsVerdictOnOneThatHoldsAReplica() {
    start(heldBy(OTHER));
    assertThat(known.forgotten()).hasSize(1);
  }

  @Test
  void itDoesNotWaitForOneThatHoldsNothing() {
    start(heldBy(SELF));
    assertThat(questions).hasValue(0);
  }

  @Test
  void aDrainedNodeIsRetiredAndNotAskedUntilItIsAddedAgain() {
    ClusterLayout first = known.get();
    List<Machine> draining = List.of(SELF, OTHER.drained());
    known.offer(first.next(draining, first.shards()));

    start(heldBy(OTHER));

    assertThat(questions).hasValue(0);
    assertThat(known.get().retired()).isEqualTo(Map.of(OTHER.id(), 1));
    assertThat(known.get().next(List.of(SELF, OTHER), first.shards()).retired()).isEmpty();
  }

  private void start(ClusterLayout theirs) {
    new UnknownPeers(
            known,
            new Peer(SELF.id(), SELF.kind()),
            List.of(SELF.id(), OTHER.id()),
            _ -> CompletableFuture.completedFuture(Optional.of(theirs)),
            () -> {
              if (questions.incrementAndGet() == 2) {
                known.noteForgotten(
                    List.of(new ForgottenMove(new Peer(OTHER.id(), OTHER.kind()), 0)));
              }
            },
            new SystemScheduler())
        .await();
  }

  private static ClusterLayout heldBy(Machine holder) {
    return ClusterLayout.founding(
        new Topology(
            List.of(List.of(holder.id())),
            List.of(List.of(new NodeId("branch"))),
            List.of(new NodeId("catalog"))),
        List.of(holder));
  }

  private static Machine machine(String id) {
    return new Machine(
        new NodeId(id), NodeKind.PRODUCTION_SHARD, "zone", new AddressBook.Entry(id, 1, 1), false);
  }
}
