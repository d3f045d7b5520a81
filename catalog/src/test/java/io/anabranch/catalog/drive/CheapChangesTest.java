package io.anabranch.catalog.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What production computes for each write without having charged for it. */
class CheapChangesTest {
  private final AtomicLong ids = new AtomicLong();
  private final EditContext context = new EditContext(ids::incrementAndGet, Instant.EPOCH, 1);
  private final Schema base =
      SchemaEditor.apply(
              Schema.EMPTY,
              """
              CREATE TABLE t (id int PRIMARY KEY, v text, n numeric(8,2), j jsonb,
                CONSTRAINT slow CHECK (regexp_replace(v, '<.*>', '', 'g') <> ''), CONSTRAINT quick CHECK (n > 0));
              CREATE INDEX low ON t (lower(v));
              CREATE INDEX matching ON t (id) WHERE v ~ 'a.*b'
              """,
              context)
          .change()
          .applyTo(Schema.EMPTY);

  @ParameterizedTest
  @CsvSource({
    "ALTER TABLE t DROP CONSTRAINT slow, 0",
    "DROP INDEX matching, 0",
    "ALTER TABLE t ALTER j TYPE text, 0",
    "ALTER TABLE t DROP CONSTRAINT quick, 1",
    "DROP INDEX low, 1",
    "ALTER TABLE t ALTER n TYPE bigint USING n * 100, 1"
  })
  void onlyCheapShadowsAreKeptForARevert(String edit, int keptTables) {
    SchemaChange revert =
        KeptMerge.of(change(edit), ids::incrementAndGet, Environment.DEFAULT, 1)
            .revert(Map.of(), false);
    assertThat(CheapChanges.ofRevert(revert).tables()).hasSize(keptTables);
  }

  @Test
  void castsThatMultiplyTheWorkWaitForAnApproval() {
    String check = "ALTER TABLE t ADD CHECK (v%s IS NOT NULL)";
    assertThat(CheapChanges.includes(change(check.formatted("::text[]")))).isTrue();
    assertThat(CheapChanges.includes(change(check.formatted("::char(256)[]")))).isFalse();
    assertThat(CheapChanges.includes(change(check.formatted("::text[]::text".repeat(20)))))
        .isFalse();
  }

  private SchemaChange change(String sql) {
    return SchemaEditor.apply(base, sql, context).change();
  }
}
