package io.anabranch.simulation.cluster;

import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * A branch answers, takes writes and is altered on one complete replica a shard. Then that replica
 * is lost, often with production's checkpoint, and machines crash at the steps of the recovery.
 */
class LostSeedSimulationTest {
  private static final int SEEDS = 16;
  private static final Set<String> STEPS =
      Set.of(
          "seed.begun",
          "seed.second-lender",
          "seed.copied",
          "seed.staged",
          "seed.adopted",
          "seed.filled",
          "seed.given-up",
          "seed.securing");

  @Test
  void ownWritesAndPositionsOutliveTheOnlyCopy() {
    Seeds.runInForks(SEEDS, Scenario.class, "silenced", "seed.given-up", "seed.filled", "merge");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(
            Duration.ofMinutes(3),
            director -> {
              var client = new Client(world, cluster, director);
              var ledger = new Ledger(world);
              var application = new Application(world, client, ledger, director, Exposure.ALL);
              var developer = new Developer(world, client, ledger, application, director);
              var mishap = new Mishap(world, cluster);
              developer.createTables();
              application.start();
              developer.workThrough(mishap::strike);
              application.stop();
              developer.audit();
            });
      }
    }
  }

  /** Keeps replicas from filling in until it has struck. */
  private static final class Mishap {
    /** A change of the primary key waits for the others, so they cannot be held for ever. */
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(4);

    private static final Duration SILENCE = Duration.ofSeconds(5);

    private final World world;
    private final Cluster cluster;
    private final List<Machine> seeded = new ArrayList<>();
    private final CompletableFuture<Void> released = new CompletableFuture<>();
    private Machine lender;
    private int crashesLeft;

    Mishap(World world, Cluster cluster) {
      this.world = world;
      this.cluster = cluster;
      cluster.machines().forEach(machine -> machine.onFailpoint(this::atStep));
    }

    private void atStep(Machine machine, String step) {
      if (step.equals("seed.filling")) {
        world.after(LONGEST_HOLD, () -> released.complete(null));
        while (!released.isDone()) {
          machine.process().sleep(Duration.ofMillis(50));
        }
      } else if (step.equals("seed.checkpointed") && world.chance(0.3)) {
        // The lender's answer still gets through, and then it falls silent.
        lender = machine;
      } else if (STEPS.contains(step)) {
        world.count(step);
        if (step.equals("seed.begun") && lender != null) {
          NodeId silent = lender.id;
          lender = null;
          cluster.network.cut((from, to) -> from.equals(silent) && to.equals(machine.id), SILENCE);
          world.count("silenced");
        }
        if (step.equals("seed.staged")) {
          seeded.add(machine);
        }
        if (crashesLeft > 0 && world.chance(0.2)) {
          crashesLeft--;
          machine.process().crash();
        }
      }
    }

    void strike() {
      if (world.chance(0.7)) {
        // A production replica forgets its checkpoints when it restarts.
        cluster.machines().stream()
            .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
            .forEach(machine -> machine.process().crash());
      }
      if (world.chance(0.8)) {
        seeded.getFirst().loseDisk();
      } else {
        seeded.getFirst().process().crash();
      }
      crashesLeft = world.random().nextInt(3);
      released.complete(null);
    }
  }
}
