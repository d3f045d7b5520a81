package io.anabranch.simulation.cluster;

import static java.util.stream.Collectors.joining;

import io.anabranch.api.Endpoint;
import io.anabranch.api.Messages;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.raft.RaftGroup;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shards whose memory holds few of their rows. */
class ColdSimulationTest {
  private static final LogRetention RETENTION = new LogRetention(1 << 30, Duration.ofDays(1));

  @Test
  void ordinaryStatementsMakeNoReplicasLoopWaitForItsDisk() {
    Seeds.runInForks(2, Ordinary.class);
  }

  @Test
  void slowFetchesLoseNoWriteAcrossCommitsSwapsAndChangesOfLeader() {
    Seeds.runInForks(4, Racing.class, "swap", "handover");
  }

  @Test
  void aStatementThatWaitsForTheDiskHoldsNoOtherAndCanTimeOut() {
    Seeds.runInForks(2, Waiting.class);
  }

  private static final class Waiting implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = Cluster.cold(world, RETENTION, 64)) {
        world.run(Duration.ofMinutes(10), director -> play(world, cluster, director));
      }
    }

    private static void play(World world, Cluster cluster, SimulatedProcess director) {
      var client = new Client(world, cluster, director);
      Function<String, String> sql =
          text ->
              client.insist(
                  Ledger.PRODUCTION,
                  connection -> {
                    try {
                      return connection.run(text).toString();
                    } catch (SqlConnection.Failure e) {
                      return e.state;
                    }
                  });
      client.insist(
          Ledger.PRODUCTION,
          connection ->
              connection.run("CREATE TABLE t (owner int, id int, n int, PRIMARY KEY (owner, id))"));
      director.sleep(Duration.ofSeconds(15));
      world.check(
          sql.apply("INSERT INTO t VALUES (1, 1, 1), (1, 2, 3000000), (1, 3, 1)").equals("[]"),
          "rows go in");
      // The second row is too costly for a scan's first slice, which then starts again.
      String sums = sql.apply("SELECT count(*), sum(length(md5(repeat('x', n)))) FROM t");
      world.check(sums.equals("[[3, 96]]"), "each row counts once", sums);

      cluster.shardNodes().forEach(node -> node.process().slowReads(Duration.ofMinutes(2)));
      String cold = sql.apply("SET statement_timeout = 200; INSERT INTO t VALUES (1, 4, 0)");
      world.check(cold.equals("57014"), "a statement that waits times out", cold);
      long start = world.nanos();
      String warm = sql.apply("UPDATE t SET n = 2 WHERE owner = 1 AND id = 1 RETURNING n");
      world.check(
          warm.equals("[[2]]") && world.nanos() - start < Duration.ofMillis(300).toNanos(),
          "others go on");

      director.sleep(Duration.ofMinutes(2));
      String again = sql.apply("INSERT INTO t VALUES (1, 4, 5) RETURNING n");
      world.check(again.equals("[[5]]"), "it has left no row and no lock", again);
    }
  }

  private static final class Ordinary implements Consumer<World> {
    private static final String BRANCH = "cold";

    /** Each is given a number that no earlier run has used, so that its keys are not in memory. */
    private static final List<String> STATEMENTS =
        List.of(
            "INSERT INTO parents VALUES (1, #, 'p#')",
            "INSERT INTO children VALUES (1, #1, #), (1, #2, #), (1, #3, #)",
            "INSERT INTO parents VALUES (1, #7, 'p#') ON CONFLICT DO NOTHING",
            "INSERT INTO parents VALUES (2, #, 'a#'), (3, #, 'b#'), (4, #, 'c#')",
            "SELECT * FROM parents WHERE owner = 1 AND id = #4",
            "SELECT * FROM children WHERE owner = 1 AND parent = #",
            "SELECT * FROM parents WHERE owner = 1 AND id = #5 FOR UPDATE",
            "UPDATE parents SET name = 'q#' WHERE owner = 1 AND id = #",
            "UPDATE parents SET id = #6, name = 'r#' WHERE owner = 2 AND id = #",
            "DELETE FROM parents WHERE owner = 1 AND id = #");

    @Override
    public void accept(World world) {
      try (var cluster = Cluster.cold(world, RETENTION, 64)) {
        world.run(Duration.ofMinutes(10), director -> play(world, cluster, director));
      }
    }

    private static void play(World world, Cluster cluster, SimulatedProcess director) {
      var client = new Client(world, cluster, director);
      client.insist(
          Ledger.PRODUCTION,
          sql ->
              sql.run(
                  """
                  CREATE TABLE parents (owner int, id int, name text, PRIMARY KEY (owner, id), UNIQUE (owner, name));
                  CREATE TABLE children (owner int, id int, parent int, PRIMARY KEY (owner, id),
                    FOREIGN KEY (owner, parent) REFERENCES parents ON DELETE CASCADE);
                  CREATE INDEX ON children (owner, parent)
                  """));
      client.finish(client.call(Endpoint.CREATE, BRANCH, new Messages.CreateBranch(false, null)));
      director.sleep(Duration.ofSeconds(10));
      int number = 100;
      for (String database : List.of(Ledger.PRODUCTION, BRANCH, Ledger.PRODUCTION, BRANCH)) {
        number++;
        for (String pattern : STATEMENTS) {
          String statement = pattern.replace("#", Integer.toString(number));
          long before = waits(cluster);
          client.insist(database, sql -> sql.run(statement));
          director.sleep(Duration.ofMillis(300));
          world.check(waits(cluster) == before, "no loop waits", database, statement);
        }
      }
    }

    private static long waits(Cluster cluster) {
      return cluster.shardNodes().stream()
          .flatMap(node ->
              IntStream.range(0, cluster.shardCount())
                  .boxed()
                  .flatMap(shard -> node.replica(shard).stream()))
          .mapToLong(replica -> replica.host().store().reads().waits())
          .sum();
    }
  }

  private static final class Racing implements Consumer<World> {
    @Override
    public void accept(World world) {
      try (var cluster = Cluster.cold(world, RETENTION, world.pick(List.of(1, 2, 4)))) {
        world.run(Duration.ofMinutes(10), director -> new Race(world, cluster, director).run());
      }
    }
  }

  /** Clients count in a few busy rows and many others, and each must see every earlier count. */
  private static final class Race {
    private static final int ROWS = 200;
    private static final int BUSY_ROWS = 12;
    private static final int CLIENTS = 12;

    private final World world;
    private final Cluster cluster;
    private final SimulatedProcess director;
    private final Client client;
    private final int[] sent = new int[ROWS];
    private final int[] acknowledged = new int[ROWS];
    private int running = CLIENTS;
    private boolean stopped;

    Race(World world, Cluster cluster, SimulatedProcess director) {
      this.world = world;
      this.cluster = cluster;
      this.director = director;
      client = new Client(world, cluster, director);
    }

    void run() {
      sql("CREATE TABLE counts (id int PRIMARY KEY, n int, UNIQUE (id, n))");
      sql(
          IntStream.range(0, ROWS)
              .mapToObj("(%d, 0)"::formatted)
              .collect(joining(", ", "INSERT INTO counts VALUES ", "")));
      cluster.shardNodes().forEach(node -> node.process().slowReads(Duration.ofMillis(60)));
      for (int i = 0; i < CLIENTS; i++) {
        director.launch("client", this::count);
      }
      for (String type : List.of("numeric", "bigint")) {
        director.sleep(world.between(Duration.ofMillis(100), Duration.ofSeconds(1)));
        world.pick(cluster.shardNodes()).groups().forEach(RaftGroup::handOver);
        world.count("handover");
        client.merge("to-" + type, "ALTER TABLE counts ALTER n TYPE " + type);
        world.count("swap");
      }
      stopped = true;
      while (running > 0) {
        director.sleep(Duration.ofMillis(100));
      }
      for (List<String> row : sql("SELECT id, n FROM counts")) {
        int id = Integer.parseInt(row.getFirst());
        requireCounted(id, acknowledged[id], List.of(row.subList(1, 2)));
      }
    }

    private void count() {
      while (!stopped) {
        int id = world.random().nextInt(world.chance(0.8) ? BUSY_ROWS : ROWS);
        int writes = world.chance(0.7) ? 1 : 0;
        int least = acknowledged[id] + writes;
        sent[id] += writes;
        String statement =
            writes == 0
                ? "SELECT n FROM counts WHERE id = " + id
                : "UPDATE counts SET n = n + 1 WHERE id = " + id + " RETURNING n";
        client
            .attempt(Ledger.PRODUCTION, sql -> sql.run(statement))
            .ifPresent(rows -> {
              acknowledged[id] += writes;
              requireCounted(id, least, rows);
            });
      }
      running--;
    }

    private void requireCounted(int id, int least, List<List<String>> rows) {
      world.check(rows.size() == 1, "a row is found", id);
      int n = Integer.parseInt(rows.getFirst().getFirst());
      world.check(n >= least && n <= sent[id], "every write counts once", id, n, least, sent[id]);
    }

    private List<List<String>> sql(String text) {
      return client.insist(Ledger.PRODUCTION, connection -> connection.run(text));
    }
  }
}
