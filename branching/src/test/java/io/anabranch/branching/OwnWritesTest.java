package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.BranchRequests.Await;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch knows a row by the primary key in its own schema, whatever key production has. */
class OwnWritesTest {
  private static final String BY_CODE =
      "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)";

  private static final String WIDER =
      "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, id, code)";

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
  void aMergedWiderKeyHidesNoSiblingBeforeTheRebase() {
    List<String> rows = IntStream.range(100, 2_200).mapToObj(i -> "1," + i + ",0,p").toList();
    pair.insertTogether(rows);
    pair.ddl(branch, WIDER);
    pair.await(branch);
    pair.deleteTogether(branch, rows);
    pair.mergeWithoutRebase(branch);
    pair.await(branch);
    pair.put(PRODUCTION, "1,100,1,p");
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p", "1,100,1,p");
  }

  @Test
  void anOwnInsertThatHidesARowByItsSerialKeyIsListed() {
    pair.alterProduction("DROP TABLE t");
    pair.alterProduction("CREATE TABLE t (id serial PRIMARY KEY, v text)");
    pair.put(PRODUCTION, "1,p", "2,p");
    pair.rebase(branch);
    pair.await(branch);
    pair.delete(branch, "2,p");
    pair.put(branch, "1,own", "2,own", "7,own", "7,again");
    assertThat(pair.warns(branch)).isFalse();
    pair.put(PRODUCTION, "7,p");
    assertShows("1,own", "2,own", "7,again");
    assertThat(pair.misfits(branch)).containsExactly("7 23505");
    assertThat(pair.warns(branch)).isTrue();
  }

  @Test
  void anOwnTextKeyHidesNoEqualNumber() {
    pair.alterProduction("ALTER TABLE t ALTER id TYPE numeric");
    pair.put(PRODUCTION, "1,2.50,25,p");
    pair.rebase(branch);
    pair.ddl(branch, "ALTER TABLE t ALTER id TYPE text");
    pair.put(branch, "1,2.5,26,own");
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p", "1,2.50,25,p", "1,2.5,26,own");
  }

  @Test
  void aCommitThatIsLoggedBehindProductionsNewKeyHidesTheRowThatItFound() {
    pair.ddl(branch, BY_CODE);
    RowChange delete = pair.deleteLater(branch, "1,1,10,p");
    pair.put(PRODUCTION, "1,1,10,changed");
    pair.alterProduction("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, id, v)");
    pair.await(branch);
    pair.commit(branch, List.of(delete));
    assertShows("1,2,20,p", "1,3,30,p");
  }

