package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Misfit;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A production row that arrives with an own row's unique value is a misfit. */
final class OwnUniqueValuesTest {
  private ShardPair pair;
  private DatabaseId branch;

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = new ShardPair(folder);
    pair.ddl(
        PRODUCTION, "CREATE TABLE t (k int, n int, v text, PRIMARY KEY (k, n), UNIQUE (k, v))");
    pair.put(PRODUCTION, "1,1,a");
    branch = pair.branch();
    pair.put(branch, "7,1,same");
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  private void feed(String... rows) {
    pair.put(PRODUCTION, rows);
    pair.await(branch);
  }

  /** Takes each misfit as its n in production. */
  private void assertMisfits(String... expected) {
    assertThat(pair.warns(branch)).isEqualTo(expected.length > 0);
    assertThat(pair.ask(new BranchRequests.Await(branch, 0, 0)).misfitRows())
        .isEqualTo(expected.length);
    assertThat(pair.ask(new BranchRequests.ListMisfits(branch, 100)).first())
        .map(misfit -> misfit.key().getLast().text())
        .containsExactly(expected);
  }

  @Test
  void staysVisibleAndIsListedUntilEitherRowIsFixed() {
    feed("7,2,same");
    assertMisfits("2");
    assertThat(pair.misfits(branch)).containsExactly("7 23505");
    assertThat(pair.rows(branch)).containsExactly("1,1,a", "7,1,same", "7,2,same");
    assertThat(pair.verify(branch).differences()).isEmpty();
    Table table = pair.table(PRODUCTION);
    var merge =
        new SchemaChange(
            List.of(new TableChange.Altered(table, table, RowMapping.identity(table.layout()))));
    assertThat(pair.ask(new BranchRequests.ListMisfits(branch, 100, merge)).count()).isZero();

    feed("7,2,other");
    assertMisfits();
    feed("7,2,same");
    assertMisfits("2");
    pair.put(branch, "7,1,mine");
    assertMisfits();
    feed("7,3,mine");
    assertMisfits("3");
    pair.delete(branch, "7,3,mine");
    assertMisfits();
  }

  @Test
  void nullsPrefixesAndReplacedRowsAreNoDuplicates() {
    pair.put(branch, "7,2,null", "1,1,a");
    feed("7,3,null", "7,4,sam", "7,5,same2", "7,1,same");
    assertMisfits();
  }

  @Test
  void followsAPauseAndAReset() {
    pair.pause(branch);
    pair.put(PRODUCTION, "7,2,same");
    pair.awaitMirror();
    assertMisfits();
    pair.resume(branch);
    pair.await(branch);
    assertMisfits("2");
    pair.reset(branch);
    assertMisfits();
  }

  @Test
  void stopsNoUnrelatedEditAndCountsOnce() {
    feed("7,2,same");
    assertThat(pair.ddl(branch, "ALTER TABLE t ADD x int DEFAULT 1, ADD CHECK (n < 3)")).isEmpty();
    assertMisfits("2");
    feed("7,2,other", "7,3,same");
    assertMisfits("3");
  }

  @Test
  void stopsNoUnrelatedEditOnceAnUpdateHasMadeItAnOwnRow() {
    feed("7,2,same");
    pair.put(branch, "7,2,same");
    assertThat(pair.ddl(branch, "ALTER TABLE t ADD x int DEFAULT 1")).isEmpty();
    assertThat(pair.ddl(branch, "ALTER TABLE t ALTER x TYPE bigint USING x * 2")).isEmpty();
    assertThat(pair.ddl(branch, "CREATE UNIQUE INDEX ON t (k, x)")).isNotEmpty();
    assertThat(pair.rows(branch)).containsExactly("1,1,a,2", "7,1,same,2", "7,2,same,2");
  }

  @Test
  void manyDuplicatesHideNoRowThatTheirIndexLacks() {
    assertThat(pair.ddl(branch, "CREATE UNIQUE INDEX halves ON t (k, (1 / n))")).isEmpty();
    int duplicates = 20_050;
    pair.insertTogether(
        IntStream.range(2, 2 + duplicates).mapToObj(n -> "2,%d,v%1$d".formatted(n)).toList());
    feed("9,0,fails");
    assertThat(pair.rowsByIndex(branch, "halves")).hasSize(duplicates + 3).contains("9,0,fails");
  }

  @Test
  void isListedByProductionsKeyUnderANewKey() {
    assertThat(pair.ddl(branch, "ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, v, n)"))
        .isEmpty();
    feed("7,2,same");
    assertMisfits("2");
  }

  @Test
  void aRowThatClashesInSeveralIndexesCountsOnce() {
    assertThat(pair.ddl(branch, "CREATE UNIQUE INDEX ON t (k, length(v))")).isEmpty();
    feed("7,2,same");
    assertMisfits("2");
    feed("7,3,four");
    assertMisfits("2", "3");
  }

  @Test
  void allAreCountedHoweverManyThereAre() {
    int rows = 10_050;
    pair.insertTogether(branch, IntStream.range(10, 10 + rows).mapToObj(k -> k + ",1,v").toList());
    pair.insertTogether(IntStream.range(10, 10 + rows).mapToObj(k -> k + ",2,v").toList());
    pair.await(branch);

    Misfit.Listing listing = pair.ask(new BranchRequests.ListMisfits(branch, 5));
    assertThat(listing.count()).isEqualTo(rows);
    assertThat(listing.first()).hasSize(5);
    assertThat(pair.ask(new BranchRequests.ListMisfits(branch, 5, 1, null, null)))
        .isEqualTo(new Misfit.Listing(rows, listing.first().subList(0, 1)));
    pair.until(() -> pair.ask(new BranchRequests.Await(branch, 0, 0)).misfitRows() == rows);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 20_001})
  void aReportHasThePresentCountOrSaysThatItTrails(int own) {
    pair.insertTogether(branch, IntStream.range(10, 10 + own).mapToObj(k -> k + ",1,v").toList());
    for (int rows = 1; rows <= 10; rows++) {
      feed((10 + rows) + ",2,v");
      BranchRequests.BranchReport report =
          pair.ask(new BranchRequests.Inspect()).branches().getFirst();
      if (own == 200 || !report.misfitsTrail()) {
        assertThat(report.misfitRows()).isEqualTo(rows);
      }
      BranchRequests.MisfitCount count = pair.ask(new BranchRequests.CountMisfits(branch));
      assertThat(count.trails() || count.rows() == rows).as("%s of %d", count, rows).isTrue();
    }
    pair.until(() ->
        pair.ask(new BranchRequests.CountMisfits(branch))
            .equals(new BranchRequests.MisfitCount(10, false)));
  }

  @Test
  void isFoundAmongManyOwnRowsWithoutBeingAskedFor() {
    pair.insertTogether(IntStream.range(10, 4000).mapToObj(k -> k + ",1,theirs").toList());
    pair.await(branch);
    IntStream.range(1, 150).forEach(k -> pair.put(branch, 20 * k + ",2,own"));
    feed("2000,3,own");
    pair.until(() -> pair.warns(branch));
    assertMisfits("3");
    feed("2000,3,fixed");
    pair.until(() -> !pair.warns(branch));
    assertMisfits();
  }
}
