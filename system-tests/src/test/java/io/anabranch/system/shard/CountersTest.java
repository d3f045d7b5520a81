package io.anabranch.system.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.DurableFiles;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.client.DatabaseClient;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.term.PeerRequests;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The counters of serial columns, when the shard that leases them loses writes. */
class CountersTest extends ShardsFixture {
  private static final long COUNTER = 7;

  /** A request that is sent twice takes two blocks, so later ones may start further on. */
  private static final long BLOCK = 32;

  @RegisterExtension static final NewestVersion VERSION = new NewestVersion();

  @Test
  void noNumberIsGivenTwiceAfterAnAcceptedLoss() throws IOException {
    List<NodeId> replicas = shards.replicas(0);
    NodeId behind = replicas.get(0);
    shards.stop(behind);
    assertThat(lease("before")).isZero();
    Router peer = shards.router(new NodeId("observer"), NodeKind.PRODUCTION_SHARD);
    shards.until(() -> !peer.ask(1, new PeerRequests.ReadCounters()).values().isEmpty());
    shards.stop(replicas.get(1));
    shards.stop(replicas.get(2));
    DurableFiles.delete(folder.resolve(replicas.get(1).name()));

    shards.lose((from, to) -> between(0, 1, from, to));
    for (NodeId replica : replicas.subList(0, 2)) {
      shards.start(replica);
      shards.acceptLoss(replica);
    }
    shards.until(() -> shards.status(behind).role() == RaftStatus.Role.LEADER);
    var lease = shards.spawn(() -> lease("after"));
    shards.scheduler.sleep(Duration.ofSeconds(1));
    assertThat(lease).isNotDone();
    shards.heal();

    assertThat(lease.join()).isGreaterThanOrEqualTo(BLOCK);
  }

  @Test
  void afterAColdStartALeaseWaitsForAShardThatIsLate() {
    assertThat(lease("before")).isZero();
    shards.replicas(0).forEach(shards::stop);
    shards.lose((from, to) -> between(0, 1, from, to));
    shards.replicas(0).forEach(shards::start);
    shards.leader(0);

    var lease = shards.spawn(() -> lease("after"));
    shards.scheduler.sleep(Duration.ofSeconds(1));
    assertThat(lease).isNotDone();
    shards.heal();

    assertThat(lease.join()).isGreaterThanOrEqualTo(BLOCK);
  }

  @Test
  void afterAColdStartNoLeaderLeasesUntilEveryShardHasAnsweredOnce() {
    assertThat(lease("before")).isZero();
    shards.replicas(1).forEach(shards::stop);
    shards.replicas(0).forEach(shards::stop);
    shards.replicas(0).forEach(shards::start);
    shards.leader(0);
    shards.changeLeader(0);
    assertThatThrownBy(() -> lease("early")).hasMessageContaining("wait for shard 1");

    shards.replicas(1).forEach(shards::start);
    assertThat(lease("after")).isGreaterThanOrEqualTo(BLOCK);
    shards.replicas(1).forEach(shards::stop);
    shards.changeLeader(0);
    assertThat(shards.spawn(() -> lease("later"))).succeedsWithin(Duration.ofSeconds(12));
  }

  @Test
  void aNewLeaderLeasesWithoutAShardThatIsDown() {
    assertThat(lease("before")).isZero();
    shards.replicas(1).forEach(shards::stop);
    shards.changeLeader(0);

    assertThat(lease("after")).isGreaterThanOrEqualTo(BLOCK);
  }

  /** A setval must reach their blocks, whichever gateways its own has heard of. */
  @Test
  void theLeaderNamesTheGatewaysThatItHasServedOrSaysThatItIsTooNew() {
    DatabaseClient setter = shards.gateway(new NodeId("setter")).database(Shards.DATABASE);
    assertThat(setter.counterUsers(Duration.ofHours(1))).isEmpty();

    shards.until(() -> {
      long start = shards.scheduler.nanos();
      shards.scheduler.sleep(Duration.ofMillis(500));
      var _ = lease("stranger" + start);
      return setter
          .counterUsers(Duration.ofNanos(shards.scheduler.nanos() - start))
          .filter(users -> users.contains(new NodeId("stranger" + start)))
          .isPresent();
    });
  }

  private long lease(String gateway) {
    return shards.gateway(new NodeId(gateway)).database(Shards.DATABASE).lease(COUNTER, 0, BLOCK);
  }
}
