package io.anabranch.branching;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableWork;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.store.Forest;
import io.anabranch.store.TreeDef;
import java.time.Instant;
import java.util.Collection;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a change is said to need must be what a shard then builds for it. */
final class TableWorkTest {
  private final AtomicLong ids = new AtomicLong();
  private final ForestDraft draft = new ForestDraft(Forest.EMPTY, 1);
  private ProductionTables tables = ProductionTables.NONE;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          NONE | ADD x int
          NONE | ADD x bigint NOT NULL DEFAULT 0
          NONE | ADD x timestamptz NOT NULL DEFAULT now()
          NONE | ADD x jsonb NOT NULL DEFAULT '{}'
          NONE | DROP v
          NONE | DROP v, ADD v text
          NONE | ALTER k TYPE bigint
          NONE | ALTER n TYPE bigint
          NONE | ALTER v TYPE varchar(9)
          NONE | ALTER v TYPE text
          NONE | ALTER m TYPE numeric(12, 2)
          NONE | RENAME n TO o
          SCAN | ADD x int NOT NULL
          SCAN | ADD x int CHECK (x > 0)
          SCAN | ALTER v SET NOT NULL
          SCAN | ADD x int, ADD UNIQUE (k, x)
          SCAN | ALTER h TYPE bigint
          COPY | ADD x uuid DEFAULT gen_random_uuid()
          COPY | ADD x int USING n
          COPY | ADD x int GENERATED ALWAYS AS (n / 5) STORED
          COPY | ALTER n TYPE int USING 5
          COPY | ALTER n TYPE smallint
          COPY | ALTER v TYPE varchar(2)
          COPY | ALTER m TYPE numeric(12, 4)
          COPY | DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, n)
          """)
  void aShardBuildsWhatTheChangeNeeds(TableWork work, String edit) {
    begin(
        """
        CREATE TABLE t (k int PRIMARY KEY, n int NOT NULL CHECK (n >= 0), v varchar(5), m numeric(8, 2), h int);
        CREATE INDEX ON t (n, v DESC, m);
        CREATE INDEX ON t (k) WHERE v IN ('a', 'b') AND n > 3 AND m IS NOT NULL;
        CREATE INDEX ON t ((h * 2))
        """);
    tables = tables.after(new LogEvent.Swapped(null), draft);

    SchemaChange change = begin("ALTER TABLE t " + edit);

    Collection<TreeDef> built = draft.definitions(tables.treesOf(tables.pending(null))).values();
    assertThat(TableWork.of(change.tables().getFirst())).isEqualTo(work);
    assertThat(built.isEmpty()).as("%s", built).isEqualTo(work == TableWork.NONE);
    assertThat(built.stream().anyMatch(TreeDef.Rows.class::isInstance))
        .isEqualTo(work == TableWork.COPY);
  }

  private SchemaChange begin(String sql) {
    var context = new EditContext(ids::incrementAndGet, Instant.EPOCH, 1);
    SchemaChange change = SchemaEditor.apply(tables.current().schema(), sql, context).change();
    tables =
        tables.begin(
            new LogEvent.BuildStarted(change, null, true), draft, Tables.Keeping.OWN_INDEXES);
    return change;
  }
}
