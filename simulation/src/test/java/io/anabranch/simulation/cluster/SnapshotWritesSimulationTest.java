package io.anabranch.simulation.cluster;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Clients at REPEATABLE READ read counters and write back the next number, with no lock between,
 * while a merge copies the table and machines fail.
 */
class SnapshotWritesSimulationTest {
  private static final Duration FAULTS_LAST = Duration.ofSeconds(10);

  @Test
  void noUpdateIsLost() {
    Seeds.runInForks(
        Runtime.getRuntime().availableProcessors(), Scenario.class, "counted", "lost a race");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster =
          Cluster.sometimesBuildingAhead(world, new LogRetention(1 << 30, Duration.ofDays(1)))) {
        world.run(
            Duration.ofMinutes(3),
            director -> {
              var client = new Client(world, cluster, director);
              var faults = new Faults(world, cluster, world.pick(List.of(Exposure.values())));
              var counters = new Counters(world, client, director);
              List<CompletableFuture<?>> users =
                  Stream.<CompletableFuture<?>>generate(counters::startUser).limit(4).toList();
              director.launch("faults", () -> faults.run(director, FAULTS_LAST));
              director.sleep(world.between(Duration.ofSeconds(1), Duration.ofSeconds(4)));
              client.merge(
                  "copy",
                  "ALTER TABLE counters ADD IF NOT EXISTS twice int GENERATED ALWAYS AS (n * 2) STORED");
              director.sleep(Duration.ofSeconds(3));
              faults.stop();
              counters.stopping = true;
              users.forEach(director::await);
            });
      }
    }
  }

  /** Each counter has two rows, which are mostly on different shards. */
  private static final class Counters {
    private static final int COUNT = 3;

    private final World world;
    private final Client client;
    private final Scheduler director;
    private final Set<List<Integer>> drawn = new HashSet<>();
    private final int[] acknowledged = new int[COUNT];
    private boolean stopping;

    Counters(World world, Client client, Scheduler director) {
      this.world = world;
      this.client = client;
      this.director = director;
      client.insist(
          Ledger.PRODUCTION,
          sql -> {
            sql.run("CREATE TABLE IF NOT EXISTS counters (id int PRIMARY KEY, n int)");
            return sql.run(
                "INSERT INTO counters SELECT generate_series(0, %d), 0 ON CONFLICT DO NOTHING"
                    .formatted(2 * COUNT - 1));
          });
    }

    CompletableFuture<?> startUser() {
      return director
          .spawn("user", () -> client.insist(Ledger.PRODUCTION, this::keepCounting))
          .whenComplete((_, failure) -> {
            if (failure != null) {
              world.fail(Futures.cause(failure));
            }
          });
    }

    private boolean keepCounting(SqlConnection sql) {
      while (!stopping) {
        try {
          count(sql, world.random().nextInt(COUNT));
        } catch (SqlConnection.Failure e) {
          if (e.getMessage().contains("concurrent update")) {
            world.count("lost a race");
          } else if (!e.state.equals("72000")) {
            throw e;
          }
          sql.run("ROLLBACK");
        }
      }
      return true;
    }

    private void count(SqlConnection sql, int counter) {
      String rows = " WHERE id IN (%d, %d)".formatted(counter, counter + COUNT);
      int least = acknowledged[counter];
      sql.run("BEGIN ISOLATION LEVEL REPEATABLE READ");
      List<List<String>> seen = sql.run("SELECT DISTINCT n FROM counters" + rows);
      int next = Integer.parseInt(seen.getFirst().getFirst()) + 1;
      world.check(
          seen.size() == 1 && next > least, "a snapshot has each earlier commit whole", seen);
      sql.scheduler().sleep(world.between(Duration.ofMillis(1), Duration.ofMillis(150)));
      sql.run(
          world.chance(0.7)
              ? "UPDATE counters SET n = " + next + rows
              : "INSERT INTO counters (id) VALUES (%d), (%d) ON CONFLICT (id) DO UPDATE SET n = %d"
                  .formatted(counter, counter + COUNT, next));
      sql.run("COMMIT");
      world.check(
          drawn.add(List.of(counter, next)), "no two commits follow from one value", counter, next);
      acknowledged[counter] = Math.max(acknowledged[counter], next);
      world.count("counted");
    }
  }
}
