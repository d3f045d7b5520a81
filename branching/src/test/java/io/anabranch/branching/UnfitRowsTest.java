package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.version.Release;
import io.anabranch.base.version.VersionGate;
import io.anabranch.protocol.DatabaseId;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A row of production's that a branch cannot index or translate is listed, and harms no other. */
final class UnfitRowsTest {
  private ShardPair pair;
  private DatabaseId branch;

  @BeforeEach
  void start(@TempDir Path folder) {
    new VersionGate(Release.VERSIONS, VersionGate.Level.of(Release.VERSIONS.newest()), _ -> {})
        .install();
    pair = new ShardPair(folder);
    pair.ddl(PRODUCTION, "CREATE TABLE t (k int PRIMARY KEY, n int, v text)");
    pair.put(PRODUCTION, "1,7,10", "3,8,5");
    branch = pair.branch();
  }

  @AfterEach
  void stop() {
    pair.close();
    VersionGate.unsaved(Release.VERSIONS).install();
  }

  private void feed(String... rows) {
    pair.put(PRODUCTION, rows);
    pair.await(branch);
  }

  @Test
  void anIndexGivesTheRowsOnWhichALaterPartFails() {
    pair.ddl(branch, "CREATE INDEX i ON t (n, (v::int))");
    feed("2,7,x", "4,6,y");

    assertThat(pair.rowsByIndex(branch, "i")).containsExactly("4,6,y", "1,7,10", "2,7,x", "3,8,5");
    pair.put(branch, "2,9,1");
    assertThat(pair.rowsByIndex(branch, "i")).containsExactly("4,6,y", "1,7,10", "3,8,5", "2,9,1");
  }

  @Test
  void anIndexGivesARowWhoseEntryIsTooLong() {
    pair.ddl(branch, "CREATE INDEX i ON t (n, v)");
    feed("2,7," + "0".repeat(200_000));

    assertThat(pair.rowsByIndex(branch, "i"))
        .map(row -> row.charAt(0))
        .containsExactly('2', '1', '3');
  }

  @Test
  void aRowThatCopiesWouldMakeTooLargeIsAMisfit() {
    pair.ddl(
        branch,
        "ALTER TABLE t ADD a text USING v, ADD b text USING v, ADD c text USING v, ADD d text USING v, ADD e text USING v");
    feed("1,7," + "x".repeat(7 << 20));

    assertThat(pair.rows(branch)).containsExactly("3,8,5,5,5,5,5,5");
    assertThat(pair.misfits(branch)).containsExactly("1 54000");
  }
}
