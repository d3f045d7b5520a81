package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a branch holds as production, its own edits and other merges move under it. */
final class BranchingTest {
  private ShardPair pair;
  private DatabaseId branch;

  @BeforeEach
  void start(@TempDir Path folder) {
    start(new ShardPair(folder));
  }

  private void start(ShardPair started) {
    pair = started;
    pair.ddl(
        PRODUCTION,
        "CREATE TABLE t (k int PRIMARY KEY, n int NOT NULL, v text); CREATE INDEX by_n ON t (n)");
    pair.put(PRODUCTION, "1,30,a", "2,20,b", "3,10,c");
    branch = pair.branch();
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  private void assertHolds(DatabaseId id, String... rows) {
    if (pair.feeding(id) != Feeding.PAUSED) {
      pair.await(id);
    }
    assertThat(pair.rows(id)).containsExactly(rows);
    assertThat(pair.verify(id).differences()).isEmpty();
  }

  private void mergeOther(String ddl) {
    DatabaseId other = pair.branch();
    assertThat(pair.ddl(other, ddl)).isEmpty();
    pair.merge(other);
    pair.await(other);
    assertThat(pair.rows(other)).isEqualTo(pair.rows(PRODUCTION));
    pair.drop(other);
  }

  private List<String> differences(DatabaseId id) {
    return pair.verify(id).differences().stream()
        .map(row -> row.key().getFirst().text() + " " + row.kind())
        .toList();
  }

  @Test
  void verifyFindsAMissingAnExtraAndAChangedRow() {
    pair.ddl(branch, "ALTER TABLE t ALTER n TYPE numeric");
    pair.plant("1,30,a", false);
    pair.plant("2,21,b", true);
    pair.plant("9,90,z", true);
    assertThat(differences(branch)).containsExactly("1 MISSING", "2 CHANGED", "9 EXTRA");
  }

  @Test
  void verifyFindsTheRowsThatAnInexactWayBackOnlyGuesses(@TempDir Path released) {
    pair.close();
    start(ShardPair.replaying(released));
    pair.ddl(branch, "CREATE INDEX by_v ON t (v)");
    DatabaseId other = pair.branch();
    pair.ddl(other, "ALTER TABLE t ALTER v TYPE varchar(2)");
    pair.put(PRODUCTION, "2,20,bb  ");
    pair.mergeWithoutLineages(other);
    pair.put(PRODUCTION, "2,21,bb");
    pair.await(branch);
    assertThat(differences(branch)).containsExactly("2 CHANGED");
    pair.branches.upgrade();
    pair.until(() -> pair.feeding(branch) == BranchRequests.Feeding.NEEDS_REBASE);
    assertThat(differences(branch)).containsExactly("2 CHANGED");
    assertThatThrownBy(() -> pair.rows(branch)).hasMessageContaining("guessed");
    pair.ddl(branch, "ALTER TABLE t ADD CHECK (n > 0)");
    pair.rebase(branch);
    assertHolds(branch, "1,30,a", "2,21,bb", "3,10,c");
  }

  @Test
  void verifyTakesProductionBackToAPausedBranch() {
    pair.plant("2,21,b", true);
    pair.pause(branch);
    pair.put(PRODUCTION, "1,31,a", "4,40,d");
    pair.delete(PRODUCTION, "3,10,c");
    assertThat(pair.verify(branch).direct()).isTrue();
    assertThat(differences(branch)).containsExactly("2 CHANGED");
  }

  @Test
  void ownRowsStandOverAMovingBase() {
    pair.put(branch, "2,5,own", "7,25,own");
    pair.delete(branch, "3,10,c");
    pair.put(PRODUCTION, "2,99,x", "3,98,x", "7,97,x", "8,1,x");
    assertHolds(branch, "1,30,a", "2,5,own", "7,25,own", "8,1,x");
    assertThat(pair.rowsByIndex(branch, "by_n"))
        .containsExactly("8,1,x", "2,5,own", "7,25,own", "1,30,a");
    assertThat(pair.rows(PRODUCTION)).noneMatch(row -> row.contains("own"));
    pair.reset(branch);
    assertThat(pair.rows(branch)).isEqualTo(pair.rows(PRODUCTION));
  }

  @Test
  void misfitsComeAndGoWithProductionsRows() {
    pair.ddl(
        branch, "ALTER TABLE t ALTER n TYPE smallint, ALTER v SET NOT NULL, ADD CHECK (n > 0)");
    pair.put(PRODUCTION, "4,70000,d", "5,-1,null");
    assertHolds(branch, "1,30,a", "2,20,b", "3,10,c", "5,-1,null");
    assertThat(pair.misfits(branch)).containsExactly("4 22003", "5 23502");
    assertThat(pair.ask(new BranchRequests.Await(branch, 0, 0)).misfitRows()).isEqualTo(2);
    assertThat(pair.ddl(branch, "ALTER TABLE t ADD x int")).isEmpty();
    pair.put(PRODUCTION, "4,7,d");
    pair.delete(PRODUCTION, "5,-1,null");
    assertHolds(branch, "1,30,a,null", "2,20,b,null", "3,10,c,null", "4,7,d,null");
    assertThat(pair.misfits(branch)).isEmpty();
  }

  @Test
  void ddlIsJudgedByTheRowsThatShow() {
    pair.put(PRODUCTION, "4,40,null");
    pair.await(branch);
    assertThat(pair.ddl(branch, "ALTER TABLE t ALTER v SET NOT NULL")).hasSize(1);
    pair.put(branch, "4,40,fixed");
    assertThat(pair.ddl(branch, "ALTER TABLE t ALTER v SET NOT NULL")).isEmpty();
    assertThat(pair.misfits(branch)).containsExactly("4 23502");
  }

  @Test
  void aRowThatIsReplacedUnderANewKeyStaysHiddenThroughItsMerge() {
    pair.ddl(branch, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (n, k)");
    pair.delete(branch, "2,20,b");
    pair.put(branch, "2,5,own");
    pair.put(PRODUCTION, "2,20,x");
    pair.await(branch);
    pair.delete(branch, "3,10,c");
    assertHolds(branch, "2,5,own", "1,30,a");
    pair.merge(branch);
    assertHolds(branch, "2,5,own", "1,30,a");
  }

  @Test
  void aPausedBranchCanBeAlteredAndResumed() {
    pair.pause(branch);
    pair.put(PRODUCTION, "1,31,x", "4,40,x");
    pair.ddl(branch, "ALTER TABLE t ALTER n TYPE bigint USING n * 2; CREATE INDEX by_v ON t (v)");
    assertHolds(branch, "1,60,a", "2,40,b", "3,20,c");
    pair.resume(branch);
    assertHolds(branch, "1,62,x", "2,40,b", "3,20,c", "4,80,x");
  }

  @Test
  void aMergeAdoptsTheBranchsTableAndOthersKeepTheOldOne() {
    DatabaseId renamed = pair.branch();
    pair.ddl(renamed, "ALTER TABLE t RENAME v TO w");
    pair.ddl(branch, "ALTER TABLE t ALTER n TYPE numeric(19)");
    Set<TreeId> before = pair.trees();
    pair.merge(branch);
    assertThat(before).containsAll(pair.trees());
    pair.put(PRODUCTION, "4,5000000000,d", "1,31,x");
    assertHolds(branch, "1,31,x", "2,20,b", "3,10,c", "4,5000000000,d");
    assertHolds(renamed, "1,31,x", "2,20,b", "3,10,c");
    assertThat(pair.misfits(renamed)).containsExactly("4 22003");
  }

  @Test
  void aWideningBuildsNoTreeAndOthersSetAsideWhatOutgrowsThem() {
    DatabaseId older = pair.branch();
    pair.ddl(older, "CREATE INDEX by_half ON t ((n / 2))");
    Set<TreeId> before = pair.storedTrees();
    pair.ddl(branch, "ALTER TABLE t ALTER n TYPE bigint, ADD x int NOT NULL DEFAULT 7");
    pair.merge(branch);
    pair.put(PRODUCTION, "4,5000000000,d,8", "1,3,x,7");
    assertHolds(branch, "1,3,x,7", "2,20,b,7", "3,10,c,7", "4,5000000000,d,8");
    assertHolds(older, "1,3,x", "2,20,b", "3,10,c");
    assertThat(pair.misfits(older)).containsExactly("4 22003");
    assertThat(pair.rowsByIndex(older, "by_n")).containsExactly("1,3,x", "3,10,c", "2,20,b");
    assertThat(pair.rowsByIndex(older, "by_half")).containsExactly("1,3,x", "3,10,c", "2,20,b");
    assertThat(pair.storedTrees()).isEqualTo(before);
  }

  @Test
  void aDroppedColumnsValuesDoNotComeBackUnderItsName() {
    pair.pause(branch);
    mergeOther("ALTER TABLE t DROP v");
    mergeOther("ALTER TABLE t ADD v text");
    pair.put(PRODUCTION, "4,40,d");
    assertThat(pair.rows(PRODUCTION))
        .containsExactly("1,30,null", "2,20,null", "3,10,null", "4,40,d");
    assertHolds(pair.branch(), "1,30,null", "2,20,null", "3,10,null", "4,40,d");
    assertHolds(branch, "1,30,a", "2,20,b", "3,10,c");
  }

  @Test
  void aLaterFractionIsAMisfitAndIsNotRounded() {
    mergeOther("ALTER TABLE t ALTER n TYPE numeric(12, 2)");
    pair.put(PRODUCTION, "1,30.50,a", "4,40.00,d");
    assertHolds(branch, "2,20,b", "3,10,c", "4,40,d");
    assertThat(pair.misfits(branch)).containsExactly("1 22000");

    pair.put(PRODUCTION, "1,31.00,a");
    assertHolds(branch, "1,31,a", "2,20,b", "3,10,c", "4,40,d");
    assertThat(pair.misfits(branch)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          date | timestamp | 2030-01-02 00:00:00 | 2030-01-02 03:04:05
          date | text | 2030-01-02 | 2030-01-02 03:04:05
          timestamp(0) | timestamp | 2030-01-02 03:04:05 | 2030-01-02 03:04:05.25
          numeric(5, 1) | numeric(9, 3) | 1.500 | 1.550
          int | float8 | 7 | 7.25
          int | text | 7 | 007
          real | float8 | 0.5 | 0.1
          varchar(2) | text | ab | 'ab  '
          """)
  void onlyValuesThatTheOldTypeHoldsExactlyShow(String old, String wider, String fits, String not) {
    mergeOther("ALTER TABLE t ADD x " + old);
    DatabaseId older = pair.branch();
    mergeOther("ALTER TABLE t ALTER x TYPE " + wider);
    pair.put(PRODUCTION, "4,4,d," + fits, "5,5,e," + not);
    pair.await(older);

    assertThat(pair.rows(older)).map(row -> row.charAt(0)).containsExactly('1', '2', '3', '4');
    assertThat(pair.misfits(older)).containsExactly("5 22000");
    assertThat(pair.verify(older).differences()).isEmpty();
  }

  @Test
  void aBranchThatDroppedAColumnKeepsRowsThatOutgrowIt() {
    pair.ddl(branch, "ALTER TABLE t DROP n; CREATE INDEX by_v ON t (v)");
    mergeOther("ALTER TABLE t ALTER n TYPE bigint");
    pair.put(PRODUCTION, "4,5000000000,d");
    assertHolds(branch, "1,a", "2,b", "3,c", "4,d");
  }

  @Test
  void aDroppedColumnReadsAsNullAndADroppedConstraintIsStillWatched() {
    mergeOther("ALTER TABLE t DROP v, ALTER n DROP NOT NULL");
    pair.put(PRODUCTION, "4,null");
    assertHolds(branch, "1,30,null", "2,20,null", "3,10,null", "4,null,null");
    assertThat(pair.misfits(branch)).containsExactly("4 23502");
  }

  @Test
  void rewrittenValuesHoldABranchUntilItsRebase() {
    pair.put(branch, "2,5,own");
    mergeOther("ALTER TABLE t ALTER n TYPE bigint USING n * 100");
    pair.put(PRODUCTION, "4,7,d");
    assertThat(pair.feeding(branch)).isEqualTo(Feeding.NEEDS_REBASE);
    assertThat(pair.rows(branch)).containsExactly("1,30,a", "2,5,own", "3,10,c");
    assertThat(pair.verify(branch))
        .matches(result -> !result.direct() && result.differenceCount() == 0);
    pair.rebase(branch);
    assertHolds(branch, "1,3000,a", "2,500,own", "3,1000,c", "4,7,d");
  }

  @Test
  void replacedRowsStayHiddenThroughARebaseOverRewrittenValues() {
    pair.put(branch, "2,20,own");
    pair.delete(branch, "3,10,c");
    mergeOther("ALTER TABLE t ALTER v TYPE text USING v || '1'");
    pair.rebase(branch);
    pair.put(PRODUCTION, "2,20,x", "3,10,x");
    assertHolds(branch, "1,30,a1", "2,20,own1");

    mergeOther("ALTER TABLE t ALTER k TYPE bigint, ALTER v TYPE text USING v || '2'");
    pair.rebase(branch);
    pair.put(PRODUCTION, "2,21,y", "3,11,y");
    assertHolds(branch, "1,30,a12", "2,20,own12");
  }

  @Test
  void aPausedBranchOutlivesAMergeAndCanRebase() {
    pair.pause(branch);
    mergeOther("ALTER TABLE t ALTER n TYPE bigint USING n + 1");
    pair.put(PRODUCTION, "1,0,x");
    assertHolds(branch, "1,30,a", "2,20,b", "3,10,c");
    pair.rebase(branch);
    assertHolds(branch, "1,31,a", "2,21,b", "3,11,c");
    pair.resume(branch);
    assertHolds(branch, "1,0,x", "2,21,b", "3,11,c");
  }

  @Test
  void aMirrorThatFallsOffTheLogIsSeededAgain() {
    DatabaseId paused = pair.branch();
    pair.pause(paused);
    pair.ddl(branch, "ALTER TABLE t ALTER n TYPE bigint USING n * 2");
    pair.put(branch, "2,5,own");
    pair.outrunMirror(() -> {
      pair.put(PRODUCTION, "1,31,x");
      pair.ddl(PRODUCTION, "ALTER TABLE t ADD z int");
      pair.put(PRODUCTION, "4,40,d,1");
    });
    assertHolds(branch, "1,62,x", "2,5,own", "3,20,c", "4,80,d");
    assertHolds(paused, "1,30,a", "2,20,b", "3,10,c");
  }

  @Test
  void aBacklogOfManyPagesArrivesWholeAroundASwapAndAnOversizedEntry() {
    String wide = "x".repeat(200_000);
    pair.whileMirrorIsCutOff(() -> {
      IntStream.range(10, 40).forEach(k -> pair.put(PRODUCTION, k + ",0," + wide));
      pair.put(PRODUCTION, "5,5," + "y".repeat(17 << 20));
      pair.ddl(PRODUCTION, "ALTER TABLE t RENAME v TO w");
      IntStream.range(20, 50).forEach(k -> pair.put(PRODUCTION, k + ",1," + wide));
    });
    pair.await(branch);

    assertThat(pair.rows(branch).equals(pair.rows(PRODUCTION))).isTrue();
    assertThat(pair.rows(branch).size()).isEqualTo(44);
  }

  @Test
  void droppingABranchFreesItsTrees() {
    Set<TreeId> before = pair.trees();
    DatabaseId other = pair.branch();
    pair.ddl(other, "ALTER TABLE t ALTER n TYPE numeric");
    pair.drop(other);
    assertThat(pair.trees()).isEqualTo(before);
  }
}
