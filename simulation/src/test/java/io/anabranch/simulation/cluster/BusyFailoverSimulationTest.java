package io.anabranch.simulation.cluster;

import io.anabranch.branching.production.LogRetention;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.Router;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A leader falls silent under a steady load, and its successor meets all that was held. */
class BusyFailoverSimulationTest {
  private static final int WRITES = 1000;
  private static final int BEFORE_THE_FAULT = 100;
  private static final Duration BETWEEN_WRITES = Duration.ofMillis(1);
  private static final Duration TASK = Duration.ofNanos(400_000);

  /** Far less than the successor needs for all the held writes. */
  private static final Duration BEYOND_THE_OUTAGE = Duration.ofMillis(60);

  @Test
  void theOldestWritesDoNotWaitForTheWholeBacklog() {
    Seeds.runInForks(2, Scenario.class);
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = new Cluster(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(Duration.ofMinutes(2), director -> new Play(world, cluster, director).run());
      }
    }
  }

  private static final class Play {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final List<Duration> waits = new ArrayList<>();
    private Duration outage = Duration.ZERO;

    Play(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
    }

    void run() {
      sql("CREATE TABLE bills (account bigint, id int, PRIMARY KEY (account, id))");
      director.sleep(Duration.ofSeconds(15));
      String account =
          value(
              "SELECT min(g) FROM generate_series(1, 99) g WHERE anabranch_shard_of(g::bigint) = 0");
      cluster.shardNodes().forEach(machine -> machine.process().costShardTasks(TASK));
      for (int id = 0; id < WRITES; id++) {
        if (id == BEFORE_THE_FAULT) {
          director.launch("fault", this::silenceLeader);
        }
        String insert = "INSERT INTO bills VALUES (%s, %d)".formatted(account, id);
        director.launch("writer", () -> waits.add(time(() -> sql(insert))));
        director.sleep(BETWEEN_WRITES);
      }
      while (waits.size() < WRITES) {
        director.sleep(Duration.ofMillis(100));
      }

      Duration beyond = Collections.max(waits).minus(outage);
      world.check(
          beyond.compareTo(BEYOND_THE_OUTAGE) < 0,
          "no write waits much longer than the outage",
          beyond);
      world.check(
          value("SELECT count(*) FROM bills").equals(String.valueOf(WRITES)),
          "every write is kept");
    }

    private void silenceLeader() {
      Router router = cluster.gatewayFor(Ledger.PRODUCTION).orElseThrow().router();
      NodeId leader = router.leader(0);
      cluster.shardNodes().stream()
          .filter(machine -> machine.id.equals(leader))
          .forEach(machine -> machine.process().pause(Duration.ofSeconds(10)));
      outage =
          time(() -> {
            while (router.leader(0).equals(leader)) {
              director.sleep(BETWEEN_WRITES);
            }
          });
    }

    private Duration time(Runnable work) {
      long start = world.nanos();
      work.run();
      return Duration.ofNanos(world.nanos() - start);
    }

    private String value(String query) {
      return sql(query).getFirst().getFirst();
    }

    private List<List<String>> sql(String statement) {
      return client.insist(Ledger.PRODUCTION, on -> on.run(statement));
    }
  }
}
