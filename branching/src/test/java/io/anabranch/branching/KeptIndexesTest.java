package io.anabranch.branching;

import static io.anabranch.branching.ShardPair.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which of production's indexes outlast a change of their table, and what they hold afterwards. */
final class KeptIndexesTest {
  private ShardPair pair;

  @BeforeEach
  void start(@TempDir Path folder) {
    pair = new ShardPair(folder);
    pair.ddl(
        PRODUCTION,
        """
        CREATE TABLE t (k int PRIMARY KEY, n int NOT NULL, v text);
        CREATE INDEX by_n ON t (n);
        CREATE UNIQUE INDEX once ON t (k, n);
        CREATE INDEX by_v ON t (lower(v) DESC);
        CREATE INDEX few ON t (k) WHERE n > 15
        """);
    pair.put(PRODUCTION, "1,30,a", "2,20,B", "3,10,c");
  }

  @AfterEach
  void stop() {
    pair.close();
  }

  private Set<TreeId> indexTrees() {
    return pair.production.get(() ->
        pair.production.store().forest().trees().entrySet().stream()
            .filter(tree -> tree.getValue() instanceof TreeDef.Entries)
            .map(tree -> tree.getKey())
            .collect(Collectors.toSet()));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          ALTER TABLE t ADD x int                                      ; 4 ; 2,40,d,1 ; 4,5,e,1
          ALTER TABLE t ALTER k TYPE bigint                            ; 4 ; 2,40,d   ; 4,5,e
          ALTER TABLE t ALTER n TYPE bigint                            ; 4 ; 2,40,d   ; 4,5,e
          ALTER TABLE t ALTER n TYPE bigint, ADD x int USING k         ; 3 ; 2,40,d,1 ; 4,5,e,1
          ALTER TABLE t ALTER k TYPE bigint, ADD x int USING k         ; 4 ; 2,40,d,1 ; 4,5,e,1
          ALTER TABLE t ALTER n TYPE int USING 40 - n                  ; 1 ; 2,40,d   ; 4,5,e
          ALTER TABLE t ALTER v TYPE text USING upper(v)               ; 3 ; 2,40,d   ; 4,5,e
          ALTER TABLE t DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, n) ; 0 ; 2,40,d   ; 4,5,e
          """)
  void anIndexIsKeptOnlyIfNoEntryChanges(String ddl, int kept, String update, String insert) {
    DatabaseId branch = pair.branch();
    Set<TreeId> before = indexTrees();

    assertThat(pair.ddl(branch, ddl)).isEmpty();
    pair.merge(branch);
    pair.put(PRODUCTION, update, insert);
    pair.await(branch);

    assertThat(indexTrees()).hasSize(4).filteredOn(before::contains).hasSize(kept);
    // The branch cluster built each of these indexes anew, if the table was copied.
    for (String index : new String[] {"by_n", "once", "by_v", "few"}) {
      assertThat(pair.rowsByIndex(PRODUCTION, index))
          .isNotEmpty()
          .isEqualTo(pair.rowsByIndex(branch, index));
    }
    assertThat(pair.verify(branch).differences()).isEmpty();
  }

  @Test
  void anIndexOutlastsAChangeThatIsRefusedAndTwoThatAreNot() {
    Set<TreeId> before = indexTrees();

    assertThat(
            pair.ddl(
                PRODUCTION, "ALTER TABLE t ADD x int GENERATED ALWAYS AS (1 / (n - 20)) STORED"))
        .hasSize(1);
    assertThat(pair.ddl(PRODUCTION, "ALTER TABLE t ADD x int DEFAULT 7")).isEmpty();
    pair.delete(PRODUCTION, "2,20,B,7");
    assertThat(pair.ddl(PRODUCTION, "ALTER TABLE t DROP v")).isEmpty();
    pair.put(PRODUCTION, "3,35,8");

    assertThat(before).containsAll(indexTrees());
    assertThat(pair.rowsByIndex(PRODUCTION, "by_n")).containsExactly("1,30,7", "3,35,8");
    DatabaseId seeded = pair.branch();
    assertThat(pair.rowsByIndex(seeded, "by_n")).containsExactly("1,30,7", "3,35,8");
  }
}
