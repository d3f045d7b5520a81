package io.anabranch.simulation.cluster;

import static java.util.stream.Collectors.joining;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.net.NodeKind;
import io.anabranch.protocol.sql.StatementRequests.FollowerAnswer;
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
 * Followers serve all the reads that they can, under faults, swaps, a revert and moves, often from
 * slow disks. A count is kept in two rows for each of its owners. An even one has two owners, often
 * on different shards, and a transaction raises all. An odd one has one, and a lone write does. The
 * plain race has only faults and swaps, and two owners for every count.
 */
class FollowerReadsSimulationTest {
  private static final LogRetention RETENTION = new LogRetention(1 << 30, Duration.ofDays(1));
  private static final int WRITERS = 3;
  private static final int READERS = 6;

  @Test
  void noReadIsStaleOrTornAndNoWriteMissesWhatWasRead() {
    Seeds.runInForks(
        12,
        Scenario.class,
        "move",
        "follower's read before a swap",
        "follower's read after a swap",
        "follower's read after a revert");
  }

  @Test
  void norWhenEveryWriteIsATransactionOfTwoOwners() {
    Seeds.runInForks(12, Plain.class, "swap", "read on a follower");
  }

  private static final class Plain implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = Cluster.sometimesBuildingAhead(world, RETENTION)) {
        race(world, cluster, true);
      }
    }
  }

  private static final class Scenario implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster =
          world.seed() % 3 == 0
              ? Cluster.sometimesBuildingAhead(world, RETENTION)
              : Cluster.movingCold(world, RETENTION, world.pick(List.of(0, 3, 16)))) {
        race(world, cluster, false);
      }
    }
  }

  private static void race(World world, Cluster cluster, boolean plain) {
    cluster.machines().forEach(machine -> machine.readSharing = ReadSharing.ALWAYS);
    world.run(Duration.ofMinutes(10), director -> new Race(world, cluster, director, plain).run());
  }

  private static final class Race {
    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final boolean plain;
    private final int counts;
    private final int[] sent;

    /** The highest value that any client has been told of. */
    private final int[] known;

    private String stage = "before a swap";
    private int running;
    private boolean stopped;

    Race(World world, Cluster cluster, SimulatedProcess director, boolean plain) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      this.plain = plain;
      client = new Client(world, cluster, director);
      counts = plain ? 5 : 6;
      sent = new int[counts];
      known = new int[counts];
    }

    void run() {
      sql("CREATE TABLE counts (owner int, id int, n int, PRIMARY KEY (owner, id))");
      sql("CREATE INDEX ON counts (owner, n)");
      sql(
          IntStream.range(0, 4 * counts)
              .mapToObj(i -> "(%d, %d, 0)".formatted(i / 2, i % 2))
              .collect(joining(", ", "INSERT INTO counts VALUES ", "")));
      List<Machine> production =
          cluster.machines().stream()
              .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
              .toList();
      production.forEach(machine -> machine.onFailpoint((_, step) -> countStep(step)));
      cluster.network.listen((_, _, _, answer) -> countRead(answer));
      IntStream.range(0, WRITERS).forEach(_ -> repeat(this::write));
      IntStream.range(0, READERS).forEach(_ -> repeat(this::read));
      director.sleep(Duration.ofMillis(500));

      var faults =
          new Faults(world, cluster, world.chance(0.75) ? Exposure.ALL : Exposure.HANDOVERS);
      director.launch("faults", () -> faults.run(director, Duration.ofSeconds(12)));
      if (plain) {
        swapTwice(production);
      } else {
        var moved = director.spawn("operator", () -> world.seed() % 3 != 0 && drain(production));
        swapTwice(production);
        upsetSeveral(production);
        client.finish(client.call(Endpoint.MERGE_REVERT, "to-numeric", Messages.Revert.PLAIN));
        stage = "after a revert";
        upsetSeveral(production);
        director.await(moved);
      }
      faults.stop();
      stopped = true;
      while (running > 0) {
        director.sleep(Duration.ofMillis(100));
      }
    }

    private void swapTwice(List<Machine> production) {
      for (String type : List.of("bigint", "numeric")) {
        upsetSeveral(production);
        client.merge("to-" + type, "ALTER TABLE counts ALTER n TYPE " + type);
        world.count("swap");
        stage = "after a swap";
      }
    }

    private void countStep(String step) {
      if (step.equals("read.follower")) {
        world.count("read on a follower");
      }
    }

    private void countRead(Object answer) {
      if (answer instanceof FollowerAnswer read && read.whole() != null) {
        world.count("follower's read " + stage);
      }
    }

    private boolean drain(List<Machine> production) {
      for (List<Machine> without : List.of(List.of(world.pick(production)), List.<Machine>of())) {
        director.sleep(world.between(Duration.ofMillis(500), Duration.ofSeconds(8)));
        MoveSimulationTest.apply(
            world, client, director, MoveSimulationTest.file(cluster, 3, without));
      }
      return true;
    }

    private void upsetSeveral(List<Machine> production) {
      for (int i = 0; i < 4; i++) {
        upset(world.pick(production));
        director.sleep(world.between(Duration.ofMillis(300), Duration.ofMillis(1500)));
      }
    }

    /**
     * A node that gateways still reach loses its peers, or its loop or its disk falls behind its
     * log. Its reads then end in any order.
     */
    private void upset(Machine victim) {
      Duration length = world.between(Duration.ofMillis(200), Duration.ofMillis(1200));
      if (!plain) {
        victim.process().slowReads(Duration.ofMillis(world.pick(List.of(1, 10, 80))));
      }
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
      int count = world.random().nextInt(counts);
      int least = known[count] + 1;
      sent[count]++;
      String raise = "UPDATE counts SET n = n + 1 WHERE owner = %d RETURNING n";
      if (owners(count) == 1) {
        saw(count, least, 2, connection.run(raise.formatted(2 * count)));
        return;
      }
      connection.run("BEGIN");
      List<List<String>> rows = connection.run(raise.formatted(2 * count));
      connection.run(raise.formatted(2 * count + 1));
      connection.run("COMMIT");
      saw(count, least, 2, rows);
    }

    private int owners(int count) {
      return plain ? 2 : 2 - count % 2;
    }

    /** Later reads begin the moment that one ends, and so race the commit that it has shown. */
    private void read(SqlConnection connection) {
      int count = world.random().nextInt(counts);
      for (int i = 0; i < 3; i++) {
        int owner = 2 * count + world.random().nextInt(owners(count));
        int least = known[count];
        int kind = world.random().nextInt(plain ? 9 : 11);
        // The plain race has no list of owners.
        kind += plain && kind == 8 ? 1 : 0;
        String query =
            switch (kind) {
              case 0, 1 -> "SELECT n FROM counts WHERE owner = %d AND id = 0";
              case 2, 3 -> "SELECT n FROM counts WHERE owner = %d";
              case 4, 5 -> "SELECT n FROM counts WHERE owner = %d AND n >= %d";
              case 6, 7 ->
                  "SELECT b.n FROM counts a JOIN counts b ON b.owner = a.owner AND b.n = a.n"
                      + " WHERE a.owner = %d AND a.id = 0";
              case 8 ->
                  "SELECT n FROM counts WHERE id = 0 AND owner IN (%d, %d)"
                      .formatted(2 * count, 2 * count + owners(count) - 1);
              default -> "UPDATE counts SET n = n WHERE owner = %d AND n >= %d RETURNING n";
            };
        int rows = kind < 2 ? 1 : kind == 8 ? owners(count) : 2;
        saw(count, least, rows, connection.run(query.formatted(owner, least)));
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
