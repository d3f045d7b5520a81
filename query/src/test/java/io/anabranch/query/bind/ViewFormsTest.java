package io.anabranch.query.bind;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Query;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ViewFormsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT CASE random() WHEN 1 THEN 1 END AS v",
        "SELECT (random(), 1) < (1, 2) AS v",
        "SELECT (random(), 1) IN ((1, 2), (3, 4)) AS v",
        "SELECT random() < ALL (ARRAY[1, 2]) AS v",
        "SELECT lower(x) AS v FROM (SELECT 'a'::varchar(9) AS x) s GROUP BY lower(x::text)",
        "SELECT array_agg(DISTINCT x ORDER BY x::int) AS v FROM generate_series(1, 2) x",
        "SELECT CASE 1 WHEN 1 THEN random() END AS v",
        "SELECT (1, random()) < (1, 2) AS v",
        "SELECT (SELECT random()) < ALL (ARRAY[1, 2]) AS v",
        "SELECT array_agg(DISTINCT x ORDER BY s.x) AS v FROM generate_series(1, 2) s (x)"
      })
  void aViewMayRepeatAValue(String sql) {
    assertThat(columns(sql)).containsExactly("v");
  }

  private static List<String> columns(String sql) {
    return ViewDefinitions.bind(
            (Query) Parser.parse(sql).getFirst().statement(), Schema.EMPTY, Environment.DEFAULT)
        .names();
  }
}
