package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.protocol.DatabaseId;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A column is narrowed and widened again, by a merge or by the branch itself. */
@ExtendWith(NewestVersion.class)
class TypesOnTheWayTest {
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

  @ParameterizedTest
  @CsvSource({
    "code, integer",
    "code, bigint",
    "code, numeric",
    "code, text",
    "id, integer",
    "id, bigint"
  })
  void aValueNeedNotFitATypeAtWhichAMergeStopped(String column, String last) {
    DatabaseId indexed = pair.branch();
    assertThat(pair.ddl(indexed, "CREATE INDEX ON t (code)")).isEmpty();
    DatabaseId copied = pair.branch();
    assertThat(pair.ddl(copied, "ALTER TABLE t ALTER v TYPE text USING md5(v)")).isEmpty();
    pair.alterProduction(
        "ALTER TABLE t ALTER %1$s TYPE smallint; ALTER TABLE t ALTER %1$s TYPE %2$s"
            .formatted(column, last));
    pair.put(PRODUCTION, "1,100000,100000,p");
    for (DatabaseId older : List.of(branch, indexed, copied)) {
      pair.await(older);
      assertThat(pair.rows(older)).anyMatch(row -> row.startsWith("1,100000,100000,"));
      assertThat(pair.verify(older).differences()).isEmpty();
      assertThat(pair.ddl(older, "ALTER TABLE t ADD note text")).isEmpty();
      assertThat(pair.rows(older)).hasSize(4);
      assertThat(pair.misfits(older)).isEmpty();
      assertThat(pair.verify(older).differences()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "code, integer",
    "code, bigint",
    "code, numeric",
    "code, text",
    "id, integer",
    "id, bigint"
  })
  void norDoesSuchAValueBlockTheRevert(String column, String last) {
    pair.put(branch, "1,1,11,own", "2,1,5,own");
    DatabaseId copied = pair.branch();
    assertThat(pair.ddl(copied, "ALTER TABLE t ALTER v TYPE text USING upper(v)")).isEmpty();
    SchemaChange revert =
        pair.mergeKept(
            "ALTER TABLE t ALTER %1$s TYPE smallint; ALTER TABLE t ALTER %1$s TYPE %2$s"
                .formatted(column, last));
    pair.put(PRODUCTION, "1,100000,100000,p");
    DatabaseId later = pair.branch();
    pair.alterProduction(revert);
    pair.put(PRODUCTION, "1,200000,200000,p");

    assertThat(pair.rows(PRODUCTION)).hasSize(5).contains("1,100000,100000,p");
    assertShows(
        "1,1,11,own",
        "2,1,5,own",
        "1,2,20,p",
        "1,3,30,p",
        "1,100000,100000,p",
        "1,200000,200000,p");
    pair.await(copied);
    assertThat(pair.rows(copied)).hasSize(5).contains("1,100000,100000,P", "1,200000,200000,P");
    assertThat(pair.verify(copied).differences()).isEmpty();
    pair.await(later);
    assertThat(pair.rows(later)).hasSize(5);
  }

  @Test
  void theEndOfADayInAnArrayComesBackFromAnInterval() {
    pair.alterProduction("ALTER TABLE t ALTER v TYPE time[] USING '{24:00}'");
    String end = pair.rows(PRODUCTION).getFirst().substring("1,1,10,".length());
    SchemaChange revert = pair.mergeKept("ALTER TABLE t ALTER v TYPE interval[]");
    pair.put(PRODUCTION, "1,4,40,{24:00:00}");
    pair.alterProduction(revert);
    assertThat(pair.rows(PRODUCTION)).hasSize(4).contains("1,4,40," + end);
  }

  @Test
  void aRevertedMergeLeavesNoSuchStop() {
    pair.alterProduction(
        pair.mergeKept(
            "ALTER TABLE t ALTER code TYPE smallint; ALTER TABLE t ALTER code TYPE bigint"));
    pair.put(PRODUCTION, "1,4,100000,p");
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p", "1,4,100000,p");
    assertThat(pair.misfits(branch)).isEmpty();
  }

  @Test
  void aValueMustStillFitTheOldTypeAndTheBranchsOwnStops() {
    DatabaseId stopping = pair.branch();
    pair.ddl(
        stopping, "ALTER TABLE t ALTER code TYPE smallint; ALTER TABLE t ALTER code TYPE bigint");
    pair.put(PRODUCTION, "1,4,100000,p");
    pair.await(stopping);
    assertThat(pair.rows(stopping)).hasSize(3);
    assertThat(pair.misfits(stopping)).hasSize(1);

    pair.put(PRODUCTION, "1,4,40,p");
    pair.alterProduction(
        "ALTER TABLE t ALTER code TYPE smallint; ALTER TABLE t ALTER code TYPE bigint");
    pair.put(PRODUCTION, "1,5,5000000000,p");
    pair.await(branch);
    assertThat(pair.rows(branch)).hasSize(4);
    assertThat(pair.misfits(branch)).hasSize(1);
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @Test
  void anAnchorOfVersion6KeepsTheWayThatItsReplicasPlanned() {
    pair.copies(branch, true);
    pair.alterProduction(
        "ALTER TABLE t ALTER code TYPE smallint; ALTER TABLE t ALTER code TYPE bigint");
    pair.put(PRODUCTION, "1,4,100000,p");
    assertShows("1,1,10,p", "1,2,20,p", "1,3,30,p");
    assertThat(pair.misfits(branch)).hasSize(1);
  }
}
