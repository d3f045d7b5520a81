package io.anabranch.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.ChildMarks;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which merges must tell their revert the children that were written since. */
class ChildMarksTest {
  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '`',
      textBlock =
          """
          k || 'a'; k; 1
          k || 'a'; k || 'b'; 1
          k || 'a'; k || 'a'; 0
          k; k || 'a'; 0
          lower(k); k; 0
          btrim(k, 'a'); k; 0
          lower(btrim(k, 'a')); k; 1
          """)
  void onlyParentsThatMayTakeEachOthersValuesNeedMarks(String parents, String children, int keys) {
    Schema base =
        edit(
                Schema.EMPTY,
                "CREATE TABLE p (id int, k text, PRIMARY KEY (id, k)); CREATE TABLE c (id int PRIMARY KEY, k text, FOREIGN KEY (id, k) REFERENCES p)")
            .applyTo(Schema.EMPTY);
    String convert = "ALTER TABLE %s ALTER k TYPE text USING %s;";
    SchemaChange change =
        edit(base, convert.formatted("p", parents) + convert.formatted("c", children));
    assertThat(ChildMarks.neededBy(change, base)).hasSize(keys);
  }

  private SchemaChange edit(Schema schema, String sql) {
    return SchemaEditor.apply(schema, sql, context).change();
  }
}
