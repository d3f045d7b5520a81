package io.anabranch.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.SystemScheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Relay;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.protocol.ShardRequests.Locate;
import io.anabranch.protocol.ShardRequests.Standing;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Routes to three stand-in replicas, of which the test decides the leader. */
class RouterTest {
  record Ping(boolean repeated) implements Request<Pong> {}

  record Pong(NodeId from, boolean repeated) {}

  private static final List<NodeId> REPLICAS =
      List.of(new NodeId("a"), new NodeId("b"), new NodeId("c"));
  private static final NodeId CLIENT = new NodeId("client");
  private static final Duration SHORT = Duration.ofMillis(200);

  private final Scheduler scheduler = new SystemScheduler();
  private final MemoryNetwork network = new MemoryNetwork(scheduler);
  private final Router router =
      new Router(network.join(CLIENT, NodeKind.CATALOG), scheduler, List.of(REPLICAS));
  private final AtomicInteger served = new AtomicInteger();
  private final AtomicInteger lapses = new AtomicInteger();
  private volatile NodeId leader = REPLICAS.getFirst();
  private volatile RuntimeException failure;
  private volatile Map<NodeId, NodeId> staleHints = Map.of();

  @BeforeEach
  void startReplicas() {
    for (NodeId replica : REPLICAS) {
      Transport transport = network.join(replica, NodeKind.PRODUCTION_SHARD);
      transport.relay(0, REPLICAS::contains, NodeKind.ANY);
      transport.serve(
          0,
          Locate.class,
          NodeKind.ANY,
          (_, _) -> CompletableFuture.completedFuture(new Standing(replica.equals(leader), 1)));
      transport.serve(
          0,
          Ping.class,
          Set.of(NodeKind.CATALOG),
          (_, ping) -> {
            if (!replica.equals(leader)) {
              throw new CallException.NotLeader(staleHints.getOrDefault(replica, leader));
            }
            if (lapses.getAndDecrement() > 0) {
              throw new CallException.NotLeader(null);
            }
            served.incrementAndGet();
            return failure == null
                ? CompletableFuture.completedFuture(new Pong(replica, ping.repeated()))
                : CompletableFuture.failedFuture(failure);
          });
    }
  }

  @AfterEach
  void stopNetwork() {
    network.close();
  }

  @Test
  void aRedirectIsFollowedAndIsNoRepeat() {
    leader = REPLICAS.get(2);

    assertThat(ping(Router.PATIENCE)).isEqualTo(new Pong(leader, false));
    assertThat(router.leader(0)).isEqualTo(leader);
  }

  @Test
  void hintsThatGoRoundInACircleCostNoPause() {
    leader = REPLICAS.get(2);
    staleHints = Map.of(REPLICAS.get(0), REPLICAS.get(1), REPLICAS.get(1), REPLICAS.get(0));

    assertThat(withoutTimers().callWith(0, Ping::new, Router.PATIENCE))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(new Pong(leader, false));
  }

  @Test
  void aRequestThatALeaderLostIsRepeatedOnceItLeadsAgain() {
    Router timeless = withoutTimers();
    var dropped = new CompletableFuture<Void>();
    network.lose((_, _) -> dropped.complete(null));
    CompletableFuture<Pong> lost = timeless.callWith(0, Ping::new, Duration.ofHours(1));
    dropped.join();
    lapses.set(1);

    timeless.ask(0, new Ping(false));

    assertThat(lost).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(new Pong(leader, true));
  }

  @Test
  void aSilentLeaderIsLeftForItsSuccessorWithoutATimeout() {
    network.lose((_, to) -> to.equals(REPLICAS.getFirst()));
    leader = REPLICAS.get(1);

    CompletableFuture<Pong> call = router.callWith(0, Ping::new, Duration.ofHours(1));
    assertThat(call).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(new Pong(leader, true));
  }

  @Test
  void aCutLinkIsPassedByWayOfAnotherReplica() {
    network.lose((from, to) -> from.equals(CLIENT) && to.equals(leader));

    assertThat(router.callWith(0, Ping::new, Duration.ofHours(1)))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(new Pong(leader, true));

    network.lose((from, to) -> from.equals(CLIENT) && !to.equals(leader));
    assertThat(router.callWith(0, Ping::new, Duration.ofHours(1)))
        .succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void requestsForOneReplicaFindAndTakeTheDetour() {
    network.lose((from, to) -> from.equals(CLIENT) && to.equals(leader));

    List<Pong> answers = List.of();
    for (int round = 0; round < 50 && answers.isEmpty(); round++) {
      answers = scheduler.await(router.tellReplicas(0, new Ping(false), SHORT));
    }

    assertThat(answers).containsExactly(new Pong(leader, false));
    assertThat(router.callReplica(leader, 0, new Ping(false)))
        .succeedsWithin(Duration.ofSeconds(30))
        .isEqualTo(new Pong(leader, false));
  }

  @Test
  void aRelayLendsNoRightsAndReachesOnlyItsGroup() {
    Transport outsider = network.join(new NodeId("outsider"), NodeKind.BRANCH_GATEWAY);

    for (NodeId to : List.of(leader, CLIENT)) {
      assertThatThrownBy(() ->
              scheduler.await(
                  Relay.call(outsider, REPLICAS.get(1), to, 0, new Ping(false), Router.PATIENCE)))
          .isInstanceOf(CallException.Refused.class);
    }
    assertThat(served).hasValue(0);
  }

  @Test
  void aRequestThatNobodyTookIsKnownToHaveFailed() {
    leader = null;

    assertThatThrownBy(() -> ping(SHORT))
        .isInstanceOf(CallException.NotDelivered.class)
        .hasMessageContaining("shard 0");
  }

  @Test
  void aRequestWhoseAnswerIsLostHasAnUnknownOutcome() {
    network.lose((from, _) -> from.equals(leader));

    assertThatThrownBy(() -> ping(SHORT))
        .isInstanceOf(CallException.OutcomeUnknown.class)
        .hasMessageContaining("shard 0");
  }

  @Test
  void anErrorIsAnAnswer() {
    failure = new SqlException(SqlState.UNIQUE_VIOLATION, "taken");

    assertThatThrownBy(() -> ping(Router.PATIENCE))
        .isInstanceOf(SqlException.class)
        .hasMessage("taken");
    assertThat(served).hasValue(1);
  }

  /** Returns a router for which no pause ever ends. */
  private Router withoutTimers() {
    Scheduler timeless =
        Reflection.newProxy(
            Scheduler.class,
            (_, method, arguments) ->
                method.getName().equals("after")
                    ? new CompletableFuture<Void>()
                    : method.invoke(scheduler, arguments));
    return new Router(network.join(CLIENT, NodeKind.CATALOG), timeless, List.of(REPLICAS));
  }

  private Pong ping(Duration patience) {
    return scheduler.await(router.callWith(0, Ping::new, patience));
  }
}
