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

/** An entry that 0.2.0 logged gives the result that 0.2.0 got, however wrong that was. */
class ReplayedEntriesTest {
  private static final String BY_CODE =
      "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)";

  private ShardPair pair;
  private DatabaseId branch;

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = ShardPair.replaying(folder);
    pair.alterProduction("CREATE TABLE t (a int, id int, code int NOT NULL, PRIMARY KEY (a, id))");
    pair.put(PRODUCTION, "1,1,10", "1,2,20");
    branch = pair.branch();
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  private void assertShows(String... rows) {
    pair.await(branch);
    assertThat(pair.rows(branch)).containsExactlyInAnyOrder(rows);
  }

  @Test
  void aMergeOfANewKeyMovesTheHiddenKeys() {
    pair.delete(branch, "1,1,10");
    pair.alterProduction(BY_CODE);
    pair.put(PRODUCTION, "1,4,10", "1,1,11");
    pair.await(branch);
    pair.branches.upgrade();
    assertShows("1,1,11", "1,2,20");
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @Test
  void aMergeAfterTheUpgradeLeavesThemAlone() {
    pair.delete(branch, "1,1,10");
    pair.branches.upgrade();
    pair.alterProduction(BY_CODE);
    pair.put(PRODUCTION, "1,4,10", "1,1,11");
    assertShows("1,4,10", "1,2,20");
  }

  @Test
  void aWriteHidesEveryRowThatHasItsKey() {
    pair.ddl(branch, BY_CODE);
    pair.put(PRODUCTION, "1,4,10");
    pair.await(branch);
    pair.delete(branch, "1,1,10");
    pair.put(PRODUCTION, "1,4,40");
    pair.await(branch);
    pair.branches.upgrade();
    assertShows("1,2,20");
  }

  @Test
  void aDeletedRowThatIsSetAsideAtTheUpgradeStaysDeleted() {
    pair.alterProduction("ALTER TABLE t ADD n int DEFAULT 0");
    pair.rebase(branch);
    pair.ddl(branch, BY_CODE + ", ALTER n TYPE smallint");
    pair.delete(branch, "1,1,10,0");
    pair.put(PRODUCTION, "1,1,10,100000");
    pair.await(branch);
    pair.branches.upgrade();
    pair.put(PRODUCTION, "1,1,10,1");
    assertShows("1,2,20,0");
  }

  @Test
  void aDeletedRowDoesNotHideTheOneThatShowsAtItsKeyAtTheUpgrade() {
    pair.ddl(branch, BY_CODE);
    pair.delete(branch, "1,1,10");
    pair.delete(branch, "1,2,20");
    pair.put(PRODUCTION, "1,0,10", "1,3,20");
    pair.await(branch);
    pair.branches.upgrade();
    assertShows("1,0,10");
  }

  @Test
  void aBranchGoesOnAcrossTheDropOfItsKey() {
    pair.alterProduction(BY_CODE);
    pair.await(branch);
    pair.alterProduction("ALTER TABLE t DROP id");
    pair.awaitMirror();
    assertThat(pair.feeding(branch)).isNotEqualTo(Feeding.NEEDS_REBASE);
  }

  @Test
  void aDroppedGeneratedColumnIsComputedFromDefaults() {
    pair.alterProduction(
        "ALTER TABLE t ADD n int DEFAULT 7, ADD g int GENERATED ALWAYS AS (n + 1) STORED");
    pair.rebase(branch);
    pair.alterProduction("ALTER TABLE t DROP g, DROP n");
    pair.put(PRODUCTION, "1,3,30");
    pair.await(branch);
    assertThat(pair.rows(branch)).contains("1,3,30,7,8");
  }
}
