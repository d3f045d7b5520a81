package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableMap;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.sql.print.SqlPrinter;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Changes a column from each type to each other under checks and indexes. Each must then be refused
 * as in PostgreSQL, or give PostgreSQL's values, both as it is stored and as it is printed.
 */
class TypeChangesMatchPostgresTest {
  /** Values to try in column a, and expressions over it. */
  private record Family(List<String> values, List<String> expressions) {
    Family(String values, String expressions) {
      this(List.of(values.split("\\|")), List.of(expressions.strip().split(";\\s+")));
    }
  }

  private static final Family NUMBERS =
      new Family(
          "0|-7|199|30000|2000000001|16777217|2.5|0.1",
          """
          a / i <= 1; a / 100; i / a; a / n; a * s; a * 100; a * 100::bigint; a + b; a % 10; a % s; a * 1.5;
          a / r; a + d; -a; a > 0.1; a = 0.1; a = r; a < d; a = n; a > i; a = '199'; a IN (199, 16777216);
          a IN (0.1, 2.5); a IN (i, n); a NOT IN (r, 199); a BETWEEN 0 AND 2.5; a IS DISTINCT FROM 0.1;
          coalesce(a, 0) / 2; coalesce(a, n); coalesce(NULL, a, r); greatest(a, 1) / 2; least(a, s);
          nullif(a, 0) / 2; nullif(a, 0.1); CASE WHEN a > 0 THEN a ELSE 1 END / 2;
          round(a); round(a, 1); abs(a) / 2; sqrt(abs(a)); power(a, 2); a::text; a::int / 2; a::numeric(8, 1)
          """);
  private static final Family TEXTS =
      new Family(
          "ab|ab |7|007|",
          """
          a = 'ab'; a <> ''; a > 'ab'; a = 'ab '; a = t; a = v; a = c; c < a; a IN ('ab ', '7'); a IN (v, t);
          a LIKE 'ab'; a ~ 'b$'; length(a); octet_length(a); lower(a); a || 'x'; a || c; coalesce(a, 'x') || '.';
          coalesce(a, v) = 'ab'; coalesce(a, t); nullif(a, 'ab'); greatest(a, 'ab ') = 'ab'; a IS NOT NULL;
          CASE WHEN a = '' THEN 'none' ELSE a END; a::int; a::varchar(1); a IS DISTINCT FROM 'ab '
          """);
  private static final Family TIMES =
      new Family(
          "2024-01-31|2024-01-31 12:00:00.5|2024-02-01",
          """
          a > '2024-01-31'; a <= day; a = at; a < zoned; a IN ('2024-01-31', '2024-02-01'); a - day; a - at; a + 1;
          a + interval '1 month'; extract(day FROM a); date_trunc('hour', a); coalesce(a, day); coalesce(a, at);
          greatest(a, '2024-01-31'); nullif(a, day); a::date; a AT TIME ZONE 'UTC'; isfinite(a)
          """);
  private static final ImmutableMap<String, Family> TYPES =
      ImmutableMap.<String, Family>builder()
          .put("smallint", NUMBERS)
          .put("integer", NUMBERS)
          .put("bigint", NUMBERS)
          .put("numeric", NUMBERS)
          .put("numeric(12,2)", NUMBERS)
          .put("real", NUMBERS)
          .put("double precision", NUMBERS)
          .put("text", TEXTS)
          .put("varchar(8)", TEXTS)
          .put("char(4)", TEXTS)
          .put("date", TIMES)
          .put("timestamp", TIMES)
          .put("timestamp(0)", TIMES)
          .put("timestamptz", TIMES)
          .put("boolean", new Family("t|f", "NOT a; a OR i > 0; a = true; a IS TRUE; a::int"))
          .put("bytea", new Family("ab|", "length(a); a <> ''; a || 'x'; md5(a)"))
          .put("jsonb", new Family("7|{\"k\": 1}", "a ->> 'k'; a = '7'; a ? 'k'; a::int"))
          .put(
              "uuid",
              new Family("0".repeat(32), "a::text; a <> '00000000-0000-0000-0000-000000000000'"))
          .buildOrThrow();

  private record Other(String name, String type, String value) {}

  private static final List<Other> OTHERS =
      List.of(
          new Other("s", "smallint", "7"),
          new Other("i", "integer", "100"),
          new Other("b", "bigint", "3000000000"),
          new Other("n", "numeric(6,1)", "2.5"),
          new Other("r", "real", "0.1"),
          new Other("d", "float8", "0.1"),
          new Other("t", "text", "ab "),
          new Other("v", "varchar(5)", "ab "),
          new Other("c", "char(3)", "ab"),
          new Other("day", "date", "2024-01-31"),
          new Other("at", "timestamp", "2024-01-31 12:00:00.5"),
          new Other("zoned", "timestamptz", "2024-01-31 12:00+00"));
  private static final String CREATE =
      OTHERS.stream()
          .map(other -> other.name() + " " + other.type())
          .collect(Collectors.joining(", ", "CREATE TABLE t (k int%s, a %s, ", ")"));

  private static Oracle oracle;

