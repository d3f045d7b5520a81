package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.base.DurableFiles;
import io.anabranch.base.Folders;
import io.anabranch.testkit.cluster.Failpoint;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Production replicas have bad blocks that nothing has read, or cannot write their files. */
class DamagedFilesTest {
  private static final String DAMAGE = "a run of wrong bytes";
  private static final String TABLE = "CREATE TABLE t (id int PRIMARY KEY, n int)";
  private static final String ROWS = "INSERT INTO t SELECT i, i FROM generate_series(1, 100000) i";
  private static final String SUM = "SELECT count(*), sum(n) FROM t";
  private static final String WHOLE = "100000|5000050000";
  private static final long LARGE_FILE_BYTES = 256 << 10;

  /** Each takes 1.1 MB, as does a leftover. A flush may split one, so files cannot be counted. */
  private static final long ROWS_AND_LOG_BYTES = 2_400_000;

  @Test
  void aDamagedLeaderAndAnEmptyFollowerAreBothFilledByTheThird() throws Exception {
    try (var cluster = TestCluster.start(1, 3)) {
      load(cluster, /* ballastMegabytes= */ 200);
      NodeStatus leader = preferredLeader(cluster);
      NodeStatus emptied = followers(cluster, leader).getFirst();
      try (var _ = writer(cluster)) {
        damage(leader);
        cluster.kill(emptied);
        DurableFiles.delete(emptied.dataDir());
        cluster.up();
        awaitRepair(List.of(leader, emptied), 2);
      }
      preferredLeader(cluster);
      assertThat(cluster.query(PRODUCTION, SUM)).containsExactly(WHOLE);
    }
  }

  @Test
  void aLeaderWhoseBuildMeetsABadBlockIsRepaired() throws Exception {
    try (var cluster = TestCluster.start(1, 3)) {
      load(cluster, /* ballastMegabytes= */ 0);
      cluster.ok("branch", "create", "b");
      cluster.execute("b", "CREATE INDEX ON t (n)");
      cluster.ok("merge", "request", "b");
      cluster.ok("merge", "approve", "b");
      NodeStatus leader = preferredLeader(cluster);
      damage(leader);
      // The merge fails, unless the lead moves in time.
      cluster.run("merge", "apply", "b");
      awaitRepair(List.of(leader), 1);
      assertThat(cluster.query(PRODUCTION, SUM)).containsExactly(WHOLE);
    }
  }

  @Test
  void aFollowerThatLendsADamagedSeedIsRepaired() throws Exception {
    try (var cluster = TestCluster.start(1, 3)) {
      load(cluster, /* ballastMegabytes= */ 0);
      // Either of them may be asked first.
      List<NodeStatus> followers = followers(cluster, preferredLeader(cluster));
      try (var _ = writer(cluster)) {
        for (NodeStatus follower : followers) {
          damage(follower);
        }
        cluster.ok("branch", "create", "b");
        awaitRepair(followers, 1);
      }
      assertThat(cluster.query("b", SUM)).containsExactly(WHOLE);
    }
  }

  @Test
  void aSeedThatOnlyTheLeaderGotWholeIsBegunAgain() throws Exception {
    try (var cluster = TestCluster.start(1, 3)) {
      load(cluster, /* ballastMegabytes= */ 0);
      CompletableFuture<?> created;
      try (Failpoint lent = cluster.freezeAt("seed.checkpointed")) {
        created = CompletableFuture.runAsync(() -> cluster.ok("branch", "create", "b"));
        long lender = lent.awaitReached();
        NodeStatus source =
            cluster.nodes().stream().filter(node -> node.pid() == lender).findAny().orElseThrow();
        Path seed = Folders.list(source.dataDir().resolve("shard-0/role/lent")).getFirst();
        // A replica takes a folder that is already there for its finished copy.
        for (NodeStatus follower : followers(cluster, cluster.leader("branch", 0))) {
          Path copy = follower.dataDir().resolve("shard-0/role/seeds").resolve(seed.getFileName());
          Folders.create(copy);
          for (Path file : Folders.list(seed)) {
            Path copied = Files.copy(file, copy.resolve(file.getFileName()));
            if (Files.size(copied) > LARGE_FILE_BYTES) {
              damage(copied);
            }
          }
        }
      }
      created.get(1, TimeUnit.MINUTES);
      assertThat(cluster.query("b", SUM)).containsExactly(WHOLE);
    }
  }

  @Test
  void aStoreThatCannotBeOpenedIsDeletedOnlyOnceItIsReplaced() throws Exception {
    try (var cluster = TestCluster.start(1, 3)) {
      load(cluster, /* ballastMegabytes= */ 0);
      NodeStatus leader = preferredLeader(cluster);
      NodeStatus damaged = followers(cluster, leader).getFirst();
      Path aside = damaged.dataDir().resolve("shard-0/damaged-store");
      cluster.kill(damaged);
      Files.writeString(damaged.dataDir().resolve("shard-0/store-1/CURRENT"), DAMAGE);
      cluster.pause(leader);
      var restarted = CompletableFuture.runAsync(cluster::up);
      try {
        await()
            .atMost(Duration.ofMinutes(1))
            .during(Duration.ofSeconds(3))
            .until(() -> Files.exists(aside));
      } finally {
        cluster.resume(leader);
      }
      restarted.join();
      await().atMost(Duration.ofMinutes(1)).until(() -> !Files.exists(aside));
      assertThat(cluster.query(PRODUCTION, SUM)).containsExactly(WHOLE);
    }
  }

