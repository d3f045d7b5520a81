package io.anabranch.system.edits;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.model.row.Sharding;
import io.anabranch.model.type.Type;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Writers race to make orphans while a key is added and dropped, and while leaders are killed.
 * Whenever the key is there, a query must find none.
 */
class NoOrphanTest {
  private static final int ROUNDS = Integer.getInteger("seeds", 4);
  private static final String ORPHANS =
      "FROM @_c c WHERE p IS NOT NULL AND NOT EXISTS (SELECT FROM @_p WHERE k = c.k AND u = c.p)";
  private static final List<String> KINDS =
      List.of(
          "ON DELETE CASCADE ON UPDATE CASCADE",
          "INITIALLY DEFERRED",
          "ON DELETE SET NULL (p)",
          "ON DELETE CASCADE INITIALLY DEFERRED");

  /**
   * In each, K stands for a shard key, and A and B for ids. Each keeps the key by its own locks.
   */
  private static final List<String> CAREFUL =
      List.of(
          "INSERT INTO @_p VALUES (K, A, A, 0) ON CONFLICT DO NOTHING",
          "INSERT INTO @_c SELECT k, B, u FROM @_p WHERE k = K AND id = A FOR KEY SHARE ON CONFLICT DO NOTHING",
          "UPDATE @_p SET v = v + 1 WHERE k = K AND id = A",
          "DELETE FROM @_c WHERE k = K AND id = B");

  private static final List<String> CARELESS =
      List.of(
          "UPDATE @_p SET v = v + 1 WHERE k = K AND id = A; INSERT INTO @_c VALUES (K, B, A)",
          "UPDATE @_c SET p = A WHERE k = K AND id = B",
          "UPDATE @_c SET id = A WHERE k = K AND id = B",
          "UPDATE @_p SET u = B WHERE k = K AND id = A",
          "DELETE FROM @_p WHERE k = K AND id = A");

  @AutoClose private final TestCluster cluster = TestCluster.start(2, 3);

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  private final Tables t = new Tables(cluster);
  private final Multiset<String> outcomes = ConcurrentHashMultiset.create();
  private volatile int carelessPerMille;
  private volatile boolean stopped;

  @Test
  void noneIsCommittedUnderAValidKey() throws Exception {
    t.run(
        PRODUCTION,
        "CREATE TABLE @_p (k int, id int, u int, v int, PRIMARY KEY (k, id), UNIQUE (k, u))",
        "CREATE TABLE @_c (k int, id int, p int, PRIMARY KEY (k, id)); CREATE INDEX ON @_c (k, p)");
    List<Future<?>> writers =
        IntStream.range(0, 6)
            .<Future<?>>mapToObj(seed -> threads.submit(() -> write(seed)))
            .toList();
    try (var checker = new Session(cluster.connect(PRODUCTION))) {
      for (int round = 0; round < ROUNDS; round++) {
        addKey(round, checker);
        carelessPerMille = 500;
        assertNoOrphansAmongWrites(checker, writers);
        if (round % 2 == 1) {
          cluster.kill(cluster.leader(PRODUCTION, round / 2 % 2));
          assertNoOrphansAmongWrites(checker, writers);
          cluster.up();
        }
        carelessPerMille = 0;
        assertThat(t.control.revert(t.name + "_" + round, List.of(), false)).isEmpty();
      }
    }
    stopped = true;
    for (Future<?> writer : writers) {
      writer.get();
    }
    assertThat(outcomes.elementSet())
        .contains("23503")
        .isSubsetOf(Session.SUCCESS, "23503", "23505", "40001", "40P01");
  }

  /**
   * The writers grow more careful with each merge that they block, so that one only just gets
   * through.
   */
  private void addKey(int round, Session checker) throws SQLException {
    String branch = t.branch(String.valueOf(round));
    t.control.pause(branch);
    t.run(
        branch,
        "DELETE FROM @_c",
        "ALTER TABLE @_c ADD FOREIGN KEY (k, p) REFERENCES @_p (k, u) "
            + KINDS.get(round % KINDS.size()));
    t.control.resume(branch);
    int careless = 400;
    do {
      careless /= 2;
      carelessPerMille = careless;
      assertThat(checker.attempt(t.named("DELETE " + ORPHANS))).isIn(Session.SUCCESS, "40P01");
    } while (!t.control.merge(branch));
  }

  private void assertNoOrphansAmongWrites(Session checker, List<Future<?>> writers) {
    for (int end = outcomes.size() + 500;
        outcomes.size() < end && writers.stream().noneMatch(Future::isDone); ) {
      assertThat(checker.query(t.named("SELECT * " + ORPHANS))).as(t.control::story).isEmpty();
    }
  }

  private boolean write(int seed) throws SQLException {
    var random = new SplittableRandom(seed);
    try (var session = new Session(cluster.connect(PRODUCTION))) {
      while (!stopped) {
        // Shard keys come in order, since a deadlock across shards takes a second to find.
        String sql =
            random
                .ints(random.nextInt(1, 4), 0, 2)
                .sorted()
                .mapToObj(shard -> statement(random, shard))
                .collect(Collectors.joining(";"));
        outcomes.add(session.attempt(t.named(sql)));
      }
    }
    return true;
  }

  private String statement(SplittableRandom random, int shard) {
    List<String> forms = random.nextInt(1000) < carelessPerMille ? CARELESS : CAREFUL;
    long key =
        LongStream.iterate(0, k -> k + 1)
            .filter(k -> Sharding.shardOf(Type.INTEGER, k, 2) == shard)
            .findFirst()
            .orElseThrow();
    return forms
        .get(random.nextInt(forms.size()))
        .replaceAll("\\bK\\b", String.valueOf(key))
        .replaceAll("\\bA\\b", String.valueOf(random.nextInt(5)))
        .replaceAll("\\bB\\b", String.valueOf(random.nextInt(12)));
  }
}
