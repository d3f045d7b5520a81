package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * One branch machine takes its files slowly, under writes, so a follower copies beside it. Each
 * seed has one kind of trouble, soon after that has begun.
 */
class OvertakingSimulationTest {
  private enum Trouble {
    NONE,
    ALL_ALIKE,
    CRASHED_FOLLOWER,
    CRASHED_LEADER,
    RESTARTED_LENDERS,
    LEADER_RECOVERS,
    MERGE_AND_REVERT,
    MOVE
  }

  /** It is the first shard's preferred leader. */
  private static final NodeId SLOW = new NodeId("b0");

  @Test
  void aSlowMachineHoldsNoBranchUp() {
    Seeds.runInForks(Trouble.values().length, Scenario.class, "seed.overtaking");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      world.priceEveryPieceAs(16_000);
      try (var cluster = Cluster.moving(world, new LogRetention(1 << 30, Duration.ofDays(1)), 3)) {
        world.run(Duration.ofMinutes(15), director -> new Play(world, cluster, director).run());
      }
    }
  }

  private static final class Play {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final Trouble trouble;
    private final List<Machine> lenders = new ArrayList<>();
    private final List<Machine> overtakers = new ArrayList<>();
    private List<Machine> leaving = List.of();
    private boolean recovered;

    Play(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
      trouble = Trouble.values()[(int) (world.seed() % Trouble.values().length)];
    }

    void run() {
      var archives = new Archives(world, client);
      archives.run(
          "INSERT INTO letters SELECT id + 1000 * i, n, words FROM scans, generate_series(1, 3) i");
      // A merge leaves each table in many files.
      client.merge(
          "wide",
          Archives.TABLES.stream()
              .map("ALTER TABLE %s ALTER n TYPE bigint USING n + 1"::formatted)
              .collect(Collectors.joining(";")));
      client.finish(client.call(Endpoint.DROP, "wide"));
      director.sleep(Duration.ofSeconds(15));
      cluster.machines().forEach(machine -> machine.onFailpoint(this::atStep));

      var branch = new Messages.CreateBranch(false, null);
      client.finish(client.call(Endpoint.CREATE, Developer.CHANGED, branch));
      boolean disturbed = false;
      while (!everyShardHasAWholeCopy()) {
        if (!disturbed && !overtakers.isEmpty()) {
          disturbed = true;
          disturb();
        }
        archives.change();
        director.sleep(Duration.ofMillis(200));
      }
      if (trouble == Trouble.NONE) {
        world.check(
            slowMachine().replicas().stream().noneMatch(Play::isWhole),
            "the branch is whole before the slow machine has any shard");
      }
      world.check(
          overtakers.isEmpty() == (trouble == Trouble.ALL_ALIKE),
          "a follower copies from production only beside a leader that is far behind");
      archives.change();
      var now = new Messages.WaitFor(client.positions());
      client.callUntil(Endpoint.WAIT, Developer.CHANGED, now, Messages.Waited::reached);
      archives.audit();
      // A machine still lists the replicas that it has closed.
      while (!branchMachines().allMatch(each -> leaving.contains(each) || hasEverything(each))) {
        director.sleep(Duration.ofSeconds(1));
      }
      archives.audit();
    }

    private boolean everyShardHasAWholeCopy() {
      return branchMachines()
              .filter(machine -> machine.process().alive())
              .flatMap(machine -> machine.replicas().stream())
              .filter(Play::isWhole)
              .map(replica -> replica.host().shard())
              .distinct()
              .count()
          == cluster.shardCount();
    }

    private static boolean hasEverything(Machine machine) {
      return machine.process().alive()
          && machine.groups().stream().allMatch(group -> group.status().caughtUp())
          && machine.replicas().stream().allMatch(Play::isWhole);
    }

    private static boolean isWhole(Machine.Replica replica) {
      return !replica.role().awaitsFirstCopy()
          && !replica.host().stalled()
          && replica.host().store().absentTrees().isEmpty();
    }

    private Stream<Machine> branchMachines() {
      return cluster.machines().stream().filter(machine -> machine.kind == NodeKind.BRANCH_SHARD);
    }

    private Machine slowMachine() {
      return branchMachines().filter(machine -> machine.id.equals(SLOW)).findAny().orElseThrow();
    }

    private void disturb() {
      switch (trouble) {
        case CRASHED_FOLLOWER -> overtakers.getFirst().process().crash();
        case CRASHED_LEADER -> slowMachine().process().crash();
        case RESTARTED_LENDERS -> lenders.forEach(lender -> lender.process().crash());
        case LEADER_RECOVERS -> recovered = true;
        case MERGE_AND_REVERT -> {
          client.merge("index", "CREATE INDEX ON letters (n)");
          client.finish(client.call(Endpoint.MERGE_REVERT, "index", Messages.Revert.PLAIN));
        }
        case MOVE -> {
          leaving = List.of(world.pick(List.of(slowMachine(), overtakers.getFirst())));
          MoveSimulationTest.apply(
              world, client, director, MoveSimulationTest.file(cluster, 3, leaving));
        }
        case NONE, ALL_ALIKE -> {}
      }
    }

    private void atStep(Machine machine, String step) {
      world.check(!step.equals("seed.given-up"), "a sound mirror is kept", machine.id);
      switch (step) {
        case "seed.checkpointed" -> lenders.add(machine);
        case "seed.overtaking" -> {
          world.count(step);
          overtakers.add(machine);
        }
        case "transfer.file-copied" -> machine.process().sleep(timeOfAFile(machine));
        default -> {}
      }
    }

    private Duration timeOfAFile(Machine machine) {
      boolean slow = machine.id.equals(SLOW) && trouble != Trouble.ALL_ALIKE && !recovered;
      return Duration.ofMillis(slow ? 1500 : 150);
    }
  }
}
