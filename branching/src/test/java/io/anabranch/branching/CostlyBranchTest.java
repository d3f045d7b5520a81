package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Failpoints;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A branch that costs too much to feed falls behind alone, at an exact P, and catches up. */
class CostlyBranchTest {
  private static final int ROWS = 8;

  /** Each index takes 8 million steps for such a row, so the rows are well past any reserve. */
  private static final int COSTLY = 4_000_000;

  private static final String INDEXES =
      IntStream.range(0, 3)
          .mapToObj(i -> "CREATE INDEX h%d ON t (md5(repeat('%d', n)))".formatted(i, i))
          .collect(Collectors.joining(";"));

  private ShardPair pair;
  private DatabaseId costly;
  private DatabaseId other;

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = new ShardPair(folder);
    pair.ddl(PRODUCTION, "CREATE TABLE t (k int PRIMARY KEY, n int)");
    pair.put(PRODUCTION, "0,1");
    costly = pair.branch();
    other = pair.branch();
    assertThat(pair.ddl(costly, INDEXES)).isEmpty();
    assertThat(pair.ddl(other, "CREATE INDEX by_n ON t (n)")).isEmpty();
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  private void insert(int rows, int value) {
    pair.insertTogether(IntStream.rangeClosed(1, rows).mapToObj(k -> k + "," + value).toList());
  }

  private BranchRequests.BranchReport report(DatabaseId id) {
    return pair.ask(new BranchRequests.Await(id, 0, 0));
  }

  /** The feeder readmits a branch, so that one stays shed while it is kept from going on. */
  private void whileShed(Runnable writes, Runnable checks) {
    var go = new CompletableFuture<Void>();
    var stopped = new CompletableFuture<Void>();
    Failpoints.listen(point -> {
      if (point.equals("feed.readmitting")) {
        stopped.complete(null);
        go.join();
      }
    });
    try {
      writes.run();
      pair.until(stopped::isDone);
      checks.run();
    } finally {
      Failpoints.listen(null);
      go.complete(null);
    }
  }

  private void assertCatchesUp(int rows) {
    pair.await(costly);
    assertThat(report(costly).shedBecause()).isNull();
    assertThat(pair.rows(costly)).hasSize(rows);
    assertThat(pair.verify(costly).differences()).isEmpty();
  }

  @Test
  void standsBeforeTheCommitThatItCannotPayForAndTakesWrites() {
    long before = pair.position(costly);
    whileShed(
        () -> insert(ROWS, COSTLY),
        () -> {
          assertThat(pair.rows(other)).hasSize(ROWS + 1);
          assertThat(report(other).shedBecause()).isNull();
          assertThat(report(costly).shedBecause()).contains("expressions on table t");
          assertThat(pair.position(costly)).isEqualTo(before);
          pair.put(costly, "100,2");
          assertThat(pair.rowsByIndex(costly, "h0")).containsExactlyInAnyOrder("0,1", "100,2");
        });
    assertCatchesUp(ROWS + 2);
  }

  @Test
  void isFedAtOnceWhenTheEditIsUndone() {
    whileShed(
        () -> insert(ROWS, COSTLY),
        () -> {
          assertThat(pair.ddl(costly, "DROP INDEX h0, h1, h2")).isEmpty();
          assertThat(pair.rows(costly)).hasSize(ROWS + 1);
        });
    assertCatchesUp(ROWS + 1);
  }

  @Test
  void showsNoPartOfALargeCommitInWhichItIsShed() {
    whileShed(
        () ->
            pair.whileMirrorIsCutOff(() -> {
              pair.beginLargeCommit();
              pair.put(PRODUCTION, "0,2");
              insert(ROWS, COSTLY);
              pair.endLargeCommit();
            }),
        () -> assertThat(pair.rowsByIndex(costly, "h1")).containsExactly("0,1"));
    assertCatchesUp(ROWS + 1);
  }

  @Test
  void keepsItsPositionAcrossAMergeThatItCannotFollowUntilItIsRebased() {
    long before = pair.position(costly);
    pair.whileMirrorIsCutOff(() -> {
      insert(ROWS, COSTLY);
      pair.alterProduction("ALTER TABLE t ALTER n TYPE int USING n / 1000");
    });
    pair.until(() -> pair.feeding(costly) == BranchRequests.Feeding.NEEDS_REBASE);

    // On a slow machine it may have caught up before the swap.
    assertThat(pair.position(costly)).isIn(before, pair.position(other));
    assertThat(pair.rowsByIndex(costly, "h0"))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(0, pair.position(costly) == before ? 0 : ROWS)
                .mapToObj(k -> k + "," + (k == 0 ? 1 : COSTLY))
                .toList());
    assertThat(report(costly).shedBecause()).isNull();
    assertThat(pair.ddl(costly, "DROP INDEX h0, h1, h2")).isEmpty();
    pair.rebase(costly);
    assertCatchesUp(ROWS + 1);
  }

  @Test
  void staysPausedWhenItIsReadmitted() {
    pair.pause(costly);
    whileShed(() -> insert(ROWS, COSTLY), () -> {});
    pair.until(() -> report(costly).shedBecause() == null);
    assertThat(pair.feeding(costly)).isEqualTo(BranchRequests.Feeding.PAUSED);
    assertThat(pair.rowsByIndex(costly, "h2")).containsExactly("0,1");
    pair.resume(costly);
    assertCatchesUp(ROWS + 1);
  }

  @Test
  void veryManyIndexesAreShedInABulkLoadButOneIsNot() {
    String many =
        IntStream.range(0, 40)
            .mapToObj("CREATE INDEX ON t ((k + %d))"::formatted)
            .collect(Collectors.joining(";"));
    assertThat(pair.ddl(costly, many)).isEmpty();
    whileShed(
        () -> insert(4_000, 1),
        () -> {
          assertThat(report(costly).shedBecause()).contains("indexes and rows of table t");
          assertThat(pair.rows(costly)).containsExactly("0,1");
          assertThat(pair.rowsByIndex(other, "by_n")).hasSize(4_001);
        });
    assertCatchesUp(4_001);
  }
}
