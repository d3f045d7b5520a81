package io.anabranch.sql.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Ddl;
import java.time.Instant;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A branch may take a new constraint back, but not destroy values together with it. */
class LossWatchTest {
  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1).onShards(1);
  private final Schema base =
      SchemaEditor.apply(
              Schema.EMPTY,
              "CREATE TABLE t (id int PRIMARY KEY, a numeric CHECK (a > 0), b int)",
              context)
          .change()
          .applyTo(Schema.EMPTY);

  @ParameterizedTest
  @CsvSource({
    "ADD CHECK (b = a * 100), ALTER TABLE t DROP a",
    "ADD CHECK (a = round(a)), ALTER TABLE t ALTER a TYPE int",
    "ADD CHECK (b IS NULL), DROP TABLE t",
    "ALTER a TYPE numeric USING abs(a); ALTER TABLE t ADD CHECK (a = round(a)), ALTER TABLE t ALTER a TYPE int",
    "ADD ok bool GENERATED ALWAYS AS (b = a * 100) STORED CHECK (ok), ALTER TABLE t DROP a CASCADE",
    "ADD UNIQUE (b), ALTER TABLE t DROP b",
    "ADD FOREIGN KEY (b) REFERENCES t, ALTER TABLE t DROP b",
    "ALTER b SET NOT NULL, ALTER TABLE t DROP b"
  })
  void refuses(String first, String second) {
    assertThatThrownBy(() -> run(first, second))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("destroys values before the merge has tested them");
  }

  @ParameterizedTest
  @CsvSource({
    "ADD CONSTRAINT c CHECK (b = a * 100), ALTER TABLE t DROP CONSTRAINT c",
    "ADD c int CHECK (c > b), ALTER TABLE t DROP c",
    "ADD CHECK (b > 0), ALTER TABLE t DROP a",
    "ADD CHECK (b > 0) NOT VALID, ALTER TABLE t DROP b",
    "ADD CHECK (b > 0), ALTER TABLE t ALTER b TYPE bigint USING b * 100"
  })
  void allows(String first, String second) {
    assertThat(run(first, second).tables()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({
    "false, ALTER TABLE s.t ADD CHECK (b > 0), destroys values",
    "true, UPDATE s.t SET b = 1 / b, half way"
  })
  void aSchemaTakesItsTablesNoMoreEasily(boolean migration, String first, String refusal) {
    Schema inSchema =
        SchemaEditor.apply(
                Schema.EMPTY,
                "CREATE SCHEMA s; CREATE TABLE s.t (id int PRIMARY KEY, b int)",
                context)
            .change()
            .applyTo(Schema.EMPTY);
    var editor = new SchemaEditor(inSchema, context, ViewBinder.NONE);
    editor.editAfter(SchemaChange.NONE, Set.of());
    if (migration) {
      editor.migrateAfter(SchemaChange.NONE);
    }
    run(editor, first);
    assertThatThrownBy(() -> run(editor, "DROP SCHEMA s CASCADE")).hasMessageContaining(refusal);
  }

  private static void run(SchemaEditor editor, String statements) {
    Parser.parse(statements)
        .forEach(parsed ->
            editor.run(Ddl.of(parsed).orElseThrow(), "UTC", false, TablePlacement.SHARDED));
  }

  private SchemaChange run(String first, String second) {
    SchemaChange unmerged = SchemaEditor.apply(base, "ALTER TABLE t " + first, context).change();
    var editor = new SchemaEditor(unmerged.applyTo(base), context, ViewBinder.NONE);
    editor.editAfter(unmerged, Set.of());
    run(editor, second);
    return editor.change();
  }
}
