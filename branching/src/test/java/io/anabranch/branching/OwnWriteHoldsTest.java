package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.BranchRequests.Await;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.role.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An own write keeps its hold on one row, whichever side changes its key. */
class OwnWriteHoldsTest {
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
  void aDeleteOfARowThatProductionLacksIsHeldAcrossANewKey() {
    pair.delete(branch, "1,1,10,p");
    pair.delete(branch, "1,2,20,p");
    pair.delete(PRODUCTION, "1,1,10,p");
    pair.delete(PRODUCTION, "1,2,20,p");
    pair.put(PRODUCTION, "1,4,20,p");
    pair.alterProduction(BY_CODE);
    pair.await(branch);
    pair.rebase(branch);
    pair.put(PRODUCTION, "1,1,10,p");
    assertShows("1,3,30,p", "1,4,20,p");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        BY_CODE,
        BY_CODE + ", ALTER v TYPE text USING v || ''",
        "ALTER TABLE t ALTER id TYPE bigint USING id * 100"
      })
  void aRebaseMovesTheKeysInSlices(String newKey) {
    List<String> rows =
        IntStream.range(100, 6_100).mapToObj(i -> "1," + i + "," + i + ",p").toList();
    pair.insertTogether(rows);
    pair.await(branch);
    pair.deleteTogether(branch, rows);
    pair.delete(PRODUCTION, rows.getFirst());
    pair.alterProduction(newKey);
    pair.awaitMirror();
    pair.branches.watchWrites();
    pair.rebase(branch);
    assertThat(pair.branches.mostWrites()).isBetween(1, 5_001);
    pair.await(branch);
    assertThat(pair.rows(branch)).hasSize(3);
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", ALTER v TYPE text USING v || ''"})
  void aWriteAfterTheKeysHaveMovedKeepsItsHold(String rewrite) {
    pair.alterProduction(BY_CODE + rewrite);
    pair.put(PRODUCTION, "1,1,11,p");
    pair.delete(PRODUCTION, "1,1,10,p");
    pair.awaitMirror();
    pair.rebaseAround(
        branch,
        () -> {
          pair.delete(branch, "1,1,10,p");
          pair.put(branch, "1,2,21,own");
        });
    pair.put(PRODUCTION, "1,5,21,p");
    assertShows("1,2,21,own", "1,3,30,p");
  }

  @Test
  void aMergeOfTheKeyOfManyOwnWritesMovesThemInSlicesToo() {
    List<String> rows =
        IntStream.range(100, 6_100).mapToObj(i -> "1," + i + "," + i + ",p").toList();
    pair.insertTogether(rows);
    pair.ddl(branch, BY_CODE);
    pair.await(branch);
    pair.deleteTogether(branch, rows);
    pair.branches.watchWrites();
    pair.mergeWithoutRebase(branch);
    pair.await(branch);
    pair.rebaseAround(
        branch,
        () -> {
          pair.delete(branch, "1,1,10,p");
          pair.put(branch, "1,7,20,own", "1,8,80,own");
        });
    assertThat(pair.branches.mostWrites()).isBetween(1, 10_001);
    assertShows("1,7,20,own", "1,3,30,p", "1,8,80,own");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aPausedRebaseHoldsEachRowAmongThePausedOnesAndInProduction(boolean pausesFirst) {
    pair.delete(branch, "1,1,10,p");
    if (!pausesFirst) {
      pair.alterProduction(BY_CODE);
      pair.await(branch);
    }
    pair.pause(branch);
    if (pausesFirst) {
      pair.alterProduction(BY_CODE);
    }
    pair.delete(PRODUCTION, "1,1,10,p");
    pair.put(PRODUCTION, "1,1,11,p", "1,4,10,p", "1,7,20,p");
    pair.awaitMirror();
    pair.rebase(branch);
    pair.delete(branch, "1,2,20,p");
    assertThat(pair.rows(branch)).containsExactly("1,3,30,p");
    assertThat(pair.verify(branch).differences()).isEmpty();
    pair.resume(branch);
    assertShows("1,3,30,p", "1,4,10,p");
    pair.pause(branch);
    assertShows("1,3,30,p", "1,4,10,p");
  }

  @Test
  void aRowThatIsHeldUnderTwoKeysCountsOnce() {
    LongSupplier counted = () -> pair.ask(new Await(branch, 0, 0)).ownRows();
    pair.delete(branch, "1,1,10,p");
    pair.delete(branch, "1,2,20,p");
    pair.pause(branch);
    pair.put(PRODUCTION, "1,1,11,p", "1,2,21,p");
    pair.alterProduction(BY_CODE);
    pair.awaitMirror();
    pair.rebase(branch);
    assertThat(counted.getAsLong()).isEqualTo(2);
    pair.put(branch, "1,5,11,own");
    assertThat(counted.getAsLong()).as("a key that counted only after the pause").isEqualTo(3);
    pair.resume(branch);
    pair.await(branch);
    assertThat(counted.getAsLong()).isEqualTo(2);
    pair.put(branch, "1,6,10,own");
    assertThat(counted.getAsLong()).as("a key that counted only in the pause").isEqualTo(3);
    pair.pause(branch);
    assertThat(counted.getAsLong()).isEqualTo(3);
    assertShows("1,3,30,p", "1,5,11,own", "1,6,10,own");
  }

  @ParameterizedTest
  @ValueSource(strings = {"merge", "revert", "resume", "own key"})
  void keysMoveInSlicesWithoutARebase(String occasion) {
    List<String> rows =
        IntStream.range(100, 6_100).mapToObj(i -> "1," + i + "," + -i + ",p").toList();
    pair.insertTogether(rows);
    pair.await(branch);
    pair.deleteTogether(branch, rows);
    if (!occasion.equals("own key")) {
      pair.ddl(branch, BY_CODE);
    }
    if (occasion.equals("resume")) {
      pair.pause(branch);
    }
    pair.branches.watchWrites();
    SchemaChange revert = pair.mergeKept(BY_CODE);
    pair.awaitMirror();
    switch (occasion) {
      case "revert" -> pair.alterProduction(revert);
      case "resume" -> pair.resume(branch);
      case "own key" -> pair.ddl(branch, BY_CODE);
      default -> {}
    }
    pair.delete(branch, "1,1,10,p");
    assertShows("1,2,20,p", "1,3,30,p");
    assertThat(pair.branches.mostWrites()).isBetween(1, 5_001);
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

  @ParameterizedTest
  @ValueSource(strings = {"a, code", "a, v, code"})
  void aLongMoveGoesByTheRowsOfTheSwap(String ownKey) {
    List<String> rows =
        IntStream.range(100, 9_100).mapToObj(i -> "1," + i + "," + i + ",p").toList();
    pair.insertTogether(rows);
    pair.ddl(branch, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (" + ownKey + ")");
    pair.await(branch);
    pair.deleteTogether(branch, rows);
    pair.whileMirrorIsCutOff(() -> {
      pair.alterProduction(BY_CODE);
      pair.put(PRODUCTION, "1,-1,9099,p");
    });
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p");
  }

  @Test
  void aLateWriteToAMovedRowIsSearchedForBeforeTheSwap() {
    pair.alterProduction(BY_CODE + ", ALTER v TYPE text USING v || ''");
    pair.delete(PRODUCTION, "1,1,10,p");
    pair.delete(PRODUCTION, "1,2,20,p");
    pair.put(PRODUCTION, "1,1,11,p", "1,2,21,p");
    pair.awaitMirror();
    pair.rebaseAround(
        branch,
        () -> {
          List<RowChange> first = List.of(pair.deleteLater(branch, "1,1,10,p"));
          assertThat(pair.holdsFor(branch, shown -> shown.putsSwitchBack(first))).isTrue();
          assertThat(pair.staysPlannedAfter(branch, first)).isFalse();
          pair.until(() -> pair.holdsFor(branch, Database::switchPlanned));
          List<RowChange> second = List.of(pair.deleteLater(branch, "1,2,20,p"));
          assertThat(pair.holdsFor(branch, shown -> shown.putsSwitchBack(second))).isFalse();
          assertThat(pair.staysPlannedAfter(branch, second)).isTrue();
        });
    assertShows("1,3,30,p");
  }

  @Test
  void aDeleteWhileProductionLacksTheTableIsHeldAcrossANewKey() {
    pair.put(branch, "1,5,50,own");
    SchemaChange revert = pair.mergeKept("DROP TABLE t");
    pair.await(branch);
    pair.delete(branch, "1,5,50,own");
    pair.alterProduction(revert);
    pair.alterProduction(BY_CODE);
    pair.await(branch);
    pair.rebase(branch);
    pair.put(PRODUCTION, "1,5,50,p");
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p");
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
  void aCommitHidesTheRowThatItFoundWithoutTheOldKey() {
    pair.ddl(branch, BY_CODE);
    pair.ddl(branch, "ALTER TABLE t DROP id");
    RowChange delete = pair.deleteLater(branch, "1,10,p");
    pair.put(PRODUCTION, "1,1,11,p", "1,3,10,other");
    pair.await(branch);
    pair.commit(branch, List.of(delete));
    assertShows("1,20,p", "1,10,other");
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsMoveOnlyOnceAPreparedCommitHasConcluded(boolean paused) {
    pair.ddl(branch, BY_CODE);
    RowChange delete = pair.deleteLater(branch, "1,1,10,p");
    pair.put(PRODUCTION, "1,1,11,changed");
    pair.await(branch);
    if (paused) {
      pair.pause(branch);
    }
    pair.branches.committing = true;
    pair.alterProduction("ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, id, v)");
    pair.awaitMirror();
    pair.resume(branch);
    pair.until(() ->
        pair.feeding(branch) == Feeding.LIVE
            || pair.branches.get(() -> pair.branches.role.isAboutToRename(branch)));
    pair.commit(branch, List.of(delete));
    pair.branches.committing = false;
    assertShows("1,2,20,p", "1,3,30,p");
  }

  @Test
  void anInsertUnderAWiderKeyHidesNothing() {
    pair.ddl(branch, WIDER);
    pair.put(branch, "1,1,11,own");
    assertShows("1,1,10,p", "1,1,11,own", "1,2,20,p", "1,3,30,p");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", ALTER v TYPE text USING v || ''"})
  void aRebaseOntoAWiderKeyHoldsOnlyTheRowsThatWereWritten(String rewrite) {
    pair.put(branch, "1,1,10,own");
    pair.delete(branch, "1,2,20,p");
    pair.alterProduction(WIDER + rewrite);
    pair.put(PRODUCTION, "1,1,9,p", "1,1,11,p", "1,2,19,p");
    pair.awaitMirror();
    pair.until(() -> pair.feeding(branch) != Feeding.CATCHING_UP);
    pair.rebase(branch);
    assertShows("1,1,9,p", "1,1,10,own", "1,1,11,p", "1,2,19,p", "1,3,30,p");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a) | 1,3,30,p",
        "ALTER id TYPE int USING id / 2 | 1,1,30,p"
      })
  void aDeletedDuplicateDoesNotHideTheRowThatGetsItsKey(String narrowing, String survivor) {
    for (DatabaseId side : List.of(branch, PRODUCTION)) {
      pair.delete(side, "1,1,10,p");
      pair.delete(side, "1,2,20,p");
    }
    pair.await(branch);
    assertThat(pair.ddl(branch, "ALTER TABLE t " + narrowing)).isEmpty();
    pair.merge(branch);
    assertShows(survivor);
  }

  @Test
  void aSharedKeyThatIsRevertedLeavesNoTrace() {
    pair.ddl(branch, BY_CODE);
    pair.delete(branch, "1,1,10,p");
    SchemaChange revert = pair.mergeKept(BY_CODE);
    pair.await(branch);
    pair.alterProduction(revert);
    pair.await(branch);
    pair.put(PRODUCTION, "1,1,11,p", "1,4,10,p");
    assertShows("1,2,20,p", "1,3,30,p", "1,4,10,p");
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
  void aRebaseOntoAWiderKeyHoldsWhatEachWriteFound() {
    pair.put(branch, "1,1,15,own", "1,7,75,own", "1,2,25,own");
    pair.alterProduction(WIDER);
    pair.put(PRODUCTION, "1,1,9,p", "1,7,70,p", "1,2,19,p");
    pair.await(branch);
    pair.delete(branch, "1,2,25,own");
    pair.rebase(branch);
    assertShows("1,1,9,p", "1,1,15,own", "1,2,19,p", "1,3,30,p", "1,7,70,p", "1,7,75,own");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER code TYPE text",
        "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code, v)",
        "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, id)"
      })
  void aChangeOfKeyUncoversNoRowThatAnOwnRowMasks(String change) {
    pair.ddl(branch, BY_CODE);
    pair.put(branch, "1,5,50,own");
    pair.put(PRODUCTION, "1,5,50,p");
    pair.await(branch);
    assertThat(pair.ddl(branch, "ALTER TABLE t " + change)).isEmpty();
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p", "1,5,50,own");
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

  @ParameterizedTest
  @ValueSource(strings = {"ALTER TABLE t ALTER id TYPE numeric", BY_CODE})
  void ownDeletesInATableThatBothSidesCreateOutlastItsNewKey(String newKey) {
    String create =
        "CREATE TABLE t (a int, id int, code int NOT NULL, v text, PRIMARY KEY (a, id))";
    pair.alterProduction("DROP TABLE t");
    pair.rebase(branch);
    pair.ddl(branch, create);
    pair.put(branch, "1,1,10,own", "1,2,20,own", "1,3,30,own");
    boolean converts = !newKey.equals(BY_CODE);
    if (converts) {
      pair.delete(branch, "1,2,20,own");
    }
    pair.ddl(branch, newKey);
    if (!converts) {
      pair.delete(branch, "1,2,20,own");
    }
    pair.delete(branch, "1,3,30,own");
    pair.alterProduction(create);
    pair.alterProduction(newKey);
    pair.put(PRODUCTION, "1,1,10,p", "1,2,20,p", "1,3,30,p", "1,4,40,p");
    pair.awaitMirror();
    pair.rebase(branch);
    assertShows("1,1,10,own", "1,4,40,p");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsFollowAnEnumValueThatARebaseRenumbers(boolean bothCreate) {
    String create = "CREATE TABLE t (id int, kind kind, v text, PRIMARY KEY (id, kind))";
    pair.alterProduction("DROP TABLE t; CREATE TYPE kind AS ENUM ('a')");
    if (!bothCreate) {
      pair.alterProduction(create);
    }
    pair.rebase(branch);
    pair.ddl(branch, "ALTER TYPE kind ADD VALUE 'q'");
    pair.alterProduction("ALTER TYPE kind ADD VALUE 'p'; ALTER TYPE kind ADD VALUE 'q'");
    if (bothCreate) {
      pair.ddl(branch, create);
      pair.alterProduction(create);
    }
    pair.put(branch, "1,q,own", "2,q,own");
    pair.delete(branch, "2,q,own");
    pair.put(PRODUCTION, "1,p,other", "1,q,replaced", "2,p,other", "2,q,deleted");
    pair.awaitMirror();
    pair.rebase(branch);
    pair.await(branch);
    assertThat(pair.rows(branch))
        .map(row -> row.substring(row.lastIndexOf(',') + 1))
        .containsExactly("other", "own", "other");
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @Test
  void aRebaseFindsHeldRowsByTheirRewrittenKey() {
    pair.delete(branch, "1,1,10,p");
    pair.put(branch, "1,5,50,own", "1,6,60,own");
    pair.alterProduction(BY_CODE + ", ALTER id TYPE bigint USING id + 2");
    pair.put(PRODUCTION, "1,9,10,p", "1,3,11,p", "1,7,50,p", "1,8,61,p");
    pair.awaitMirror();
    pair.rebase(branch);
    assertShows("1,9,10,p", "1,4,20,p", "1,5,30,p", "1,7,50,own", "1,8,60,own");
  }

  @Test
  void aLateDeleteFindsItsRowByItsRewrittenKey() {
    pair.alterProduction(BY_CODE + ", ALTER id TYPE bigint USING id + 2");
    pair.put(PRODUCTION, "1,9,10,p", "1,3,11,p");
    pair.awaitMirror();
    pair.rebaseAround(branch, () -> pair.delete(branch, "1,1,10,p"));
    assertShows("1,9,10,p", "1,4,20,p", "1,5,30,p");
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
