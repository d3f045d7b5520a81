package io.anabranch.simulation.cluster;

import io.anabranch.branching.production.LogRetention;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * The whole system takes a branch through a schema change and a merge while clients write and
 * machines fail. That exercises the schema switch, the cross-shard commit, the cut and the feed.
 */
class ClusterSimulationTest {
  private static final int SEEDS_PER_CORE = 16;
  private static final Duration FAULTS_LAST = Duration.ofSeconds(20);
  private static final List<Exposure> EXPOSURES =
      List.of(
          Exposure.NONE,
          Exposure.NONE,
          Exposure.HANDOVERS,
          Exposure.ALL,
          Exposure.ALL,
          Exposure.ALL,
          Exposure.ALL);

  @Test
  void keepsEveryPromiseUnderFaults() {
    Seeds.runInForks(
        SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors(),
        Scenario.class,
        "merge",
        "cross-shard commit",
        "large commit",
        "read of several shards",
        "read under a lock",
        "subqueries",
        "moving row",
        "repeatable read",
        "paused branch",
        "merge after an aborted swap",
        "cancelled merge",
        "paused merge",
        "merge held past another",
        "mixed layouts",
        "slow build",
        "swap without a replica",
        "handover of production",
        "fault at switch",
        "fault at commit",
        "fault at cut",
        "fault at feed",
        "fault at seed");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      play(world);
    }
  }

  private static void play(World world) {
    // A small change log makes a mirror fall off its end and be seeded again.
    var retention = new LogRetention(world.chance(0.25) ? 8 << 10 : 1 << 30, Duration.ofDays(1));
    try (var cluster = Cluster.sometimesBuildingAhead(world, retention)) {
      world.run(
          Duration.ofMinutes(3),
          director -> {
            Exposure exposure = world.pick(EXPOSURES);
            var client = new Client(world, cluster, director);
            var ledger = new Ledger(world);
            var application = new Application(world, client, ledger, director, exposure);
            var developer = new Developer(world, client, ledger, application, director);
            var faults = new Faults(world, cluster, exposure);
            developer.createTables();
            var predecessor = new Predecessor(world, client, director);
            boolean mixed = world.chance(0.4);
            if (mixed) {
              predecessor.work();
            }
            application.start();
            director.launch("faults", () -> faults.run(director, FAULTS_LAST));
            var colleague = new Colleague(world, client, director);
            if (world.chance(0.4)) {
              colleague.start();
            }
            developer.work();
            colleague.stop();
            faults.stop();
            application.stop();
            developer.audit();
            if (mixed) {
              predecessor.audit();
            }
          });
    }
  }
}
