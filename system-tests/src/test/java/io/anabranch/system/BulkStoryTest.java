package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.File;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

/**
 * A backfill over generated keys, and generated loads, go on through a merge, its revert, moves and
 * failovers in a random order. {@code -Dseed} gives another story.
 */
class BulkStoryTest {
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int ROWS = 20_000;
  private static final int OWNERS = 9_000;
  private static final int MOST_LOADS_IN_AN_EVENT = 4;

  private interface Event {
    void run() throws Exception;
  }

  @AutoClose private final TestCluster cluster = TestCluster.start(2, 3, "--nodes", "4");
  private final Random random = new Random(Long.getLong("seed", 1));
  private final Random ofLoads = new Random(random.nextLong());
  private boolean merged;
  private int loaded;

  @Test
  void eachRowIsWrittenOnce() throws Exception {
    create();
    List<Event> events =
        new ArrayList<>(
            List.of(this::mergeOrRevert, this::mergeOrRevert, this::drainANode, this::failOver));
    Collections.shuffle(events, random);
    List<Connection> gates = new ArrayList<>();
    for (int gate = 1; gate <= events.size() + 1; gate++) {
      gates.add(lockGroup(gate * 10));
    }
    List<Process> backfills =
        List.of(
            backfill("UPDATE filled SET n = n + 1 WHERE kind <> 0"),
            backfill("UPDATE filled SET m = m + rate FROM rates WHERE rates.id = kind"));
    try {
      for (int i = 0; i < events.size(); i++) {
        awaitBackfillBefore((i + 1) * 10);
        var over = new AtomicBoolean();
        CompletableFuture<Void> loads = CompletableFuture.runAsync(() -> loadUntil(over));
        gates.get(i).close();
        events.get(i).run();
        over.set(true);
        loads.join();
      }
      gates.getLast().close();
      for (Process backfill : backfills) {
        assertThat(backfill.waitFor(PATIENCE)).isTrue();
        assertThat(backfill.exitValue()).isZero();
      }
    } finally {
      backfills.forEach(Process::destroyForcibly);
    }
    cluster.ok("branch", "wait", "fed");
    assertRows(PRODUCTION);
    assertRows("fed");
  }

  /** Equal values of the key's first column have different texts, and a few are very common. */
  private void create() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE rates (id int PRIMARY KEY, rate int)",
        "INSERT INTO rates SELECT g, g * 7 FROM generate_series(0, 4) g",
        "CREATE TABLE filled (a numeric, b text, c int, kind int, n int, m int, other int, PRIMARY KEY (a, b, c))",
        "CREATE INDEX ON filled (kind)",
        "CREATE TABLE owners (id int PRIMARY KEY)",
        "INSERT INTO owners SELECT generate_series(0, %d)".formatted(OWNERS - 1),
        "CREATE TABLE loaded (owner int REFERENCES owners, id int, code int, kind int, other int, PRIMARY KEY (owner, id), UNIQUE (owner, code))",
        "CREATE INDEX ON loaded (kind)");
    var text = new StringBuilder();
    for (int row = 0; row < ROWS; row++) {
      int group = random.nextBoolean() ? random.nextInt(60) : 13 * random.nextInt(5);
      text.append(
          "%d%s\t'%d\t%d\t%d\t0\t0\t1\n"
              .formatted(
                  group,
                  List.of("", ".0", ".00").get(random.nextInt(3)),
                  random.nextInt(1 + random.nextInt(30)),
                  row,
                  random.nextInt(5)));
    }
    copy("filled", text.toString());
    cluster.ok("branch", "create", "fed");
    cluster.ok("branch", "create", "change");
    cluster.execute(
        "change",
        "ALTER TABLE filled ALTER other TYPE numeric",
        "ALTER TABLE loaded ALTER other TYPE numeric");
  }

  private Connection lockGroup(int group) throws SQLException {
    Connection holder = cluster.connect(PRODUCTION);
    try (Statement statement = holder.createStatement()) {
      statement.execute(
          "BEGIN; SELECT 1 FROM filled WHERE a = %d AND kind = 1 LIMIT 1 FOR UPDATE"
              .formatted(group));
    }
    return holder;
  }

  private void awaitBackfillBefore(int group) {
    String ahead = "SELECT 1 FROM filled WHERE kind = 1 AND n = 0 AND a < " + group + " LIMIT 1";
    await().atMost(PATIENCE).until(() -> cluster.query(PRODUCTION, ahead).isEmpty());
  }

  private Process backfill(String sql) throws IOException {
    return CommandLine.prepare(cluster.environment(), List.of("backfill", sql))
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(new File("target/bulk-story.log")))
        .start();
  }

  private void mergeOrRevert() {
    if (merged) {
      cluster.ok("merge", "revert", "change");
    } else {
      cluster.merge("change");
    }
    merged = true;
  }

  private void drainANode() throws IOException {
    String all = Files.readString(MovingReplicasTest.file(cluster));
    MovingReplicasTest.apply(
        cluster, MovingReplicasTest.without(all, cluster.leader(PRODUCTION, 0).id()));
  }

  private void failOver() {
    cluster.kill(cluster.leader(PRODUCTION, random.nextInt(2)));
    cluster.up();
  }

  /**
   * The smaller loads are one entry of the log, and the larger ones are staged. The first is also
   * tried with a row that has no owner, or another's code.
   */
  private void loadUntil(AtomicBoolean over) {
    for (int load = 0; load < MOST_LOADS_IN_AN_EVENT && (load == 0 || !over.get()); load++) {
      int rows = 600 + ofLoads.nextInt(ofLoads.nextBoolean() ? 4_000 : 30_000);
      List<String> lines =
          new ArrayList<>(
              IntStream.range(loaded, loaded + rows)
                  .mapToObj(id -> line(id % OWNERS, id, id))
                  .toList());
      Collections.shuffle(lines, ofLoads);
      int earlier = ofLoads.nextInt(loaded + rows);
      if (load == 0) {
        assertRefused(lines, line(OWNERS + earlier, -1, -1), "23503");
        assertRefused(lines, line(earlier % OWNERS, -1, earlier), "23505");
      }
      assertThatCode(() -> copy("loaded", String.join("", lines))).doesNotThrowAnyException();
      loaded += rows;
    }
  }

  private static String line(int owner, int id, int code) {
    return owner + "\t" + id + "\t" + code + "\t" + id % 5 + "\t1\n";
  }

  private void assertRefused(List<String> lines, String bad, String state) {
    List<String> all = new ArrayList<>(lines);
    all.add(all.size() - ofLoads.nextInt(all.size() / 4), bad);
    assertThatThrownBy(() -> copy("loaded", String.join("", all)))
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as("%s", e).isEqualTo(state));
  }

  private void copy(String table, String text) throws SQLException {
    try (Connection connection = cluster.connect(PRODUCTION)) {
      connection
          .unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY " + table + " FROM STDIN", new StringReader(text));
    } catch (IOException e) {
      throw new SQLException(e);
    }
  }

  private void assertRows(String database) throws SQLException {
    assertThat(
            cluster.query(
                database, "SELECT count(*) FROM filled WHERE n = sign(kind) AND m = 7 * kind"))
        .containsExactly("" + ROWS);
    String all = loaded + "|" + (long) loaded * (loaded - 1) / 2;
    for (String condition : List.of("other = 1", "kind IN (0, 1, 2, 3, 4)")) {
      assertThat(cluster.query(database, "SELECT count(*), sum(id) FROM loaded WHERE " + condition))
          .containsExactly(all);
    }
  }
}
