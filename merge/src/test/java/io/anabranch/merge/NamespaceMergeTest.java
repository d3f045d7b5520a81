package io.anabranch.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import io.anabranch.sql.print.SqlPrinter;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How SQL's schemas, and the tables in them, merge. */
class NamespaceMergeTest {
  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);
  private final Schema base =
      after(
          Schema.EMPTY,
          "CREATE SCHEMA bare; CREATE SCHEMA s; CREATE TABLE s.t (k int PRIMARY KEY, v int);"
              + " CREATE INDEX i ON s.t (v)");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE SCHEMA a | CREATE SCHEMA b | a b bare s
          CREATE SCHEMA a | CREATE SCHEMA a; CREATE TABLE a.u (k int PRIMARY KEY) | a bare s
          CREATE SCHEMA a | DROP SCHEMA bare | a s
          DROP SCHEMA bare | DROP SCHEMA bare; DROP SCHEMA s CASCADE | ''
          DROP SCHEMA bare | CREATE TABLE bare.u (k int PRIMARY KEY) | bare s
          ALTER TABLE s.t ADD w int | ALTER TABLE s.t RENAME TO u; ALTER INDEX s.i RENAME TO j | bare s
          ALTER TABLE s.t ADD w int | DROP INDEX s.i; COMMENT ON TABLE s.t IS 'c' | bare s
          """)
  void bothSidesAndTheScriptsAgree(String one, String other, String namespaces) {
    assertMerges(edit(one), edit(other), namespaces);
    assertMerges(edit(other), edit(one), namespaces);
  }

  @Test
  void oneNameInTwoSchemasIsAConflict() {
    MergeResult result =
        ThreeWayMerge.merge(
            base,
            edit("CREATE TABLE u (k int PRIMARY KEY)"),
            edit("CREATE TABLE s.u (k int PRIMARY KEY)"));

    assertThat(result.conflicts())
        .extracting(MergeResult.Conflict::object)
        .containsExactly("table u");
  }

  private void assertMerges(SchemaChange production, SchemaChange branch, String namespaces) {
    MergeResult result = ThreeWayMerge.merge(base, production, branch);
    Schema merged = result.forProduction().applyTo(production.applyTo(base));
    String printed = SqlPrinter.schema(merged);
    String script =
        result.changes().stream().map(MergeResult.Change::sql).collect(Collectors.joining(";"));

    assertThat(result.conflicts()).isEmpty();
    assertThat(String.join(" ", merged.namespaces())).isEqualTo(namespaces);
    assertThat(SqlPrinter.schema(result.forBranch().applyTo(branch.applyTo(base))))
        .isEqualTo(printed);
    assertThat(SqlPrinter.schema(after(production.applyTo(base), script))).isEqualTo(printed);
    assertThat(SqlPrinter.schema(after(Schema.EMPTY, printed))).isEqualTo(printed);
  }

  private SchemaChange edit(String script) {
    return SchemaEditor.apply(base, script, context).change();
  }

  private Schema after(Schema schema, String script) {
    return SchemaEditor.apply(schema, script, context).change().applyTo(schema);
  }
}
