package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a branch cannot compute from production's later rows stops that branch at most. */
class LaterMergesTest {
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

  private static String recoding(int arms) {
    return IntStream.range(0, arms)
        .mapToObj(n -> "WHEN code = " + n + " THEN " + (n + 1))
        .collect(Collectors.joining(" ", "CASE ", " ELSE 0 END"));
  }

  @Test
  void aBranchFromBeforeAMergeOfTimeToTextIsFedWithoutBeingShed() {
    pair.alterProduction("ALTER TABLE t ADD at time");
    DatabaseId older = pair.branch();
    pair.alterProduction("ALTER TABLE t ALTER at TYPE text");
    pair.await(older);
    var shed = new AtomicBoolean();
    Failpoints.listen(point -> shed.compareAndSet(false, point.equals("feed.shedding")));
    try {
      pair.put(PRODUCTION, "1,4,40,p,12:30:00");
      pair.await(older);
      assertThat(shed.get()).isFalse();
      assertThat(pair.rows(older)).hasSize(4);
    } finally {
      Failpoints.listen(null);
    }
  }

  @Test
  void aBranchWhoseConversionsGrowTooLargeHoldsUntilItsRebase() {
    assertThat(pair.ddl(branch, "ALTER TABLE t ADD r int USING " + recoding(2100))).isEmpty();
    pair.alterProduction("ALTER TABLE t ALTER code TYPE bigint");
    pair.awaitMirror();
    assertThat(pair.feeding(branch)).isEqualTo(Feeding.NEEDS_REBASE);
    assertThat(pair.rows(branch)).containsExactly("1,1,10,p,11", "1,2,20,p,21", "1,3,30,p,31");
  }

  @Test
  void aBranchHoldsOnceProductionHasDroppedAColumnOfItsOwnKey() {
    String rekey = "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, %s)";
    assertThat(pair.ddl(branch, rekey.formatted("code"))).isEmpty();
    pair.alterProduction("ALTER TABLE t DROP code");
    pair.put(PRODUCTION, "1,4,p");
    pair.awaitMirror();
    assertThat(pair.feeding(branch)).isEqualTo(Feeding.NEEDS_REBASE);
    assertThat(pair.rows(branch)).containsExactly("1,1,10,p", "1,2,20,p", "1,3,30,p");

    assertThat(pair.ddl(branch, rekey.formatted("id") + ", DROP code")).isEmpty();
    pair.await(branch);
    assertThat(pair.feeding(branch)).isEqualTo(Feeding.LIVE);
    assertThat(pair.rows(branch)).hasSize(4);
  }

  @Test
  void ddlThatWouldGrowThemTooLargeIsRefused() {
    pair.alterProduction("ALTER TABLE t ALTER code TYPE bigint");
    pair.await(branch);
    assertThat(pair.ddl(branch, "ALTER TABLE t ADD r int USING " + recoding(2100)))
        .extracting(Misfit::state)
        .containsExactly(SqlState.STATEMENT_TOO_COMPLEX);
    pair.put(PRODUCTION, "1,3,31,p");
    assertShows("1,1,10,p", "1,2,20,p", "1,3,31,p");
  }

  @Test
  void aHeldBranchOutlivesRecodingsThatCannotBeComposed() {
    pair.put(branch, "1,7,70,own");
    pair.alterProduction("ALTER TABLE t ALTER code TYPE int USING " + recoding(60));
    pair.alterProduction("ALTER TABLE t ALTER code TYPE int USING " + recoding(60));
    pair.alterProduction("DROP TABLE t");
    assertShows("1,7,70,own");
    pair.rebase(branch);
  }

  @Test
  void anOwnWriteStopsARebaseThatNobodyAskedFor() {
    DatabaseId unwritten = pair.branch();
    pair.alterProduction("ALTER TABLE t ALTER code TYPE int USING code * 100");
    pair.awaitMirror();
    pair.put(branch, "1,7,70,own");
    assertThat(pair.tryFollow(branch)).hasSize(1);
    assertThat(pair.rows(branch)).contains("1,7,70,own");
    assertThat(pair.tryFollow(unwritten)).isEmpty();
  }

