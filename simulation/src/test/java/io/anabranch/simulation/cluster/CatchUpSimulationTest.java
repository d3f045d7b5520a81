package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.base.budget.Priority;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Branch followers that are far slower than their leader still get level with it. */
class CatchUpSimulationTest {
  private static final int SEEDS = 4;
  private static final String BRANCH = "busy";
  private static final int ROWS = 600;

  @Test
  void lagDoesNotGrowWithTheNumberOfMigrations() {
    Seeds.runInForks(SEEDS, WithSlowBuilders.class);
  }

  @Test
  void aFillThatGivesWayKeepsItsSource() {
    Seeds.runInForks(SEEDS, WithStarvedFill.class, "seed.filled");
  }

  private static final class WithSlowBuilders implements Consumer<World> {
    @Override
    public void accept(World world) {
      new SlowBuilders().playIn(world);
    }
  }

  private static final class WithStarvedFill implements Consumer<World> {
    @Override
    public void accept(World world) {
      new StarvedFill().playIn(world);
    }
  }

  private abstract static class Scenario {
    World world;
    Client client;
    SimulatedProcess director;
    List<Machine> branchMachines;

    void playIn(World world) {
      this.world = world;
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        branchMachines =
            cluster.machines().stream().filter(it -> it.kind == NodeKind.BRANCH_SHARD).toList();
        world.run(
            Duration.ofMinutes(3),
            process -> {
              director = process;
              client = new Client(world, cluster, process);
              run(Ledger.PRODUCTION, "CREATE TABLE notes (id int PRIMARY KEY, body text)");
              run(
                  Ledger.PRODUCTION,
                  "INSERT INTO notes SELECT i, repeat('x', 400) FROM generate_series(1, %d) i"
                      .formatted(ROWS));
              play(cluster);
            });
      }
    }

    abstract void play(Cluster cluster);

    List<List<String>> run(String database, String statement) {
      return client.insist(database, sql -> sql.run(statement));
    }

    void createBranch() {
      client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
    }

    void requireLevelWithin(Duration limit) {
      long deadline = world.nanos() + limit.toNanos();
      for (int levelLooks = 0; levelLooks < 4 && world.nanos() < deadline; ) {
        director.sleep(Duration.ofMillis(250));
        levelLooks = lagging().isEmpty() ? levelLooks + 1 : 0;
      }
      world.check(lagging().isEmpty(), "every branch replica catches up", lagging());
    }

    private List<String> lagging() {
      return branchMachines.stream()
          .flatMap(machine -> machine.groups().stream())
          .filter(group -> !group.status().caughtUp())
          .map(group -> group.status().waiting())
          .toList();
    }
  }

  /** Two machines take 10 s for a build that the third does at once. */
  private static final class SlowBuilders extends Scenario {
    private static final int MIGRATIONS = 8;
    private static final Duration SLOW_BUILD = Duration.ofSeconds(10);

    @Override
    void play(Cluster cluster) {
      createBranch();
      requireLevelWithin(SLOW_BUILD);
      Machine fast = world.pick(branchMachines);
      for (Machine machine : branchMachines) {
        machine.onFailpoint((_, step) -> {
          if (step.equals("build.loaded") && !machine.equals(fast)) {
            machine.process().sleep(SLOW_BUILD);
          }
        });
      }
      for (int i = 1; i <= MIGRATIONS; i++) {
        run(BRANCH, "CREATE UNIQUE INDEX by_%1$d ON notes (id, (id + %1$d))".formatted(i));
        run(BRANCH, "INSERT INTO notes VALUES (%d, 'own')".formatted(-i));
      }
      requireLevelWithin(SLOW_BUILD.multipliedBy(2));

      fast.process().pause(Duration.ofMinutes(3));
      var counts = run(BRANCH, "SELECT count(*), count(*) FILTER (WHERE body = 'own') FROM notes");
      world.check(
          counts.equals(List.of(List.of("" + (ROWS + MIGRATIONS), "" + MIGRATIONS))),
          "the slow replicas have every row",
          counts);
    }
  }

  /** Other work has used up the budget of each branch machine, as a copy starts to fill it in. */
  private static final class StarvedFill extends Scenario {
    private static final Duration DEBT = Duration.ofSeconds(8);

    private int fills;

    @Override
    void play(Cluster cluster) {
      branchMachines.forEach(machine -> machine.onFailpoint(this::atStep));
      createBranch();
      requireLevelWithin(Duration.ofMinutes(1));
      world.check(fills == 2 * cluster.shardCount(), "each follower fills in once", fills);
    }

    private void atStep(Machine machine, String step) {
      if (step.equals("seed.filling") && fills++ == 0) {
        branchMachines.forEach(StarvedFill::runUpDebt);
      } else if (step.equals("seed.filled")) {
        world.count(step);
      }
    }

    private static void runUpDebt(Machine machine) {
      Duration owed = Duration.ZERO;
      while (owed.compareTo(DEBT) < 0) {
        owed = machine.process().budget().spendTime(Priority.BEHIND, 10_000_000);
      }
    }
  }
}
