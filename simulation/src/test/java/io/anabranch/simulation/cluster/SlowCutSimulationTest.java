package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One shard's log is so slow that a cut's hold outlasts one round of it, but not two. */
class SlowCutSimulationTest {
  private static final int SEEDS = 2;
  private static final int WRITERS = 16;
  private static final int PAUSES = 12;
  private static final int MOST_TRIES = 3 * PAUSES;
  private static final Duration SYNC = Duration.ofMillis(50);
  private static final String BRANCH = "b";

  /** These are a majority only of shard 0. */
  private static final Set<String> SLOW = Set.of("p0", "p1");

  @Test
  void cutsAreMadeBesideTransfersAndSplitNone() {
    Seeds.runInForks(SEEDS, Scenario.class, "cut");
  }

  @Test
  void cutsWaitForAMomentInWhichEveryShardIsQuick() {
    Seeds.runInForks(1, Spells.class, "cut");
  }

  /** How many clients write, how long each may rest, and how many tries that may take. */
  private record Load(int writers, Duration longestRest, int mostTries) {}

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(
          world,
          Duration.ofMinutes(3),
          new Load(WRITERS, Duration.ofMillis(200), MOST_TRIES),
          play -> play.slowDown(SYNC));
    }
  }

  /** The log is mostly too slow for any cut, as that of one or another of many shards would be. */
  private static final class Spells implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(
          world,
          Duration.ofMinutes(10),
          new Load(3 * WRITERS, Duration.ofMillis(900), 4 * PAUSES),
          play -> play.director.launch("spells", play::slowDownInSpells));
    }
  }

  private static void play(World world, Duration limit, Load load, Consumer<Play> slowness) {
    try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
      world.run(limit, director -> new Play(world, cluster, director, load).run(slowness));
    }
  }

  private static final class Play {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final Load load;
    private int rows;
    private int tries;

    Play(World world, Cluster cluster, SimulatedProcess director, Load load) {
      this.load = load;
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
    }

    void run(Consumer<Play> slowness) {
      sql("CREATE TABLE entries (id int PRIMARY KEY, amount int)");
      client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
      for (Machine machine : cluster.machines()) {
        machine.onFailpoint((_, step) -> count(step));
      }
      slowness.accept(this);
      for (int i = 0; i < load.writers(); i++) {
        director.launch("writer", this::transfer);
      }
      for (int i = 0; i < PAUSES; i++) {
        director.sleep(Duration.ofMillis(100));
        client.finish(client.call(Endpoint.PAUSE, BRANCH));
        world.count("cut");
        var sum =
            client.insist(BRANCH, sql -> sql.run("SELECT coalesce(sum(amount), 0) FROM entries"));
        world.check(sum.equals(List.of(List.of("0"))), "a cut splits no transfer", sum);
        client.finish(client.call(Endpoint.RESUME, BRANCH));
      }
    }

    void slowDown(Duration sync) {
      cluster.machines().stream()
          .filter(machine -> SLOW.contains(machine.id.name()))
          .forEach(machine -> machine.process().slowDisk(sync));
    }

    void slowDownInSpells() {
      while (true) {
        slowDown(SYNC.multipliedBy(5));
        director.sleep(world.between(Duration.ofSeconds(3), Duration.ofSeconds(8)));
        slowDown(Duration.ZERO);
        director.sleep(Duration.ofMillis(450));
      }
    }

    private void count(String step) {
      if (step.equals("catalog.cut.marked")) {
        world.count("try");
        world.check(++tries <= load.mostTries(), "few cuts are void", tries);
      }
    }

    private void transfer() {
      while (true) {
        rows += 2;
        sql("INSERT INTO entries VALUES (%1$d, %1$d), (%1$d + 1, -%1$d)".formatted(rows));
        director.sleep(world.between(Duration.ofMillis(20), load.longestRest()));
      }
    }

    private void sql(String text) {
      client.insist(Ledger.PRODUCTION, connection -> connection.run(text));
    }
  }
}
