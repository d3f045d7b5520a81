package io.anabranch.simulation.cluster;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeKind;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A branch's search for the rows that stop its DDL takes longer than any request may. */
class SlowSearchSimulationTest {
  private static final int SEEDS = 2;
  private static final String BRANCH = "work";
  private static final Duration SEARCH = Duration.ofSeconds(12);

  @Test
  void theDdlEndsBesideWritesAndMissesNoneOfThem() {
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
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private int searches;

    Play(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
    }

    void run() {
      sql("production", "CREATE TABLE t (a int, id int, u int, v int, PRIMARY KEY (a, id))");
      client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
      sql(BRANCH, "INSERT INTO t VALUES (1, 0, 0, 0)");
      cluster.machines().stream()
          .filter(machine -> machine.kind == NodeKind.BRANCH_SHARD)
          .forEach(machine -> machine.onFailpoint(this::atStep));
      director.launch("writer", this::write);

      sql(BRANCH, "CREATE UNIQUE INDEX ON t (a, u)");
      world.check(searches <= 3 * cluster.shardCount(), "searches do not pile up", searches);

      // This comes after the snapshot of the second search, on which the swap would rely.
      director.launch(
          "duplicate",
          () -> {
            director.sleep(SEARCH.multipliedBy(3).dividedBy(2));
            sql(BRANCH, "UPDATE t SET v = 0 WHERE a = 1 AND id = 1");
          });
      String state = null;
      try {
        sql(BRANCH, "CREATE UNIQUE INDEX ON t (a, v)");
      } catch (SqlConnection.Failure refusal) {
        state = refusal.state;
      }
      world.check("23505".equals(state), "the duplicate stops the DDL", state);
    }

    private void atStep(Machine machine, String step) {
      if (step.equals("switch.searching")) {
        searches++;
        machine.process().delayNextOffload(SEARCH);
      }
    }

    private void write() {
      for (int id = 1; ; id++) {
        sql(BRANCH, "INSERT INTO t VALUES (1, %d, %<d, %<d) ON CONFLICT DO NOTHING".formatted(id));
        director.sleep(Duration.ofSeconds(1));
      }
    }

    private void sql(String database, String text) {
      client.insist(database, connection -> connection.run(text));
    }
  }
}
