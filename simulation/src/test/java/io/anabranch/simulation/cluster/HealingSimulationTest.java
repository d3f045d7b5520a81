package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftStatus;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** When the replicas of a silent node are rebuilt, while the catalog's leaders come and go. */
class HealingSimulationTest {
  private static final Duration REBUILD_AFTER = Duration.ofSeconds(40);
  private static final Duration TERM = Duration.ofSeconds(25);

  @Test
  void leadersThatEachLastTooShortHealTogether() {
    Seeds.runInForks(2, ShortTerms.class);
  }

  @Test
  void soDoLeadersThatLastOnlySeconds() {
    Seeds.runInForks(1, BriefTerms.class);
  }

  @Test
  void anAnswerOrAStopOfTheClusterStartsTheCountAgain() {
    Seeds.runInForks(2, BrokenSilence.class);
  }

  private static final class ShortTerms implements Consumer<World> {
    @Override
    public void accept(World world) {
      Run.play(world, run -> run.loseANodeUnderTermsOf(TERM));
    }
  }

  private static final class BriefTerms implements Consumer<World> {
    @Override
    public void accept(World world) {
      Run.play(world, run -> run.loseANodeUnderTermsOf(Duration.ofSeconds(9)));
    }
  }

  private static final class BrokenSilence implements Consumer<World> {
    @Override
    public void accept(World world) {
      Run.play(world, Run::breakASilence);
    }
  }

  private record Run(World world, Cluster cluster, SimulatedProcess director, Client client) {
    static void play(World world, Consumer<Run> script) {
      var retention = new LogRetention(1 << 30, Duration.ofDays(1));
      try (var cluster = Cluster.moving(world, retention, 3, REBUILD_AFTER)) {
        world.run(
            Duration.ofMinutes(3),
            director -> {
              director.sleep(Duration.ofSeconds(10));
              script.accept(
                  new Run(world, cluster, director, new Client(world, cluster, director)));
            });
      }
    }

    void loseANodeUnderTermsOf(Duration term) {
      requireQuietLog("nothing is logged while all nodes are well");
      cluster.shardNodes().getFirst().destroy();
      long lostAt = world.nanos();
      while (!rebuildsWithin(term)) {
        leader().process().crash();
      }
      requireFullWaitSince(lostAt);
      while (!client.call(Endpoint.MOVES, "").moves().isEmpty()) {
        director.sleep(Duration.ofSeconds(1));
      }
      requireQuietLog("nothing more is logged about a node that stays lost");
    }

    void breakASilence() {
      Machine node = cluster.shardNodes().getFirst();
      boolean answers = world.seed() % 2 == 0;
      cutOff(node, REBUILD_AFTER);
      world.check(!rebuildsWithin(REBUILD_AFTER.minusSeconds(2)), "the limit is not yet reached");
      if (answers) {
        director.sleep(Duration.ofSeconds(12));
        leader().process().crash();
      } else {
        cluster.machines().forEach(machine -> machine.process().crash());
      }
      cutOff(node, Duration.ofDays(1));
      long silentAt = world.nanos();
      world.check(rebuildsWithin(REBUILD_AFTER.multipliedBy(2)), "the second silence is healed");
      requireFullWaitSince(silentAt);
    }

    private void cutOff(Machine node, Duration length) {
      cluster.network.cut((from, to) -> from.equals(node.id) || to.equals(node.id), length);
    }

    private boolean rebuildsWithin(Duration limit) {
      long deadline = world.nanos() + limit.toNanos();
      while (world.nanos() < deadline) {
        director.sleep(Duration.ofSeconds(1));
        if (client.call(Endpoint.AUDIT, "").entries().stream()
            .anyMatch(entry -> entry.action().equals("config.rebuild"))) {
          return true;
        }
      }
      return false;
    }

    private void requireFullWaitSince(long nanos) {
      Duration waited = Duration.ofNanos(world.nanos() - nanos);
      world.check(waited.compareTo(REBUILD_AFTER) >= 0, "nothing is rebuilt early", waited);
    }

    private void requireQuietLog(String promise) {
      // A status may be a heartbeat old.
      director.sleep(Duration.ofSeconds(1));
      long before = leader().groups().getFirst().status().lastIndex();
      director.sleep(Duration.ofSeconds(15));
      long after = leader().groups().getFirst().status().lastIndex();
      world.check(after == before, promise, before, after);
    }

    private Machine leader() {
      while (true) {
        Optional<Machine> leader =
            cluster.machines().stream()
                .filter(machine -> machine.kind == NodeKind.CATALOG && machine.process().alive())
                .filter(machine ->
                    machine.groups().stream()
                        .anyMatch(group -> group.status().role() == RaftStatus.Role.LEADER))
                .findFirst();
        if (leader.isPresent()) {
          return leader.get();
        }
        director.sleep(Duration.ofMillis(100));
      }
    }
  }
}
