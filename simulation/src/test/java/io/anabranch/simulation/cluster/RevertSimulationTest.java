package io.anabranch.simulation.cluster;

import io.anabranch.branching.production.LogRetention;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A merge that drops and rewrites values is reverted, while clients write and machines fail. */
class RevertSimulationTest {
  private static final int SEEDS_PER_CORE = 2;
  private static final Duration FAULTS_LAST = Duration.ofSeconds(20);

  @Test
  void bringsEveryValueBackUnderFaults() {
    Seeds.runInForks(
        SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors(),
        Scenario.class,
        "revert",
        "moved parcel");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      // A small change log makes a mirror fall off its end, so that a seed must carry what is kept.
      var retention = new LogRetention(world.chance(0.3) ? 8 << 10 : 1 << 30, Duration.ofDays(1));
      try (var cluster = Cluster.sometimesBuildingAhead(world, retention)) {
        world.run(
            Duration.ofMinutes(3),
            director -> {
              Exposure exposure =
                  world.pick(List.of(Exposure.NONE, Exposure.ALL, Exposure.ALL, Exposure.ALL));
              var client = new Client(world, cluster, director);
              var parcels = new Parcels(world, client, director, exposure);
              var reverter = new Reverter(world, client, director, parcels);
              var faults = new Faults(world, cluster, exposure);
              parcels.create();
              reverter.prepare();
              parcels.start();
              director.launch("faults", () -> faults.run(director, FAULTS_LAST));
              reverter.mergeAndRevert();
              faults.stop();
              parcels.stop();
              reverter.audit();
            });
      }
    }
  }
}
