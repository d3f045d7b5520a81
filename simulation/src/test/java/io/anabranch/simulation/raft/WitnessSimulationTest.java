package io.anabranch.simulation.raft;

import io.anabranch.net.CallException;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Relay;
import io.anabranch.net.Transport;
import io.anabranch.net.Witness;
import io.anabranch.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A group serves a caller that keeps what it learns, unless it has lost what that one has seen. */
class WitnessSimulationTest {
  private static final Duration TIMEOUT = Duration.ofMillis(500);

  @Test
  void aGroupThatWasPutBackRefusesWhoeverSawMore() {
    for (int size : List.of(1, 3)) {
      Group.run(
          size,
          group -> {
            var early = new Caller(group, "early");
            var late = new Caller(group, "late");
            group.converges();
            early.isServed(true);
            group.director.sleep(Duration.ofSeconds(1));
            long shared = group.history.length();
            List<Runnable> restores = group.members.stream().map(Member::copyDisk).toList();
            if (group.world.chance(0.5)) {
              restartAll(group);
            }
            write(group);
            late.isServed(true);
            group.converges();

            for (int i = 0; i < size; i++) {
              group.members.get(i).whileDown = restores.get(i);
            }
            restartAll(group);
            group.history.goBackTo(shared);
            for (int round = 0; round < 3; round++) {
              late.isServed(false);
              early.isServed(true);
              write(group);
              restartAll(group);
            }
          });
    }
  }

  @Test
  void noFaultThatLosesNothingPassesForALoss() {
    Group.run(
        3,
        group -> {
          var eager = new Caller(group, "eager");
          var idle = new Caller(group, "idle");
          idle.isServed(true);
          for (int round = 0; round < 4; round++) {
            Member leader = group.leader();
            switch (group.world.random().nextInt(4)) {
              case 0 -> restartAll(group);
              case 1 -> leader.process.pause(Duration.ofSeconds(1));
              case 2 -> leader.machine.group().handOver();
              default ->
                  group.network.cut(
                      (from, to) -> from.equals(leader.id) && !to.equals(eager.transport.self()),
                      Duration.ofSeconds(1));
            }
            for (int call = 0; call < 10; call++) {
              eager.isServed(true);
              group.director.sleep(Duration.ofMillis(100));
            }
          }
          idle.isServed(true);
        });
  }

  private static void write(Group group) {
    group.members.forEach(member -> member.writing = true);
    group.takesWrites();
  }

  private static void restartAll(Group group) {
    group.members.forEach(member -> member.process.crash());
  }

  private record Caller(Group group, Transport transport, Witness witness) {
    Caller(Group group, String name) {
      this(
          group,
          group.network.join(
              new SimulatedProcess(group.world, name),
              new NodeId(name),
              NodeKind.PRODUCTION_GATEWAY),
          new Witness());
    }

    void isServed(boolean expected) {
      group.world.check(ask() == expected, "only a loss ends the service", transport.self());
    }

    /** Asks any replica, directly or by way of another, until a leader decides. */
    private boolean ask() {
      var knock = new Relay.Knock(Lane.FOREGROUND);
      while (true) {
        NodeId to = group.world.pick(group.members).id;
        NodeId via = group.world.pick(group.members).id;
        try {
          group.director.await(
              via.equals(to)
                  ? transport.call(to, 0, knock, TIMEOUT, witness)
                  : Relay.call(transport, via, to, 0, knock, TIMEOUT, witness));
          return true;
        } catch (CallException.HistoryLost _) {
          return false;
        } catch (CallException _) {
          group.director.sleep(Duration.ofMillis(20));
        }
      }
    }
  }
}
