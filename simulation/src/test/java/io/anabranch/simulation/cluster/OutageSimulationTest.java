package io.anabranch.simulation.cluster;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.simulation.Seeds;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * How long one fault holds writes. The time is virtual, so what it shows is the timeouts and pauses
 * on the way, whatever the speed of the machine.
 */
class OutageSimulationTest {
  private static final int SEEDS = 32;
  private static final Duration SECOND = Duration.ofSeconds(1);
  private static final Duration LONG = Duration.ofSeconds(3);

  @Test
  void aPlannedChangeOfLeaderIsBrief() {
    run(outage -> {
      outage.cluster.network.alwaysResetConnections();
      outage.timeWrites(Duration.ofMillis(100));
      for (int round = 0; round < 5; round++) {
        outage.director.sleep(Duration.ofMillis(300));
        outage.leader().groups().forEach(RaftGroup::handOver);
      }
      outage.director.sleep(Duration.ofMillis(300));
      outage.leader().stopCleanly();
      outage.director.sleep(LONG);
    });
  }

  @Test
  void aLostLeaderHoldsNoWriteForASecond() {
    loseLeader((outage, leader) ->
        outage
            .world
            .pick(
                List.<Runnable>of(
                    leader.process()::crash,
                    () -> leader.process().pause(LONG),
                    () -> isolate(outage, leader.id, LONG),
                    () -> outage.cluster.network.cut((from, _) -> from.equals(leader.id), LONG)))
            .run());
  }

  @Test
  void aLeaderThatHearsNobodyHoldsNoWriteForASecond() {
    loseLeader(
        (outage, leader) -> outage.cluster.network.cut((_, to) -> to.equals(leader.id), LONG));
  }

  @Test
  void aLeaderWhoseFollowersOnlyPauseStays() {
    run(outage -> {
      outage.timeWrites(SECOND);
      outage.sleepUpTo(SECOND);
      Machine leader = outage.leader();
      var led =
          leader.groups().stream()
              .filter(group -> group.status().role() == RaftStatus.Role.LEADER)
              .toList();
      var terms = led.stream().map(group -> group.status().term()).toList();
      outage.machines(NodeKind.PRODUCTION_SHARD).stream()
          .filter(machine -> !machine.equals(leader))
          .forEach(machine -> machine.process().pause(Duration.ofMillis(600)));
      outage.director.sleep(SECOND);
      outage.world.check(
          led.stream().map(group -> group.status().term()).toList().equals(terms),
          "a pause of the followers brings no election");
    });
  }

  @Test
  void aPreparedTransactionThatLosesItsDriverAndItsGatewayEndsWithinASecond() {
    run(outage -> {
      var prepared = new CompletableFuture<Void>();
      for (Machine shard : outage.machines(NodeKind.PRODUCTION_SHARD)) {
        shard.onFailpoint((machine, step) -> {
          if (step.equals("commit.prepared") && prepared.complete(null)) {
            outage.exposed.process().crash();
            machine.process().crash();
          }
        });
      }
      outage.holdLocks(outage.exposed);
      outage.director.await(prepared);
      outage.stopClients();
      outage.requireEveryRowFreeWithin(SECOND);
    });
  }

  @Test
  void aGatewayThatCrashesLeavesNoLockForASecond() {
    run(outage -> {
      holdLocks(outage);
      outage.stopClients();
      outage.exposed.process().crash();
      outage.requireEveryRowFreeWithin(SECOND);
    });
  }

  @Test
  void theLocksOfGatewaysFromBeforeAPowerLossDoNotComeBack() {
    run(outage -> {
      holdLocks(outage);
      outage.stopClients();
      outage.cluster.machines().forEach(machine -> machine.process().crash());
      outage.director.sleep(LONG);
      outage.requireEveryRowFreeWithin(SECOND);
    });
  }

  @Test
  void aGatewayThatWasCutOffLeavesNoLockOfATransactionThatEndedMeanwhile() {
    run(outage -> {
      holdLocks(outage);
      outage.stopClients();
      Duration length = outage.world.between(SECOND, Duration.ofSeconds(7));
      isolate(outage, outage.exposed.id, length);
      outage.director.sleep(length);
      outage.awaitClients();
      outage.requireEveryRowFreeWithin(SECOND);
    });
  }

  private static void holdLocks(Outage outage) {
    for (int client = 0; client < 3; client++) {
      outage.holdLocks(outage.exposed);
    }
    outage.sleepUpTo(SECOND);
  }

  private static void loseLeader(BiConsumer<Outage, Machine> fault) {
    run(outage -> {
      outage.timeWrites(SECOND);
      outage.sleepUpTo(SECOND);
      fault.accept(outage, outage.leader());
      outage.director.sleep(LONG.plus(SECOND));
    });
  }

  private static void isolate(Outage outage, NodeId node, Duration length) {
    outage.cluster.network.cut((from, to) -> from.equals(node) != to.equals(node), length);
  }

  private static void run(Consumer<Outage> script) {
    Seeds.run(SEEDS, Outage.of(script));
  }
}
