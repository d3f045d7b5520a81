package io.anabranch.sql.edit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TablePlacement;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IntervalTextsTest {
  private final AtomicLong ids = new AtomicLong();
  private final Schema schema =
      edit(
          Schema.EMPTY,
          """
          CREATE TABLE t (id int PRIMARY KEY, span interval, spans interval[], note text,
            at timestamptz, wait varchar(9) CHECK (wait::text <> 'P1D'))
          """,
          true);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER span TYPE text",
        "ALTER span TYPE varchar(30)",
        "ALTER spans TYPE text[]",
        "ALTER spans TYPE text",
        "ADD c text DEFAULT interval '1 day'",
        "ADD c text USING 'for ' || span",
        "ADD c text USING at - now()",
        "ADD c int USING length(span::text)",
        "ADD c text USING concat(id, id, span)",
        "ADD c text USING concat_ws(',', spans)",
        "ADD c text USING format('%s', span)",
        "ADD c text USING array_to_string(ARRAY[span], ',')",
        "ADD c jsonb USING to_jsonb(spans)",
        "ADD c jsonb USING jsonb_build_object('a', span)",
        "ADD c json USING json_build_array(1, span)"
      })
  void fillsWithAnIntervalsTextOnlyInTheDefaultStyle(String action) {
    assertThat(alter(action, false).tables()).isNotEqualTo(schema.tables());
    assertRefused(action, true);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ADD c interval NOT NULL DEFAULT 'P1D'",
        "ALTER note TYPE interval USING note::interval",
        "ALTER note SET DEFAULT interval '1 day'",
        "ADD c text USING concat(at + span)",
        "ADD c text USING extract(epoch FROM span)",
        "ADD c interval[] USING array_append(spans, greatest(span, 'P1D'))",
        "ADD CHECK (span < 'P1Y')"
      })
  void allowsWhatNoStyleChanges(String action) {
    assertThat(alter(action, true).tables()).isNotEqualTo(schema.tables());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToMakeACheckReadAnIntervalsText(boolean iso) {
    assertRefused("ALTER wait TYPE interval USING wait::interval", iso);
  }

  private void assertRefused(String action, boolean iso) {
    assertThatThrownBy(() -> alter(action, iso))
        .hasMessageContaining("an interval's text")
        .isInstanceOfSatisfying(
            SqlException.class,
            e -> assertThat(e.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
  }

  private Schema alter(String action, boolean iso) {
    return edit(schema, "ALTER TABLE t " + action, iso);
  }

  private Schema edit(Schema base, String sql, boolean iso) {
    var context =
        new EditContext(ids::incrementAndGet, Instant.EPOCH, 0)
            .inSession("UTC", iso, TablePlacement.SHARDED);
    return SchemaEditor.apply(base, sql, context).change().applyTo(base);
  }
}
