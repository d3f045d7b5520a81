package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** The only replica that has a seed falls silent, and production's checkpoint is gone. */
class SilentSeedSimulationTest {
  private static final int SEEDS = 1;
  private static final String BRANCH = "work";

  @Test
  void theOthersSeedAgainIfNoMajorityEverHadIt() {
    Seeds.runInForks(SEEDS, Unsecured.class);
  }

  @Test
  void theOthersWaitIfItMayHoldAPause() {
    Seeds.runInForks(SEEDS, Secured.class);
  }

  private static final class Unsecured implements Consumer<World> {
    @Override
    public void accept(World world) {
      Play.in(world, Play::unsecured);
    }
  }

  private static final class Secured implements Consumer<World> {
    @Override
    public void accept(World world) {
      Play.in(world, Play::secured);
    }
  }

  private static final class Play {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final List<Machine> nodes;
    private final Set<Machine> keptFromCopying = new HashSet<>();
    private Machine holder;
    private boolean givenUp;

    private Play(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
      nodes = machines(NodeKind.BRANCH_SHARD);
      nodes.forEach(node -> node.onFailpoint(this::atStep));
    }

    static void in(World world, Consumer<Play> script) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(
            Duration.ofMinutes(3), director -> script.accept(new Play(world, cluster, director)));
      }
    }

    void unsecured() {
      keptFromCopying.addAll(nodes);
      branch();
      silenceHolder(Duration.ofHours(1));
      expectOwnWrites();
      world.check(givenUp, "the seed is given up");
    }

    /** The second replica that had the seed has lost its disk, and got only its log back. */
    void secured() {
      keptFromCopying.addAll(nodes);
      branch();
      Machine second = nodes.stream().filter(node -> node != holder).findFirst().orElseThrow();
      keptFromCopying.removeAll(List.of(holder, second));
      client.finish(client.call(Endpoint.PAUSE, BRANCH));
      sql("production", "INSERT INTO t VALUES (4)");
      keptFromCopying.add(second);
      second.loseDisk();
      director.sleep(Duration.ofSeconds(10));
      Duration silence = Duration.ofSeconds(80);
      silenceHolder(silence);
      director.sleep(silence);
      world.check(!givenUp, "the seed is not given up");
      expectOwnWrites();
    }

    private void branch() {
      sql("production", "CREATE TABLE t (id int PRIMARY KEY)");
      sql("production", "INSERT INTO t VALUES (1), (2)");
      client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
      sql(BRANCH, "DELETE FROM t WHERE id = 1");
      sql(BRANCH, "INSERT INTO t VALUES (3) ON CONFLICT DO NOTHING");
    }

    private void silenceHolder(Duration length) {
      cluster.network.cut((from, to) -> from.equals(holder.id) != to.equals(holder.id), length);
      // A production replica forgets its checkpoints when it restarts.
      machines(NodeKind.PRODUCTION_SHARD).forEach(machine -> machine.process().crash());
      keptFromCopying.clear();
    }

    private void expectOwnWrites() {
      var rows = client.insist(BRANCH, sql -> sql.run("SELECT id FROM t ORDER BY id"));
      world.check(rows.toString().equals("[[2], [3]]"), "the branch has its rows", rows);
    }

    private void atStep(Machine machine, String step) {
      givenUp |= step.equals("seed.given-up");
      if (step.equals("seed.staged") && holder == null) {
        holder = machine;
      }
      while (step.equals("seed.filling") && keptFromCopying.contains(machine)) {
        machine.process().sleep(Duration.ofMillis(50));
      }
    }

    private List<Machine> machines(NodeKind kind) {
      return cluster.machines().stream().filter(machine -> machine.kind == kind).toList();
    }

    private void sql(String database, String text) {
      client.insist(database, sql -> sql.run(text));
    }
  }
}
