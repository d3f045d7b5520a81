package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Failpoints;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import io.anabranch.shard.state.Trees;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A transaction that reaches the mirror in pieces shows on a branch all at once, and P with it. */
class WholeCommitsTest {
  private static final List<String> BEFORE = List.of("1,30,a", "2,20,b", "3,10,c");
  private static final List<String> AFTER = List.of("1,31,a", "2,21,b", "3,11,c");

  private ShardPair pair;
  private DatabaseId branch;

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = new ShardPair(folder);
    pair.ddl(
        PRODUCTION,
        "CREATE TABLE t (k int PRIMARY KEY, n int NOT NULL, v text); CREATE INDEX by_n ON t (n)");
    pair.put(PRODUCTION, BEFORE.toArray(String[]::new));
    branch = pair.branch();
  }

  @AfterEach
  void stop() {
    Failpoints.listen(null);
    pair.close();
  }

  private void logFirstHalf() {
    pair.beginLargeCommit();
    pair.put(PRODUCTION, "1,31,a");
  }

  private void logSecondHalf() {
    pair.put(PRODUCTION, "2,21,b", "3,11,c");
    pair.endLargeCommit();
  }

  private void assertShows(DatabaseId id, List<String> rows) {
    assertThat(pair.rows(id)).isEqualTo(rows);
    assertThat(pair.rowsByIndex(id, "by_n")).containsExactlyInAnyOrderElementsOf(rows);
    assertThat(pair.verify(id).differences()).isEmpty();
  }

  private void restartBranchShard() {
    pair.branches.run(() -> {
      pair.branches.role.stopLeading();
      pair.branches.role.load();
      pair.branches.role.startLeading();
    });
  }

  @Test
  void liveBranchesStandAtTheLastWholePositionUntilOverlappingCommitsEnd() {
    DatabaseId edited = pair.branch();
    pair.ddl(edited, "ALTER TABLE t ALTER n TYPE bigint USING n + 0, ADD CHECK (n <> 31)");
    long whole = pair.position(PRODUCTION);
    logFirstHalf();
    pair.beginLargeCommit();
    pair.put(PRODUCTION, "2,21,b");
    pair.endLargeCommit();
    pair.awaitMirror();
    restartBranchShard();
    for (DatabaseId id : List.of(branch, edited)) {
      assertShows(id, BEFORE);
      assertThat(pair.position(id)).isEqualTo(whole);
      assertThat(pair.ask(new BranchRequests.Await(id, whole + 1, 20)).appliedPosition())
          .isEqualTo(whole);
      assertThat(pair.feeding(id)).isEqualTo(Feeding.LIVE);
      assertThat(pair.misfits(id)).isEmpty();
      assertThat(pair.verify(id).direct()).isTrue();
    }
    assertThat(pair.branches.get(() -> pair.branches.store().forest().freezes())).hasSize(1);
    pair.put(branch, "2,5,own");
    assertThat(pair.rows(branch)).containsExactly("1,30,a", "2,5,own", "3,10,c");

    pair.put(PRODUCTION, "3,11,c");
    pair.endLargeCommit();
    pair.await(edited);
    assertShows(edited, AFTER);
    assertShows(branch, List.of("1,31,a", "2,5,own", "3,11,c"));
    assertThat(pair.misfits(edited)).containsExactly("1 23514");
    assertThat(pair.branches.get(() -> pair.branches.store().forest().freezes())).isEmpty();
  }

  @Test
  void aBranchThatIsResumedInsideMovesOnOnlyAtTheEnd() {
    pair.pause(branch);
    DatabaseId stays = pair.branch();
    pair.pause(stays);
    logFirstHalf();
    pair.awaitMirror();
    assertThat(pair.ddl(branch, "ALTER TABLE t ALTER n TYPE bigint USING n + 0")).isEmpty();
    pair.resume(branch);
    pair.until(() -> pair.feeding(branch) == Feeding.LIVE);
    assertShows(branch, BEFORE);

    logSecondHalf();
    pair.await(branch);
    assertShows(branch, AFTER);
    assertShows(stays, BEFORE);
  }

  @Test
  void noBranchStartsOrPausesAtACutInside() {
    DatabaseId late = new DatabaseId(1000);
    logFirstHalf();
    assertThat(pair.tryCut(late, cut -> new BranchRequests.CreateAt(late, cut, "late", cut, false)))
        .isFalse();
    assertThat(pair.tryCut(branch, cut -> new BranchRequests.PauseAt(branch, cut, cut))).isFalse();
    assertThat(pair.branches.get(() -> pair.branches.role.database(late) == null)).isTrue();

    logSecondHalf();
    assertThat(pair.tryCut(late, cut -> new BranchRequests.CreateAt(late, cut, "late", cut, false)))
        .isTrue();
    assertThat(pair.ask(new BranchRequests.ListNames()).names()).doesNotContain("late");
    pair.ask(new BranchRequests.Open(late));
    assertThat(pair.ask(new BranchRequests.Resolve("late"))).isEqualTo(late);
    assertShows(late, AFTER);
    assertShows(branch, AFTER);
  }

  @Test
  void ddlIsJudgedByWholeTransactionsEvenIfTheyComeBackToBack() {
    pair.beginLargeCommit();
    pair.put(PRODUCTION, "1,200,a");
    pair.awaitMirror();
    CompletableFuture<List<Misfit>> ddl =
        CompletableFuture.supplyAsync(() -> pair.ddl(branch, "ALTER TABLE t ADD CHECK (n < 100)"));
    pair.until(() ->
        pair.branches.get(() -> {
          Set<TreeId> trees = new MirrorData(pair.branches.store()).branch(branch).switchTrees();
          return !trees.isEmpty() && Trees.complete(pair.branches.store(), trees);
        }));
    assertThat(ddl).isNotDone();
    assertShows(branch, BEFORE);

    pair.whileMirrorIsCutOff(() -> {
      pair.put(PRODUCTION, "1,20,a", "2,30,b");
      pair.endLargeCommit();
      pair.beginLargeCommit();
      pair.put(PRODUCTION, "3,300,c");
    });
    assertThat(ddl.join()).isEmpty();
    pair.awaitMirror();
    assertShows(branch, List.of("1,20,a", "2,30,b", "3,10,c"));
  }

  @Test
  void aSeedFromTheMiddleShowsNothingUntilTheEnd() {
    long whole = pair.position(PRODUCTION);
    pair.outrunMirror(this::logFirstHalf);
    pair.awaitMirror();
    assertShows(branch, BEFORE);
    assertThat(pair.position(branch)).isEqualTo(whole);

    logSecondHalf();
    pair.await(branch);
    assertShows(branch, AFTER);
  }

  @Test
  void aSeedFromAfterTheEndReleasesTheBranches() {
    logFirstHalf();
    pair.awaitMirror();
    pair.outrunMirror(this::logSecondHalf);
    pair.await(branch);
    assertShows(branch, AFTER);
  }

  @Test
  void aCostlyCommitIsAppliedInPartsThatNoBranchSeesAndANewLeaderFinishes() {
    pair.ddl(branch, "CREATE INDEX a ON t (v); CREATE INDEX b ON t (v, n)");
    long whole = pair.position(PRODUCTION);
    List<List<Long>> seen = new CopyOnWriteArrayList<>();
    Failpoints.listen(point -> {
      if (point.equals("feed.part-sent")) {
        seen.add(List.of(pair.position(branch), (long) pair.rows(branch).size()));
        if (seen.size() == 2) {
          restartBranchShard();
        }
      }
    });
    pair.insertTogether(IntStream.range(10, 12_000).mapToObj(k -> k + "," + k + ",x").toList());
    pair.put(PRODUCTION, "10,0,later");
    pair.await(branch);

    assertThat(seen).hasSizeGreaterThan(4);
    assertThat(seen.subList(0, 4)).containsOnly(List.of(whole, 3L));
    assertThat(pair.rows(branch).equals(pair.rows(PRODUCTION))).isTrue();
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @Test
  void anEntryTooLargeForTheHeapArrivesWithANewSeed() {
    AtomicBoolean seeded = new AtomicBoolean();
    Failpoints.listen(point -> seeded.compareAndSet(false, point.equals("seed.adopted")));
    String wide = "x".repeat(5 << 20);
    pair.insertTogether(IntStream.range(10, 20).mapToObj(k -> k + ",0," + wide).toList());
    pair.await(branch);
    assertThat(seeded).isTrue();
    assertThat(pair.rows(branch).equals(pair.rows(PRODUCTION))).isTrue();
  }
}
