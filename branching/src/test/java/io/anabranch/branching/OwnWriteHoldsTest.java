package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An own write keeps its hold on one row, whichever side changes its key. */
class OwnWriteHoldsTest {
  private static final String BY_CODE =
      "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)";

  private ShardPair pair;
  private DatabaseId branch;

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = new ShardPair(folder);
    pair.alterProduction(
        "CREATE TABLE t (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))");
    pair.put(PRODUCTION, "1,1,10,p", "1,2,20,p", "1,3,30,p");
    branch = pair.branch();
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  private void assertShows(String... rows) {
    pair.await(branch);
    assertThat(pair.rows(branch)).containsExactlyInAnyOrder(rows);
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @Test
  void aDeleteStaysWithItsRowWhenProductionReusesItsNewKey() {
    pair.delete(branch, "1,1,10,p");
    pair.alterProduction(BY_CODE);
    pair.await(branch);
    pair.put(PRODUCTION, "1,4,10,p", "1,1,11,p");
    assertShows("1,2,20,p", "1,3,30,p", "1,4,10,p");
    pair.rebase(branch);
    assertShows("1,2,20,p", "1,3,30,p", "1,4,10,p");
  }

  @Test
  void aRebaseFindsARowThatMovedWhileTheBranchWasHeld() {
    pair.delete(branch, "1,1,10,p");
    pair.alterProduction(BY_CODE + ", ALTER v TYPE text USING v || 'x'");
    pair.put(PRODUCTION, "1,4,10,p", "1,1,11,p");
    pair.awaitMirror();
    pair.rebase(branch);
    assertShows("1,2,20,px", "1,3,30,px", "1,4,10,p");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"numeric | 1", "bigint USING id * 100 | 100"})
  void aKeyWithoutARowIsHeldAcrossAConversion(String type, int factor) {
    pair.delete(branch, "1,1,10,p");
    pair.put(branch, "1,4,40,own");
    pair.delete(PRODUCTION, "1,1,10,p");
    pair.alterProduction("ALTER TABLE t ALTER id TYPE " + type);
    pair.put(PRODUCTION, "1," + factor + ",10,p", "1," + 4 * factor + ",40,p");
    pair.awaitMirror();
    pair.rebase(branch);
    assertShows(
        "1," + 2 * factor + ",20,p", "1," + 3 * factor + ",30,p", "1," + 4 * factor + ",40,own");
  }

  @Test
  void verifyFindsAnOwnRowThatHasLostItsHold() {
    pair.put(branch, "1,1,10,own");
    pair.unhide(branch, "1,1,10,own");
    assertThat(pair.verify(branch).differences()).hasSize(1);
  }

  @Test
  void aCommitHidesTheRowThatItsStatementFound() {
    pair.ddl(branch, BY_CODE);
    pair.put(PRODUCTION, "1,1,11,p", "1,3,10,p");
    pair.await(branch);
    pair.deleteAsFound(branch, "1,1,10,p");
    assertShows("1,2,20,p", "1,3,10,p");
  }

  @Test
  void aWriteLeavesACollidingRowAlone() {
    pair.ddl(branch, BY_CODE);
    pair.put(PRODUCTION, "1,4,10,p");
    pair.await(branch);
    pair.put(branch, "1,1,10,own");
    pair.put(PRODUCTION, "1,4,40,p");
    assertShows("1,1,10,own", "1,2,20,p", "1,3,30,p", "1,4,40,p");
  }

  @Test
  void ownRowsHoldTheirKeysOnceProductionHasTheSameTable() {
    String create =
        "CREATE TABLE t (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))";
    pair.alterProduction("DROP TABLE t");
    pair.rebase(branch);
    pair.ddl(branch, create);
    pair.put(branch, "1,1,10,own");
    pair.alterProduction(create);
    pair.put(PRODUCTION, "1,1,11,p");
    pair.rebase(branch);
    pair.await(branch);
    assertThat(pair.ddl(branch, "ALTER TABLE t ADD CHECK (code = 10)")).isEmpty();
    assertThat(pair.ddl(branch, BY_CODE)).isEmpty();
    assertShows("1,1,10,own");
  }

  @Test
  void aResetMayLeaveAHoldAcrossANewKey() {
    pair.delete(branch, "1,1,10,p");
    pair.pause(branch);
    pair.alterProduction(BY_CODE);
    pair.awaitMirror();
    pair.resumeAndReset(branch);
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p");
  }

  @Test
  void aHoldThatEndsAtTheMergeOfTheSameKeyFindsARowThatMoved() {
    pair.pause(branch);
    pair.ddl(branch, BY_CODE);
    pair.delete(branch, "1,1,10,p");
    pair.put(PRODUCTION, "1,1,11,p");
    pair.awaitMirror();
    pair.resumeAtSwap(branch, BY_CODE);
    assertShows("1,2,20,p", "1,3,30,p");
  }

  @Test
  void anotherBranchsNewKeyWritesNoHiddenKey() {
    pair.delete(branch, "1,1,10,p");
    long before = pair.hiddenDigest(branch);
    pair.alterProduction(BY_CODE);
    assertShows("1,2,20,p", "1,3,30,p");
    assertThat(pair.hiddenDigest(branch)).isEqualTo(before);
  }

  @Test
  void aBranchHoldsOnceProductionHasDroppedItsKey() {
    pair.delete(branch, "1,1,10,p");
    pair.alterProduction(BY_CODE);
    pair.await(branch);
    pair.alterProduction("ALTER TABLE t DROP id");
    pair.awaitMirror();
    assertThat(pair.feeding(branch)).isEqualTo(Feeding.NEEDS_REBASE);
    assertThat(pair.rows(branch)).containsExactly("1,2,20,p", "1,3,30,p");
    pair.rebase(branch);
    assertShows("1,20,p", "1,30,p");
  }
}
