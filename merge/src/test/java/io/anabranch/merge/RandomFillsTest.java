package io.anabranch.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.change.Translator;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Zone;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A random fill gives the values that its branch showed, though production converts the key. */
class RandomFillsTest {
  private static final String FILL = "ALTER TABLE t ADD token uuid DEFAULT gen_random_uuid()";

  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);
  private final Schema base =
      edit(Schema.EMPTY, "CREATE TABLE t (id int, k int, PRIMARY KEY (id, k))")
          .applyTo(Schema.EMPTY);

  @ParameterizedTest
  @CsvSource({"text, 2, x, 02", "numeric USING k * 100, 200, 250, 1e30"})
  void aConvertedKeyIsWorkedOutBackwards(
      String conversion, String converted, String other, String another) {
    SchemaChange fill = edit(base, FILL);
    MergeResult result =
        ThreeWayMerge.merge(base, edit(base, "ALTER TABLE t ALTER k TYPE " + conversion), fill);
    SchemaChange merge = result.forProduction();

    assertThat(result.changes())
        .extracting(MergeResult.Change::sql)
        .containsExactly("ALTER TABLE t ADD COLUMN token uuid DEFAULT gen_random_uuid()");
    assertThat(token(merge, converted)).isEqualTo(token(fill, "2"));
    assertThat(List.of(token(merge, converted), token(merge, other), token(merge, another)))
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @CsvSource({
    "int USING abs(k), 1",
    "int USING k / 2, 1",
    "int USING k * 0.1, 1",
    "real, 1",
    "int USING k * 100 + 1, 0",
    "numeric USING k * 100, 0",
    "text, 0",
    "bigint, 0"
  })
  void aKeyWithNoExactWayBackStopsTheMergeUntilARebase(String conversion, int obstacles) {
    SchemaChange convert = edit(base, "ALTER TABLE t ALTER k TYPE " + conversion);
    MergeResult result = ThreeWayMerge.merge(base, convert, edit(base, FILL));
    assertThat(result.isClean()).isTrue();
    assertThat(result.obstacles())
        .hasSize(obstacles)
        .allMatch(conflict -> conflict.object().equals("column t.token"));

    MergeResult rebased =
        ThreeWayMerge.merge(convert.applyTo(base), SchemaChange.NONE, result.forProduction());
    assertThat(rebased.obstacles()).isEmpty();
    assertThat(token(rebased.forProduction(), "2")).isEqualTo(token(result.forProduction(), "2"));
  }

  @Test
  void aRewriteThatTheBranchMadeFirstIsNoObstacle() {
    SchemaChange rewrite = edit(base, "ALTER TABLE t ALTER k TYPE int USING abs(k)");
    SchemaChange both = rewrite.then(edit(rewrite.applyTo(base), FILL));
    MergeResult result = ThreeWayMerge.merge(base, rewrite, both);
    assertThat(result.obstacles()).isEmpty();
    assertThat(token(result.forProduction(), "2")).isEqualTo(token(both, "-2"));
  }

  @Test
  void aKeyMayBeRewrittenAfterProductionGotItsRandomValues() {
    SchemaChange rewrite = edit(base, "ALTER TABLE t ALTER k TYPE int USING abs(k)");
    assertThat(ThreeWayMerge.merge(base, edit(base, FILL), rewrite).obstacles()).isEmpty();
  }

  @Test
  void aKeyThatWasATimeIsWorkedOutBackwards() {
    Schema times =
        edit(Schema.EMPTY, "CREATE TABLE t (id int, k time, PRIMARY KEY (id, k))")
            .applyTo(Schema.EMPTY);
    SchemaChange fill = edit(times, FILL);
    SchemaChange merge =
        ThreeWayMerge.merge(times, edit(times, "ALTER TABLE t ALTER k TYPE text"), fill)
            .forProduction();
    assertThat(token(merge, "08:00:00")).isEqualTo(token(fill, "08:00"));
  }

  private static Object token(SchemaChange change, String k) {
    var table = (TableChange.Altered) change.tables().getFirst();
    Object value = TextFormat.parse(table.before().column("k").type(), k, Zone.UTC);
    var row = new RowCodec(table.before().layout()).encode(List.of(1L, value));
    return new RowCodec(table.after().layout())
        .get(new Translator(table.rows()).translate(row).row(), 2);
  }

  private SchemaChange edit(Schema schema, String sql) {
    return SchemaEditor.apply(schema, sql, context).change();
  }
}
