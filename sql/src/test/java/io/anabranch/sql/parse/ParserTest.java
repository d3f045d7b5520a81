package io.anabranch.sql.parse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.sql.bind.Expansions;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ParserTest {
  @ParameterizedTest
  @CsvSource(
      delimiterString = " == ",
      quoteCharacter = '`',
      textBlock =
          """
          a + b * c ^ d == a + (b * (c ^ d))
          a - b - c == (a - b) - c
          a OR b AND NOT c = d == a OR (b AND (NOT (c = d)))
          a = b IS NULL == (a = b) IS NULL
          a || b LIKE c == (a || b) ~~ c
          a BETWEEN 1 AND 2 AND b == (a >= 1 AND a <= 2) AND b
          a NOT IN (1, 2) == NOT (a IN (1, 2))
          -1::text == -(1::text)
          a<-1 == a < (-1)
          interval '3' day == '3 day'::interval
          a != b == a <> b
          CAST(a AS double precision) == a::float8
          a::char == a::bpchar(1)
          timestamp(3) with time zone 'x' == 'x'::timestamptz(3)
          trim(leading 'x' from a) == ltrim(a, 'x')
          substring(a from 2 for 3) == pg_catalog.substring(a, 2, 3)
          a AT TIME ZONE 'UTC' == timezone('UTC', a)
          E'\\x41\\102\\u0043\\'' == 'ABC'''
          $q$it's$q$ == 'it''s'
          Abc /* a /* nested */ comment */ == "abc"
          """)
  void readsTwoSpellingsAlike(String one, String other) {
    assertThat(Parser.parseTerm(one)).isEqualTo(Parser.parseTerm(other));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          CREATE MATERIALIZED VIEW v AS SELECT 1 | CREATE MATERIALIZED VIEW
          CREATE TEMP TABLE t (a int) | TEMP TABLE
          CREATE TABLE t (a int REFERENCES u MATCH PARTIAL) | MATCH PARTIAL
          ALTER TABLE t ADD FOREIGN KEY (a) REFERENCES u ON UPDATE SET NULL (a) | ON UPDATE
          CREATE TABLE t (a int PRIMARY KEY DEFERRABLE) | DEFERRABLE
          CREATE TABLE t (a int) WITH (toast_tuple_target = 70) | toast_tuple_target
          CREATE TABLE t (a text COLLATE "de_DE") | de_DE
          CREATE TABLE t (a int) PARTITION BY RANGE (a) | PARTITION BY
          CREATE INDEX ON t USING gin (a) | gin
          ALTER TABLE t ADD PRIMARY KEY (a) INCLUDE (b) | INCLUDE
          CREATE TYPE t AS (a int) | a type that is not an enum
          DO $$ BEGIN END $$ | DO
          ALTER TABLE t ADD UNIQUE (a) NOT VALID | NOT VALID
          WITH RECURSIVE r AS (SELECT 1) CYCLE a SET b USING c SELECT 1 | CYCLE
          SELECT a::interval day to second | list of fields
          SELECT substring(a SIMILAR 'b' ESCAPE '#') | SIMILAR
          SELECT a IS NOT NFKC NORMALIZED | NORMALIZED
          SELECT COLLATION FOR (a) | COLLATION FOR
          SELECT xmlelement(NAME a) | XMLELEMENT
          SELECT ARRAY[[1], [2]] | dimensions
          SELECT a[:1][2] | second subscript
          SELECT ROW() | empty row
          SELECT (a).* | composite
          SELECT f(a := 1) | named argument
          SELECT f(1, VARIADIC a) | VARIADIC
          SELECT current_time | CURRENT_TIME
          SELECT count(*) OVER (ROWS 1 PRECEDING EXCLUDE TIES) FROM t | EXCLUDE
          SELECT WHERE true | empty select list
          SELECT 1 GROUP BY DISTINCT ROLLUP (a) | grouping set
          SELECT * FROM ROWS FROM (f(), g()) | ROWS FROM
          SELECT * FROM f() AS x (a int) | column definitions
          SELECT * FROM current_date | CURRENT_DATE in FROM
          SELECT * FROM (t CROSS JOIN u) j | alias for a join
          SELECT * FROM t FOR UPDATE OF t FOR SHARE | locking
          UPDATE t SET (a, b) = (SELECT 1, 2) | several columns
          COPY t FROM '/etc/passwd' | file
          """)
  void namesWhatItDoesNotSupport(String sql, String construct) {
    assertFails(sql, SqlState.FEATURE_NOT_SUPPORTED, construct);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          SELEC 1 | "SELEC"
          SELECT 1 + | end of input
          SELECT a < b < c | "<"
          SELECT 'open | unterminated
          SELECT 1x | trailing junk
          DELETE FROM t WHERE a = 1 b | "b"
          INSERT INTO t VALUES (1), (1, 2) | same length
          CREATE TABLE t (a int,) | ")"
          """)
  void pointsAtASyntaxError(String sql, String place) {
    assertFails(sql, SqlState.SYNTAX_ERROR, place);
  }

  @Test
  void keepsEachStatementsTextAndParameters() {
    List<Parsed> parsed = Parser.parse(" ; SELECT ';', $2 ; -- note\nCOMMIT");
    assertThat(parsed).extracting(Parsed::text).containsExactly("SELECT ';', $2", "COMMIT");
    assertThat(parsed).extracting(Parsed::parameterCount).containsExactly(2, 0);
  }

  @Test
  void namesResultsAsPostgresDoes() {
    Query query =
        (Query)
            Parser.parse(
                    "SELECT a, t.b::text, 1::int, 1 + 1, count(*), CASE WHEN a THEN 1 END, a x")
                .getFirst()
                .statement();
    assertThat(query.outputs())
        .extracting(Query.Output::name)
        .containsExactly("a", "b", "int4", "?column?", "count", "case", "x");
  }

  @Test
  void readsBothSyntaxesOfCopy() {
    assertThat(
            Parser.parse("COPY t (a) FROM STDIN WITH CSV HEADER DELIMITER AS ';' FORCE NOT NULL a")
                .getFirst()
                .statement())
        .isEqualTo(
            Parser.parse(
                    "COPY t (a) FROM STDIN (FORMAT csv, HEADER, DELIMITER ';', FORCE_NOT_NULL (a))")
                .getFirst()
                .statement());
  }

  @Test
  void refusesWhatIsTooDeepOrTooLarge() {
    for (String opening :
        List.of("(", "NOT ", "- ", "f(", "1 + ", "CASE WHEN ", "(SELECT ", "ARRAY[", "a[")) {
      assertFails(
          "SELECT " + opening.repeat(50_000) + "1", SqlState.STATEMENT_TOO_COMPLEX, "nested");
    }
    assertFails("SELECT 1" + "::int".repeat(50_000), SqlState.STATEMENT_TOO_COMPLEX, "nested");
    assertFails("SELECT 1 FROM t" + ", t".repeat(50_000), SqlState.STATEMENT_TOO_COMPLEX, "nested");
    assertFails(
        "SELECT 1" + ",1".repeat(Parser.MAX_TOKENS), SqlState.PROGRAM_LIMIT_EXCEEDED, "tokens");
    assertFails(
        "SELECT a" + " BETWEEN 1 AND 2".repeat(60), SqlState.PROGRAM_LIMIT_EXCEEDED, "tokens");
    assertFails(" ".repeat(Parser.MAX_LENGTH + 1), SqlState.PROGRAM_LIMIT_EXCEEDED, "characters");
  }

  private static void assertFails(String sql, SqlState state, String message) {
    assertThatThrownBy(() -> Parser.parse(sql))
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state()).isEqualTo(state))
        .hasMessageContaining(message);
  }

  @Test
  void aCaseOfAValueStandsForItsComparisons() {
    assertThat(Expansions.searchedCase((Term.Form) Parser.parseTerm("CASE a WHEN 1 THEN 2 END")))
        .isEqualTo(Parser.parseTerm("CASE WHEN a = 1 THEN 2 ELSE NULL END"));
  }
}
