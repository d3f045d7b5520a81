package io.anabranch.simulation.cluster;

import static java.util.stream.Collectors.joining;

import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.ReadSharing;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Followers serve all the reads that they can, under faults and swaps. Each count is kept in four
 * rows: two for each of two owners, who are often on different shards. A transaction raises all.
 */
class FollowerReadsSimulationTest {
  private static final LogRetention RETENTION = new LogRetention(1 << 30, Duration.ofDays(1));
  private static final int COUNTS = 5;
  private static final int WRITERS = 3;
  private static final int READERS = 6;

  @Test
  void noReadIsStaleOrTornAndNoWriteMissesWhatWasRead() {
    Seeds.runInForks(12, Scenario.class, "swap", "read on a follower");
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = Cluster.sometimesBuildingAhead(world, RETENTION)) {
        cluster.machines().forEach(machine -> machine.readSharing = ReadSharing.ALWAYS);
        world.run(Duration.ofMinutes(10), director -> new Race(world, cluster, director).run());
      }
    }
  }

  private static final class Race {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final int[] sent = new int[COUNTS];

    /** The highest value that any client has been told of. */
    private final int[] known = new int[COUNTS];

    private int running;
    private boolean stopped;

    Race(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
    }

    void run() {
      sql("CREATE TABLE counts (owner int, id int, n int, PRIMARY KEY (owner, id))");
      sql("CREATE INDEX ON counts (owner, n)");
      sql(
          IntStream.range(0, 4 * COUNTS)
              .mapToObj(i -> "(%d, %d, 0)".formatted(i / 2, i % 2))
              .collect(joining(", ", "INSERT INTO counts VALUES ", "")));
      List<Machine> production =
          cluster.machines().stream()
              .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
              .toList();
      production.forEach(machine -> machine.onFailpoint((_, step) -> countRead(step)));
      IntStream.range(0, WRITERS).forEach(_ -> repeat(this::write));
      IntStream.range(0, READERS).forEach(_ -> repeat(this::read));
      director.sleep(Duration.ofMillis(500));

      var faults =
          new Faults(world, cluster, world.chance(0.75) ? Exposure.ALL : Exposure.HANDOVERS);
      director.launch("faults", () -> faults.run(director, Duration.ofSeconds(12)));
      for (String type : List.of("bigint", "numeric")) {
        for (int i = 0; i < 4; i++) {
          upset(world.pick(production));
          director.sleep(world.between(Duration.ofMillis(300), Duration.ofMillis(1500)));
        }
        client.merge("to-" + type, "ALTER TABLE counts ALTER n TYPE " + type);
        world.count("swap");
      }
      faults.stop();
      stopped = true;
      while (running > 0) {
        director.sleep(Duration.ofMillis(100));
      }
    }

    private void countRead(String step) {
      if (step.equals("read.follower")) {
        world.count("read on a follower");
      }
    }

    /** A node that gateways still reach loses its peers, or its loop falls behind its log. */
    private void upset(Machine victim) {
      Duration length = world.between(Duration.ofMillis(200), Duration.ofMillis(1200));
      if (world.chance(0.5)) {
        List<?> peers = cluster.shardNodes().stream().map(node -> node.id).toList();
        cluster.network.cut(
            (from, to) ->
                peers.containsAll(List.of(from, to))
                    && (from.equals(victim.id) || to.equals(victim.id)),
            length);
      } else {
        SimulatedProcess slowed = victim.process();
        slowed.stallWithChance(0.05);
        world.after(length, () -> slowed.stallWithChance(0));
      }
    }

    private void repeat(Consumer<SqlConnection> work) {
      running++;
      director.launch(
          "client",
          () -> {
            while (!stopped) {
              var _ =
                  client.attempt(
                      Ledger.PRODUCTION,
                      connection -> {
                        work.accept(connection);
                        return true;
                      });
              director.sleep(world.between(Duration.ZERO, Duration.ofMillis(30)));
            }
            running--;
          });
    }

    private void write(SqlConnection connection) {
      int count = world.random().nextInt(COUNTS);
      int least = known[count] + 1;
      sent[count]++;
      String raise = "UPDATE counts SET n = n + 1 WHERE owner = %d RETURNING n";
      connection.run("BEGIN");
      List<List<String>> rows = connection.run(raise.formatted(2 * count));
      connection.run(raise.formatted(2 * count + 1));
      connection.run("COMMIT");
      saw(count, least, 2, rows);
    }

    /** Later reads begin the moment that one ends, and so race the commit that it has shown. */
    private void read(SqlConnection connection) {
      int count = world.random().nextInt(COUNTS);
      for (int i = 0; i < 3; i++) {
        int owner = 2 * count + world.random().nextInt(2);
        int least = known[count];
        int kind = world.random().nextInt(9);
        String query =
            switch (kind) {
              case 0, 1 -> "SELECT n FROM counts WHERE owner = %d AND id = 0";
              case 2, 3 -> "SELECT n FROM counts WHERE owner = %d";
              case 4, 5 -> "SELECT n FROM counts WHERE owner = %d AND n >= %d";
              case 6, 7 ->
                  "SELECT b.n FROM counts a JOIN counts b ON b.owner = a.owner AND b.n = a.n"
                      + " WHERE a.owner = %d AND a.id = 0";
              default -> "UPDATE counts SET n = n WHERE owner = %d AND n >= %d RETURNING n";
            };
        saw(count, least, kind < 2 ? 1 : 2, connection.run(query.formatted(owner, least)));
      }
    }

    private void saw(int count, int least, int expectedRows, List<List<String>> rows) {
      world.check(rows.size() == expectedRows, "every row is found", count, least, rows);
      world.check(rows.stream().distinct().count() == 1, "no read is torn", count, rows);
      int n = Integer.parseInt(rows.getFirst().getFirst());
      world.check(n >= least && n <= sent[count], "no read is stale", count, n, least, sent[count]);
      known[count] = Math.max(known[count], n);
    }

    private void sql(String text) {
      client.insist(Ledger.PRODUCTION, connection -> connection.run(text));
    }
  }
}
