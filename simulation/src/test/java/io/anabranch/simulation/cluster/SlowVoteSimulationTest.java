package io.anabranch.simulation.cluster;

import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Production's logs are so slow that a swap's entry would hold writes for over 300 ms. */
class SlowVoteSimulationTest {
  private static final int SEEDS = 4;
  private static final int WRITERS = 8;
  private static final Duration SYNC = Duration.ofMillis(320);

  @Test
  void attemptsBesideWritesAreAbortedUntilTheLogsAreQuickAgain() {
    Seeds.runInForks(SEEDS, Scenario.class);
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(Duration.ofMinutes(3), director -> new Play(world, cluster, director).run());
      }
    }
  }

  private static final class Play {
    private final World world;
    private final SimulatedProcess director;
    private final Client client;
    private final List<Machine> production;
    private int rows;
    private int swaps;
    private int objections;
    private boolean created;

    Play(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.director = director;
      client = new Client(world, cluster, director);
      production =
          cluster.machines().stream()
              .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
              .toList();
    }

    void run() {
      sql("CREATE TABLE beats (id int PRIMARY KEY)");
      slowDisks(SYNC);
      // With no write to hold, a slow swap goes ahead.
      sql("CREATE TABLE unhurried (id int PRIMARY KEY)");

      production.forEach(machine -> machine.onFailpoint((_, step) -> count(step)));
      for (int i = 0; i < WRITERS; i++) {
        director.launch("writer", this::write);
      }
      director.launch(
          "ddl",
          () -> {
            sql("CREATE TABLE later (id int PRIMARY KEY)");
            created = true;
          });
      director.sleep(Duration.ofSeconds(15));
      world.check(swaps == 0 && objections > 1, "slow attempts are aborted", swaps, objections);

      slowDisks(Duration.ZERO);
      director.sleep(Duration.ofSeconds(6));
      world.check(created, "a later attempt swaps", swaps, objections);
    }

    private void count(String step) {
      swaps += step.equals("switch.swapping") ? 1 : 0;
      objections += step.equals("switch.objecting") ? 1 : 0;
    }

    private void slowDisks(Duration delay) {
      production.forEach(machine -> machine.process().slowDisk(delay));
    }

    private void write() {
      while (true) {
        sql("INSERT INTO beats VALUES (%d)".formatted(rows++));
        director.sleep(Duration.ofMillis(50));
      }
    }

    private void sql(String text) {
      client.insist(Ledger.PRODUCTION, connection -> connection.run(text));
    }
  }
}
