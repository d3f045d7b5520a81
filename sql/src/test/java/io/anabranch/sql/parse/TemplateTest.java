package io.anabranch.sql.parse;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.sql.parse.Template.SchemaWords;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TemplateTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELECT a FROM t /* secret */ WHERE b = 'secret' AND c = -777 | SELECT a FROM t WHERE b = $1 AND c = $2
          UPDATE t SET a = 777, f = false WHERE b = $2 AND c = $1 | UPDATE t SET a = $3, f = $4 WHERE b = $2 AND c = $1
          SELECT a FROM t WHERE f IS NOT TRUE AND b IS NULL LIMIT 777 | SELECT a FROM t WHERE f IS NOT TRUE AND b IS NULL LIMIT $1
          SELECT a FROM t WHERE b IN (777, 7778, 7779) AND c = 777.5 | SELECT a FROM t WHERE b IN ($1 /*, ... */) AND c = $2
          SELECT a FROM t WHERE b IN ($1, $2, $3) AND c = $4 | SELECT a FROM t WHERE b IN ($1 /*, ... */) AND c = $2
          SELECT a FROM t WHERE b IN (SELECT 777 FROM u, u v) | SELECT a FROM t WHERE b IN (SELECT $1 FROM u, u v)
          INSERT INTO t VALUES (777, 'secret'), (7778, E'secret\\n') RETURNING a, a | INSERT INTO t VALUES ($1, $2) /*, ... */ RETURNING a, a
          INSERT INTO t VALUES (777, 777), (777, NULL) | INSERT INTO t VALUES ($1, $2), ($3, NULL)
          SELECT a::numeric(9, 2), 777 FROM t ORDER BY 2 DESC, 1, 777 + a | SELECT a::numeric(9, 2), $1 FROM t ORDER BY 2 DESC, 1, $2 + a
          SELECT date '1777-01-01' + interval '777' day, $$secret$$ | SELECT date $1 + interval $2 day, $3
          SELECT a AT TIME ZONE 'secret', timestamp with time zone '1777-01-01' FROM t | SELECT a AT TIME ZONE $1, timestamp with time zone $2 FROM t
          SELECT a FROM t WHERE b LIKE'secret'OR c | SELECT a FROM t WHERE b LIKE$1OR c
          SELECT sum(a) OVER (ORDER BY b ROWS 777 PRECEDING) FROM t | SELECT sum(a) OVER (ORDER BY b ROWS $1 PRECEDING) FROM t
          SELECT a FROM t ORDER BY CASE WHEN b THEN 777 ELSE 7778 END, date(777) | SELECT a FROM t ORDER BY CASE WHEN b THEN $1 ELSE $2 END, date($3)
          SELECT by, 777, concat(by, 777) FROM t ORDER BY 777 IN (a, b), 777 IS NULL, 1 | SELECT by, $1, concat(by, $2) FROM t ORDER BY $3 IN (a, b), $4 IS NULL, 1
          SELECT rank() OVER (PARTITION BY 777 ORDER BY 77777) FROM t | SELECT rank() OVER (PARTITION BY $1 ORDER BY $2) FROM t
          SELECT nextval('secret'), 'secret'::regclass, extract('secret' FROM a) FROM t | SELECT nextval($1), $2::regclass, extract($3 FROM a) FROM t
          COPY t FROM STDIN (NULL 'secret') | COPY t FROM STDIN (NULL $1)
          DECLARE secret CURSOR FOR SELECT ARRAY[777, 7778] | SELECT ARRAY[$1 /*, ... */]
          COPY (SELECT 'secret') TO STDOUT (FORMAT csv, DELIMITER ';') | COPY (SELECT $1) TO STDOUT (FORMAT csv, DELIMITER $2)
          """)
  void keepsNoValueAndStillParses(String sql, String shown) {
    Template template = Template.of(sql, SchemaWords.NONE);
    assertThat(template.shown()).isEqualTo(shown);
    assertThat(template.toString()).doesNotContain("secret", "777");
    assertThat(Parser.parse(template.plannable()).getFirst().parameterCount())
        .isEqualTo(template.parameters().size());
  }

  @Test
  void plansWithTheConstantsOfTheSchemaAndDoesNotShowThem() {
    Template template =
        Template.of(
            "SELECT 1 FROM t WHERE a = 'open' AND b = 2 AND c = 9",
            new SchemaWords(Set.of("open", "2"), Set.of()));
    assertThat(template.shown()).isEqualTo("SELECT $1 FROM t WHERE a = $2 AND b = $3 AND c = $4");
    assertThat(template.plannable())
        .isEqualTo("SELECT 3 FROM t WHERE a = 'open' AND b = 2 AND c = 3");
  }

  @Test
  void aLongListIsShortAndALongStatementIsCutOff() {
    assertThat(Template.of("INSERT INTO t VALUES (1)" + ", (5)".repeat(100_000), SchemaWords.NONE))
        .isEqualTo(Template.of("INSERT INTO t VALUES (8), (9)", SchemaWords.NONE));
    Template cut = Template.of("SELECT a" + ", a".repeat(100_000), SchemaWords.NONE);
    assertThat(cut.isWhole()).isFalse();
    assertThat(cut.shown()).hasSizeLessThan(5000);
  }
}
