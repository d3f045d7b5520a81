package io.anabranch.gateway.statements;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.sql.parse.Template;
import io.anabranch.sql.parse.Template.SchemaWords;
import java.util.List;
import org.junit.jupiter.api.Test;

class TalliesTest {
  private static final long ROOM = 1 << 20;

  @Test
  void aFloodOfOneOffStatementsPushesOutItsOwnKind() {
    var tallies = new Tallies(ROOM, 0);
    Tally monthly = tallies.of("app", shape("DELETE FROM sessions WHERE day < 5"), 0);
    Tally ofAnother = tallies.of("reports", shape("SELECT a FROM t"), 0);
    for (int i = 1; i <= 50_000; i++) {
      var _ = tallies.of("app", shape("SELECT id, name, email FROM t AS alias" + i), i);
      var _ = tallies.of("analyst", shape("SELECT a" + i + " FROM t"), i);
    }
    assertThat(tallies.list()).contains(monthly, ofAnother);
    assertThat(tallies.list().stream().mapToLong(tally -> tally.shape().heapBytes()).sum())
        .isLessThan(ROOM + 1000);
    assertThat(tallies.forgotten()).isEqualTo(100_002 - tallies.list().size());
  }

  private static Shape shape(String sql) {
    return Shape.of(Template.of(sql, SchemaWords.NONE), List.of());
  }
}