  @Test
  void anInsertUnderAWiderKeyHidesNothing() {
    pair.ddl(branch, WIDER);
    pair.put(branch, "1,1,11,own");
    assertShows("1,1,10,p", "1,1,11,own", "1,2,20,p", "1,3,30,p");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"a, id, code | 2100", "a, code, id | 0"})
  void aWriteLeavesItsSiblingUnderProductionsWiderKeyAlone(String key, int written) {
    List<String> rows =
        IntStream.range(100, 100 + written).mapToObj(i -> "1," + i + ",0,p").toList();
    pair.put(PRODUCTION, "1,4,40,p");
    pair.insertTogether(Stream.concat(Stream.of("1,5,50,p"), rows.stream()).toList());
    pair.ddl(branch, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (" + key + ")");
    pair.await(branch);
    pair.deleteTogether(branch, rows);
    pair.delete(branch, "1,5,50,p");
    RowChange open = pair.deleteLater(branch, "1,4,40,p");
    pair.alterProduction(WIDER);
    pair.put(PRODUCTION, "1,1,11,p", "1,4,41,p", "1,5,51,p");
    pair.await(branch);
    pair.put(branch, "1,1,10,own");
    pair.commit(branch, List.of(open));
    assertShows("1,1,10,own", "1,1,11,p", "1,2,20,p", "1,3,30,p", "1,4,41,p", "1,5,51,p");
  }

  @Test
  void anOwnRowThatSharesOnlyTheNewKeyStopsTheRebase() {
    pair.put(branch, "1,5,20,own");
    pair.alterProduction(BY_CODE + ", ALTER id TYPE bigint USING id + 2");
    pair.awaitMirror();
    assertThat(pair.tryRebase(branch)).hasSize(1);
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
  void anotherBranchsNewKeyWritesNoHiddenKey() {
    pair.delete(branch, "1,1,10,p");
    long before = pair.hiddenDigest(branch);
    pair.alterProduction(BY_CODE);
    assertShows("1,2,20,p", "1,3,30,p");
    assertThat(pair.hiddenDigest(branch)).isEqualTo(before);
  }

  private static void assertRefused(List<Misfit> misfits) {
    assertThat(misfits).containsExactly(Misfit.ofHiddenRows("t"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BY_CODE,
        WIDER,
        "ALTER TABLE t ALTER id TYPE numeric",
        "ALTER TABLE t ALTER id TYPE bigint USING id + 0 * code"
      })
  void aNewKeyIsRefusedUntilTheTableIsReset(String newKey) {
    pair.delete(branch, "1,1,10,p");
    assertRefused(pair.ddl(branch, newKey));
    assertShows("1,2,20,p", "1,3,30,p");

    pair.resetTable(branch);
    pair.put(branch, "1,2,20,own");
    pair.alterProduction(newKey);
    pair.awaitMirror();
    assertRefused(pair.tryRebase(branch));
    assertThat(pair.rows(branch)).containsExactly("1,1,10,p", "1,2,20,own", "1,3,30,p");

    pair.resetTable(branch);
    pair.rebase(branch);
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p");
  }

  @Test
  void aKeyMayBeWidenedIfItKeepsItsBytes() {
    pair.delete(branch, "1,1,10,p");
    assertThat(pair.ddl(branch, "ALTER TABLE t ALTER id TYPE bigint")).isEmpty();
    pair.merge(branch);
    assertShows("1,2,20,p", "1,3,30,p");
  }

  @Test
  void aDeleteStopsANewKeyThoughProductionLacksTheRowForAWhile() {
    pair.delete(branch, "1,1,10,p");
    SchemaChange revert = pair.mergeKept("DROP TABLE t");
    pair.await(branch);
    assertRefused(pair.ddl(branch, BY_CODE));
    pair.alterProduction(revert);
    assertShows("1,2,20,p", "1,3,30,p");
  }

  @Test
  void anInsertStopsANewKeyOnlyWhileItHidesARow() {
    pair.put(branch, "1,5,50,own", "1,5,50,again", "1,6,60,own");
    pair.delete(branch, "1,6,60,own");
    assertThat(pair.ddl(branch, BY_CODE)).isEmpty();

    pair.put(PRODUCTION, "1,7,50,p");
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p", "1,5,50,again");
    assertRefused(pair.ddl(branch, WIDER));

    pair.delete(branch, "1,5,50,again");
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p");
    assertRefused(pair.ddl(branch, WIDER));
  }

  @Test
  void eachOwnRowCountsOnceAfterANewKey() {
    pair.put(branch, "1,5,50,own", "1,6,60,own", "1,7,70,own");
    assertThat(pair.ddl(branch, WIDER)).isEmpty();
    assertThat(pair.ddl(branch, BY_CODE)).isEmpty();
    pair.delete(branch, "1,1,10,p");
    pair.put(branch, "1,5,50,again");
    assertThat(pair.ask(new Await(branch, 0, 0)).ownRows()).isEqualTo(4);
    assertShows("1,2,20,p", "1,3,30,p", "1,5,50,again", "1,6,60,own", "1,7,70,own");
  }

  @Test
  void onlyACommitThatHidesARowStopsAnArmedChangeOfKey() {
    pair.put(branch, "1,5,50,own");
    pair.alterProduction(BY_CODE);
    pair.await(branch);
    pair.rebaseAround(
        branch,
        () -> {
          assertThat(pair.stopsSwitch(branch, pair.deleteLater(branch, "1,1,10,p"))).isTrue();
          assertThat(pair.stopsSwitch(branch, pair.deleteLater(branch, "1,5,50,own"))).isFalse();
        });
  }

  @Test
  void aRowWithAnotherValueOfTheBranchsKeyIsAnotherRow() {
    pair.ddl(branch, BY_CODE);
    RowChange delete = pair.deleteLater(branch, "1,1,10,p");
    pair.put(PRODUCTION, "1,1,11,p", "1,4,10,p");
    pair.await(branch);
    pair.commit(branch, List.of(delete));
    assertShows("1,1,11,p", "1,2,20,p", "1,3,30,p");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theMergeOfTheBranchsOwnKeyLeavesItsHiddenKeysAlone(boolean paused) {
    pair.ddl(branch, BY_CODE);
    pair.delete(branch, "1,1,10,p");
    pair.put(branch, "1,2,20,own");
    long before = pair.hiddenDigest(branch);
    if (paused) {
      pair.pause(branch);
    }
    pair.mergeWithoutRebase(branch);
    pair.put(PRODUCTION, "1,100,10,p", "1,200,20,p", "1,1,30,p");
    pair.awaitMirror();
    pair.rebase(branch);
    pair.resume(branch);
    assertShows("1,2,20,own", "1,1,30,p");
    assertThat(pair.hiddenDigest(branch)).isEqualTo(before);
  }

  @Test
  void aHiddenRowThatCannotBeConvertedStopsNoEdit() {
    pair.ddl(branch, BY_CODE);
    pair.put(branch, "1,1,10,1", "1,2,20,2");
    pair.delete(branch, "1,3,30,p");
    assertThat(pair.ddl(branch, "ALTER TABLE t ALTER v TYPE int USING v::int")).isEmpty();
    assertShows("1,1,10,1", "1,2,20,2");
  }

  @Test
  void aTableOfTheBranchsOwnTakesAnyKeyAndHidesRowsOnceProductionHasIt() {
    String create =
        "CREATE TABLE t (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))";
    pair.alterProduction("DROP TABLE t");
    pair.rebase(branch);
    pair.ddl(branch, create);
    pair.put(branch, "1,1,10,own", "1,2,20,own", "1,3,30,own");
    pair.delete(branch, "1,3,30,own");
    assertThat(pair.ddl(branch, BY_CODE)).isEmpty();
    pair.delete(branch, "1,2,20,own");
    pair.alterProduction(create);
    pair.alterProduction(BY_CODE);
    pair.put(PRODUCTION, "1,1,10,p", "1,2,20,p", "1,4,40,p");
    pair.awaitMirror();
    pair.rebase(branch);
    assertShows("1,1,10,own", "1,4,40,p");
  }

  @Test
  void aRebaseThatRenumbersAnEnumInTheKeyChangesThatKey() {
    pair.alterProduction("DROP TABLE t; CREATE TYPE kind AS ENUM ('a')");
    pair.alterProduction("CREATE TABLE t (id int, kind kind, v text, PRIMARY KEY (id, kind))");
    pair.rebase(branch);
    pair.ddl(branch, "ALTER TYPE kind ADD VALUE 'q'");
    pair.alterProduction("ALTER TYPE kind ADD VALUE 'p'; ALTER TYPE kind ADD VALUE 'q'");
    pair.put(branch, "1,q,own");
    pair.put(PRODUCTION, "1,p,other", "1,q,replaced");
    pair.await(branch);
    assertThat(pair.tryRebase(branch)).hasSize(1);
  }

  @Test
  void aBranchHoldsOnceProductionHasDroppedItsKey() {
    pair.delete(branch, "1,1,10,p");
    pair.alterProduction(BY_CODE);
    pair.await(branch);
    pair.alterProduction("ALTER TABLE t DROP id");
    pair.awaitMirror();
    assertThat(pair.feeding(branch)).isEqualTo(Feeding.NEEDS_REBASE);
    assertRefused(pair.tryRebase(branch));
    assertThat(pair.rows(branch)).containsExactly("1,2,20,p", "1,3,30,p");
  }
}