  @Test
  void aLoneReplicaFailsTheBranchWithTheCauseAndWorksOn() throws Exception {
    try (var cluster = TestCluster.start(1, 1)) {
      load(cluster, /* ballastMegabytes= */ 0);
      try (var _ = writer(cluster)) {
        NodeStatus lone = cluster.leader("production", 0);
        // Its writes go on only until a compaction meets damage, and one is due for the load's
        // leftovers.
        await("only the rows and the log")
            .atMost(Duration.ofMinutes(2))
            .ignoreExceptions()
            .until(() -> largeBytes(lone) < ROWS_AND_LOG_BYTES);
        damage(lone);
        for (int attempt = 0; attempt < 2; attempt++) {
          Outcome outcome = cluster.run("branch", "create", "b");
          assertThat(outcome.exitCode()).isNotZero();
          assertThat(outcome.output())
              .contains("production-1 has damaged files", "checksum", ".sst");
          await().until(() -> !cluster.run("branch", "list").output().contains("\"b\""));
        }
        assertThat(cluster.run("status").output()).contains("has damaged files");
        assertThatThrownBy(() -> cluster.query(PRODUCTION, SUM)).hasMessageContaining("checksum");
        cluster.execute(PRODUCTION, "INSERT INTO later (id) VALUES (-1)");
      }
    }
  }

  @Test
  void replicasThatAllFailedToWriteAFileRecoverWithoutARestart() throws Exception {
    try (var cluster = TestCluster.start(1, 3)) {
      cluster.execute(PRODUCTION, TABLE, ROWS);
      cluster.ok("branch", "create", "b");
      cluster.execute("b", "CREATE INDEX ON t (n)");
      cluster.ok("merge", "request", "b");
      cluster.ok("merge", "approve", "b");
      NodeStatus leader = cluster.leader("production", 0);
      List<Path> stores =
          Stream.concat(Stream.of(leader), followers(cluster, leader).stream())
              .map(node -> node.dataDir().resolve("shard-0/store-1"))
              .toList();
      for (Path store : stores) {
        for (int number = 0; number < 200; number++) {
          // No table can be written where a folder has its name.
          store.resolve("%06d.sst/taken".formatted(number)).toFile().mkdirs();
        }
      }
      // A build starts with a flush. The merge fails, unless a replica recovers in time.
      cluster.run("merge", "apply", "b");
      await("new stores")
          .atMost(Duration.ofMinutes(1))
          .until(() -> stores.stream().noneMatch(Files::exists));

      cluster.execute(PRODUCTION, "UPDATE t SET n = 1 WHERE id = 1");
      assertThat(cluster.query(PRODUCTION, SUM)).containsExactly(WHOLE);
    }
  }

  /** Ballast pushes the first entries out of the Raft log. A restart puts every row in a file. */
  private static void load(TestCluster cluster, int ballastMegabytes) throws SQLException {
    cluster.execute(
        PRODUCTION, TABLE, "CREATE TABLE later (id bigint PRIMARY KEY, memo text)", ROWS);
    for (int id = 0; id < ballastMegabytes; id++) {
      cluster.execute(PRODUCTION, "INSERT INTO later VALUES (" + id + ", repeat('x', 1000000))");
    }
    cluster.ok("down");
    cluster.up();
  }

  private static SteadyWriter writer(TestCluster cluster) throws SQLException {
    return new SteadyWriter(cluster, "later", "INSERT INTO later (id) VALUES (?)");
  }

  private static NodeStatus preferredLeader(TestCluster cluster) {
    return await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> cluster.leader("production", 0), leader -> leader.id().equals("production-1"));
  }

  private static List<NodeStatus> followers(TestCluster cluster, NodeStatus leader) {
    return cluster.nodes().stream()
        .filter(node -> node.cluster().equals(leader.cluster()) && !node.shards().isEmpty())
        .filter(node -> !node.id().equals(leader.id()))
        .toList();
  }

  private static void damage(NodeStatus node) throws IOException {
    assertThat(largeTables(node)).isNotEmpty();
    for (Path table : largeTables(node)) {
      damage(table);
    }
  }

  private static void damage(Path table) throws IOException {
    try (var file = new RandomAccessFile(table.toFile(), "rw")) {
      file.seek(file.length() / 4);
      file.writeBytes(DAMAGE);
    }
  }

  private static void awaitRepair(List<NodeStatus> nodes, int count) {
    await("sound files")
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .until(() -> {
          int sound = 0;
          for (NodeStatus node : nodes) {
            sound += isSound(node) ? 1 : 0;
          }
          return sound >= count;
        });
  }

  private static boolean isSound(NodeStatus node) throws IOException {
    List<Path> tables = largeTables(node);
    for (Path table : tables) {
      if (Files.readString(table, ISO_8859_1).contains(DAMAGE)) {
        return false;
      }
    }
    return !tables.isEmpty();
  }

  private static long largeBytes(NodeStatus node) throws IOException {
    return largeTables(node).stream().mapToLong(table -> table.toFile().length()).sum();
  }

  private static List<Path> largeTables(NodeStatus node) throws IOException {
    try (Stream<Path> files = Files.walk(node.dataDir())) {
      return files
          .filter(file -> file.toString().matches(".*/store-\\d+/\\d+\\.sst"))
          .filter(file -> file.toFile().length() > LARGE_FILE_BYTES)
          .toList();
    }
  }
}
