package io.anabranch.merge;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.IndexZones;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.edit.EditContext;
import io.anabranch.sql.edit.SchemaEditor;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An index from a release with no limit on its entries equals the same index made today. */
class OlderIndexTest {
  private final EditContext context =
      new EditContext(new AtomicLong()::incrementAndGet, Instant.EPOCH, 1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bothSidesEndWithProductionsIndex(boolean olderInProduction) {
    Schema base =
        edit(Schema.EMPTY, "CREATE TABLE t (k int PRIMARY KEY, v text)").applyTo(Schema.EMPTY);
    SchemaChange newer = edit(base, "CREATE INDEX i ON t (v)");
    SchemaChange older = withoutLimit(edit(base, "CREATE INDEX i ON t (v)"));
    SchemaChange production = olderInProduction ? older : newer;
    SchemaChange branch = olderInProduction ? newer : older;

    MergeResult result = ThreeWayMerge.merge(base, production, branch);

    assertThat(result.conflicts()).isEmpty();
    assertThat(result.forProduction().isEmpty()).isTrue();
    assertThat(result.forBranch().applyTo(branch.applyTo(base)).tables())
        .isEqualTo(production.applyTo(base).tables());
  }

  @Test
  void anIndexWithoutRecordedZonesEqualsOneWithThem() {
    Schema base =
        edit(Schema.EMPTY, "CREATE TABLE t (k int PRIMARY KEY, at timestamptz)")
            .applyTo(Schema.EMPTY);
    String index = "CREATE INDEX i ON t ((at AT TIME ZONE 'Europe/Paris'))";
    SchemaChange production = edit(base, index);
    SchemaChange branch = withIndex(edit(base, index), made -> made.map(IndexZones::withoutAny));

    MergeResult result = ThreeWayMerge.merge(base, production, branch);

    assertThat(result.conflicts()).isEmpty();
    assertThat(result.forBranch().applyTo(branch.applyTo(base)).tables())
        .isEqualTo(production.applyTo(base).tables());
  }

  private SchemaChange edit(Schema schema, String script) {
    return SchemaEditor.apply(schema, script, context).change();
  }

  private static SchemaChange withoutLimit(SchemaChange change) {
    return withIndex(
        change,
        made ->
            new Index(
                made.id(),
                made.name(),
                List.of(made.parts().getFirst().withoutLimit()),
                null,
                false,
                false));
  }

  private static SchemaChange withIndex(SchemaChange change, UnaryOperator<Index> asItWas) {
    var altered = (TableChange.Altered) change.tables().getFirst();
    Table t = altered.after();
    Index older = asItWas.apply(t.indexes().getFirst());
    Table after =
        t.with(
            t.id(),
            t.name(),
            t.columns(),
            t.primaryKey(),
            t.shardKey(),
            List.of(older),
            t.checks());
    return new SchemaChange(
        List.of(new TableChange.Altered(altered.before(), after, altered.rows())));
  }
}