  @Test
  void aTableMayComeBackUnderItsId() {
    pair.put(branch, "1,7,70,own");
    pair.pause(branch);
    Table table = pair.table(PRODUCTION);
    pair.alterProduction("DROP TABLE t");
    pair.alterProduction(new SchemaChange(List.of(new TableChange.Created(table))));
    pair.put(PRODUCTION, "1,7,71,p", "1,8,80,p");
    pair.awaitMirror();
    pair.resume(branch);
    assertShows("1,7,70,own");
    pair.rebase(branch);
    assertShows("1,7,70,own", "1,8,80,p");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          bigint | bigint | 5000000000
          numeric | numeric | 1.5
          numeric | bigint | 5000000000
          bigint | numeric | 5000000000
          numeric(12, 1) | numeric(14, 1) | 1.5
          """)
  void aValueNeedNotFitTheTypeThatBothSidesLeft(String own, String theirs, String value) {
    pair.ddl(branch, "ALTER TABLE t ALTER code TYPE " + own);
    pair.alterProduction("ALTER TABLE t ALTER code TYPE " + theirs);
    pair.put(PRODUCTION, "1,4," + value + ",p");
    pair.await(branch);
    assertThat(pair.rows(branch)).contains("1,4," + value + ",p");
    assertThat(pair.ddl(branch, "ALTER TABLE t ADD note text")).isEmpty();
    assertThat(pair.rows(branch)).contains("1,4," + value + ",p,null");
    assertThat(pair.misfits(branch)).isEmpty();
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @Test
  void valuesThatProductionAddsToAnEnumAddNoTrees() {
    pair.alterProduction("CREATE TYPE kind AS ENUM ('a'); ALTER TABLE t ADD k kind DEFAULT 'a'");
    pair.drop(branch);
    branch = pair.branch();
    pair.alterProduction("ALTER TYPE kind ADD VALUE 'v0'");
    pair.put(PRODUCTION, "1,4,40,p,v0");
    pair.await(branch);
    int trees = pair.trees().size();
    IntStream.range(1, 6)
        .forEach(n -> pair.alterProduction("ALTER TYPE kind ADD VALUE 'v" + n + "'"));
    pair.put(PRODUCTION, "1,5,50,p,v5");
    pair.await(branch);
    assertThat(pair.rows(branch)).hasSize(3);
    assertThat(pair.misfits(branch)).hasSize(2);
    assertThat(pair.trees()).hasSize(trees);
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @Test
  void aGeneratedColumnThatWasDroppedWithItsInputReadsAsNull() {
    pair.alterProduction(
        "ALTER TABLE t ADD qty int DEFAULT 2, ADD unit int GENERATED ALWAYS AS (code / qty) STORED;"
            + " ALTER TABLE t ALTER qty SET DEFAULT 0");
    pair.rebase(branch);
    pair.alterProduction("ALTER TABLE t DROP qty CASCADE");
    assertShows("1,1,10,p,0,null", "1,2,20,p,0,null", "1,3,30,p,0,null");
  }

  @Test
  void aMisfitThatShowsMustFitLaterDdl() {
    pair.ddl(branch, "ALTER TABLE t ALTER v SET NOT NULL");
    pair.put(PRODUCTION, "1,4,10,null", "1,5,70000,null");
    pair.await(branch);
    assertThat(pair.ddl(branch, "CREATE UNIQUE INDEX ON t (a, code)")).hasSize(1);
    assertThat(pair.ddl(branch, "ALTER TABLE t ALTER code TYPE smallint")).hasSize(1);
    assertThat(pair.ddl(branch, "ALTER TABLE t ADD CHECK (code < 100)")).hasSize(1);
    assertThat(
            pair.ddl(branch, "ALTER TABLE t RENAME v TO w; ALTER TABLE t ALTER code TYPE numeric"))
        .isEmpty();
  }

  @Test
  void aNewKeyIsRefusedWhileADeletedRowCollidesOnIt() {
    pair.put(PRODUCTION, "1,4,10,p");
    pair.await(branch);
    pair.delete(branch, "1,4,10,p");
    assertThat(pair.ddl(branch, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (a, code)"))
        .hasSize(1);
  }
}
