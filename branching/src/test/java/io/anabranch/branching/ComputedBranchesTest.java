package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What branches store when they rewrite a table, and what a merge then costs them. */
@ExtendWith(NewestVersion.class)
final class ComputedBranchesTest {
  private static final String MERGE =
      "DROP INDEX by_b; ALTER TABLE t ALTER a TYPE bigint, ADD tax bigint GENERATED ALWAYS AS (a / 5) STORED; CREATE INDEX by_ba ON t (b, a)";

  private ShardPair pair;

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = new ShardPair(folder);
    pair.deferBuilds();
    pair.ddl(
        PRODUCTION,
        "CREATE TABLE t (k int PRIMARY KEY, a int, b text); CREATE INDEX by_b ON t (b)");
    pair.put(PRODUCTION, "1,10,x", "2,20,y");
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  private DatabaseId branch(String sql) {
    DatabaseId id = pair.branch();
    assertThat(pair.ddl(id, sql)).isEmpty();
    pair.awaitBuilt(id);
    assertThat(pair.verify(id).differences()).isEmpty();
    return id;
  }

  @Test
  void cheapRewritesStoreOnlyTheirNewIndexesAndShareThose() {
    pair.branch();
    Set<TreeId> mirror = pair.storedTrees();
    DatabaseId scaled = branch("ALTER TABLE t ALTER a TYPE numeric(14, 2) USING a * 0.01");
    branch("ALTER TABLE t ADD g int GENERATED ALWAYS AS (a * 100) STORED");
    assertThat(pair.storedTrees()).isEqualTo(mirror);
    assertThat(pair.rowsByIndex(scaled, "by_b")).containsExactly("1,0.10,x", "2,0.20,y");

    String indexed =
        "ALTER TABLE t ADD @ int GENERATED ALWAYS AS (a / 5) STORED; CREATE INDEX ON t (@)";
    branch(indexed.replace("@", "fifth"));
    branch(indexed.replace("@", "tax"));
    assertThat(Sets.difference(pair.storedTrees(), mirror)).hasSize(1);
  }

  @Test
  void equalCostlyColumnsShareACopyAlsoAcrossAMerge() {
    String sql =
        "ALTER TABLE t ADD @ text GENERATED ALWAYS AS (substr(md5(b), 1, 2)) STORED; CREATE INDEX by_hash ON t (@)";
    DatabaseId first = branch(sql.replace("@", "hash"));
    pair.until(() -> pair.storedTrees().size() == 5);
    DatabaseId second = branch(sql.replace("@", "digest"));
    assertThat(pair.storedTrees()).hasSize(5);

    pair.branches.withholdCatchUps(() -> {
      pair.alterProduction(MERGE);
      pair.put(PRODUCTION, "3,30,z,6");
      pair.await(first);
      pair.await(second);
    });
    pair.drop(first);
    assertThat(pair.rowsByIndex(second, "by_hash"))
        .containsExactly("2,20,y,41", "1,10,x,9d", "3,30,z,fb");
    assertThat(pair.verify(second).differences()).isEmpty();
  }

  @Test
  void aRowThatIsSetAsideMakesNoOtherADuplicate() {
    pair.ddl(PRODUCTION, "DROP TABLE t; CREATE TABLE t (s int, k int, a int, PRIMARY KEY (s, k))");
    pair.put(PRODUCTION, "1,1,1");
    DatabaseId id = branch("ALTER TABLE t ALTER a TYPE smallint; CREATE UNIQUE INDEX ON t (s)");
    pair.put(PRODUCTION, "3,1,70000", "3,2,40");
    pair.await(id);
    assertThat(pair.misfits(id)).containsExactly("3 22003");

    pair.put(PRODUCTION, "3,1,30");
    pair.await(id);
    assertThat(pair.misfits(id)).containsExactly("3 23505");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", ADD g int GENERATED ALWAYS AS (k / 2) STORED"})
  void aConstraintThatProductionDropsIsGuardedBesideRowsThatAreSetAside(String copy) {
    pair.alterProduction("ALTER TABLE t ALTER a SET NOT NULL");
    DatabaseId id = branch("ALTER TABLE t ALTER a TYPE smallint");
    pair.put(PRODUCTION, "3,70000,z");
    pair.alterProduction("ALTER TABLE t ALTER a DROP NOT NULL" + copy);
    String half = copy.isEmpty() ? "" : ",1";

    pair.put(PRODUCTION, "3,30,z" + half, "2,null,y" + half);
    pair.await(id);
    assertThat(pair.misfits(id)).containsExactly("2 23502");
    assertThat(pair.warns(id)).isTrue();
  }

  @Test
  void aMergeHoldsNoBranchAndLeavesNoCopyOfTheOldRows() {
    DatabaseId plain = pair.branch();
    DatabaseId scaled = branch("ALTER TABLE t ALTER a TYPE numeric(14, 2)");
    DatabaseId checked =
        branch("ALTER TABLE t ADD g int GENERATED ALWAYS AS (a * 100) STORED, ADD CHECK (a <> 7)");
    DatabaseId merging = branch(MERGE);
    pair.put(PRODUCTION, "3,7,w", "4,2000000000,w");
    pair.awaitMirror();
    Set<TreeId> before = pair.storedTrees();

    pair.branches.withholdCatchUps(() -> {
      pair.mergeWithoutRebase(merging);
      pair.put(PRODUCTION, "5,5000000000,v,1000000000");
      for (DatabaseId id : List.of(plain, scaled, checked, merging)) {
        pair.await(id);
        assertThat(pair.feeding(id)).isEqualTo(Feeding.LIVE);
        assertThat(pair.verify(id).differences()).isEmpty();
      }
    });
    // The mirror has built only the new rows, and they replace the old.
    assertThat(Sets.difference(pair.storedTrees(), before)).hasSize(1);
    assertThat(pair.storedTrees()).hasSameSizeAs(before);
    assertThat(pair.misfits(plain)).containsExactly("5 22003");
    assertThat(pair.misfits(checked)).containsExactly("3 23514", "4 22003", "5 22003");
    assertThat(pair.rowsByIndex(scaled, "by_b")).startsWith("5,5000000000.00,v");
    assertThat(pair.rowsByIndex(merging, "by_ba")).startsWith("5,5000000000,v,1000000000");
  }
}