  @BeforeAll
  static void start() throws SQLException {
    oracle = new Oracle();
    oracle
        .session()
        .execute(
            """
            CREATE FUNCTION outcomes(rule text, change text, samples text[]) RETURNS SETOF text AS $$
            DECLARE stored text; sample text; outcome text;
            BEGIN
              EXECUTE rule;
              EXECUTE change;
              SELECT pg_get_expr(conbin, conrelid) INTO stored FROM pg_constraint WHERE conrelid = to_regclass('t')
                UNION ALL SELECT pg_get_indexdef(indexrelid, 1, false) FROM pg_index WHERE indrelid = to_regclass('t');
              FOREACH sample IN ARRAY samples LOOP
                BEGIN
                  EXECUTE format('SELECT (%s)::text FROM (SELECT %s) t', stored, sample) INTO outcome;
                EXCEPTION WHEN OTHERS THEN outcome = SQLSTATE;
                END;
                RETURN NEXT outcome;
              END LOOP;
              RAISE 'undo';
            EXCEPTION WHEN raise_exception THEN RETURN; WHEN OTHERS THEN RETURN NEXT 'refused in class ' || left(SQLSTATE, 2);
            END $$ LANGUAGE plpgsql
            """);
  }

  @AfterAll
  static void stop() throws SQLException {
    oracle.close();
  }

  static Set<String> types() {
    return TYPES.keySet();
  }

  @ParameterizedTest
  @MethodSource("types")
  void checksAndIndexesMeanWhatTheyDoInPostgres(String from) {
    oracle.session().execute("DROP TABLE IF EXISTS t", CREATE.formatted("", from));
    var table = new TrackedSchema();
    table.apply(CREATE.formatted(" PRIMARY KEY", from));
    List<String> differences = new ArrayList<>();
    int compared = 0;
    for (String expression : TYPES.get(from).expressions()) {
      String rule = rule(table, expression);
      if (rule == null) {
        continue;
      }
      for (List<String> path : paths(from)) {
        String change =
            path.stream()
                .map("ALTER TABLE t ALTER a TYPE %s USING NULL"::formatted)
                .collect(Collectors.joining("; "));
        List<String> theirs = theirs(rule, change, path.getLast());
        List<String> ours = ours(table.fork(), rule + "; " + change, path.getLast());
        compared++;
        if (!ours.equals(theirs)) {
          differences.add("%s, to %s: %s, not %s%n".formatted(expression, path, ours, theirs));
        }
      }
    }
    assertThat(compared).isGreaterThanOrEqualTo(2 * (TYPES.size() - 1));
    assertThat(differences).isEmpty();
  }

  /** To each other type, and within a family also back again. */
  private static List<List<String>> paths(String from) {
    return TYPES.keySet().stream()
        .filter(to -> !to.equals(from))
        .flatMap(to ->
            TYPES.get(to).equals(TYPES.get(from))
                ? Stream.of(List.of(to), List.of(to, from))
                : Stream.of(List.of(to)))
        .toList();
  }

  /** Returns a check for a condition, an index for a value, or null if the type has no such one. */
  private static String rule(TrackedSchema table, String expression) {
    for (String form : List.of("ALTER TABLE t ADD CHECK (%s)", "CREATE INDEX ON t ((%s))")) {
      try {
        table.plan(form.formatted(expression));
        return form.formatted(expression);
      } catch (SqlException _) {
        // Try the next form.
      }
    }
    return null;
  }

  private static List<String> theirs(String rule, String change, String type) {
    String others =
        OTHERS.stream()
            .map(other -> "'%s'::%s AS %s".formatted(other.value(), other.type(), other.name()))
            .collect(Collectors.joining(", "));
    String samples =
        values(type).stream()
            .map(value -> "$$'%s'::%s AS a, %s$$".formatted(value, type, others))
            .collect(Collectors.joining(", "));
    return oracle
        .session()
        .query("SELECT outcomes($r$%s$r$, $$%s$$, ARRAY[%s])".formatted(rule, change, samples));
  }

  private static List<String> values(String type) {
    String fitting =
        switch (type) {
          case "smallint" -> "-?\\d{1,5}";
          case "integer", "bigint" -> "-?\\d+";
          default -> ".*";
        };
    return TYPES.get(type).values().stream().filter(value -> value.matches(fitting)).toList();
  }

  private static List<String> ours(TrackedSchema schema, String statements, String type) {
    try {
      Stream.of(statements.split("; ")).forEach(schema::apply);
    } catch (SqlException refused) {
      return List.of("refused in class " + refused.state().code().substring(0, 2));
    }
    Table table = schema.schema().tables().getFirst();
    List<String> stored = outcomes(table, type);
    if (Exprs.walk(expression(table)).noneMatch(Expr.Pinned.class::isInstance)) {
      var printed = new TrackedSchema();
      printed.apply(CREATE.formatted(" PRIMARY KEY", type));
      printed.apply(rule(printed, SqlPrinter.expression(expression(table), table)));
      assertThat(outcomes(printed.schema().tables().getFirst(), type))
          .as("as printed after %s", statements)
          .isEqualTo(stored);
    }
    return stored;
  }

  private static Expr expression(Table table) {
    return table.checks().isEmpty()
        ? table.indexes().getFirst().parts().getFirst().value()
        : table.checks().getFirst().condition();
  }

  private static List<String> outcomes(Table table, String type) {
    Expr withOthers =
        Exprs.substitute(
            expression(table),
            OTHERS.stream()
                .collect(
                    Collectors.toMap(
                        other -> table.column(other.name()).id(),
                        other -> constant(table.column(other.name()), other.value()))));
    Column a = table.column("a");
    return values(type).stream()
        .map(value -> outcome(Exprs.substitute(withOthers, Map.of(a.id(), constant(a, value)))))
        .toList();
  }

  private static Expr constant(Column column, String value) {
    return Typing.cast(Exprs.literal(value), column.type());
  }

  private static String outcome(Expr expr) {
    try {
      return String.valueOf(
          Evaluator.constant(Typing.cast(expr, Type.TEXT), List.of(), Environment.DEFAULT));
    } catch (SqlException failed) {
      return failed.state().code();
    }
  }
}
