package io.anabranch.system.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGStatement;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Runs the same statements on a sharded cluster and on PostgreSQL, and wants the same answers. */
class StatementsMatchPostgresTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "queries",
        "subqueries",
        "keys",
        "foreign-keys",
        "writes",
        "transactions",
        "copy",
        "catalogs",
        "enums",
        "sequences",
        "domains",
        "schemas"
      })
  void psqlPrintsTheSame(String script) throws Exception {
    URI production = cluster.url(TestCluster.PRODUCTION);
    // PostgreSQL has no placement for \d to show.
    assertThat(
            transcript(production, script)
                .replaceAll("Tablespace: \"(sharded by \\w+|single shard)\"\n", ""))
        .isEqualTo(transcript(URI.create(postgres.url()), script));
  }

  /** Frameworks read these fields to tell which of a form's inputs was wrong. */
  @Test
  void errorsNameTheSameObjects() throws Exception {
    try (Connection ours = connectToNewBranch("violations");
        Connection theirs = connectToNewDatabase("violations")) {
      var softly = new SoftAssertions();
      for (String sql : Files.readAllLines(Path.of("src/test/resources/clients/violations.sql"))) {
        softly.assertThat(fieldsOfError(ours, sql)).as(sql).isEqualTo(fieldsOfError(theirs, sql));
      }
      softly.assertAll();
    }
  }

  private static List<String> fieldsOfError(Connection connection, String statements)
      throws SQLException {
    try {
      Sql.execute(connection, statements.split("; ", -1));
      return List.of();
    } catch (PSQLException e) {
      Sql.execute(connection, "ROLLBACK");
      ServerErrorMessage error = e.getServerErrorMessage();
      return Arrays.asList(
          error.getSQLState(),
          error.getSchema(),
          error.getTable(),
          error.getColumn(),
          error.getDatatype(),
          error.getConstraint());
    }
  }

  private static Connection connectToNewBranch(String name) throws SQLException {
    cluster.ok("branch", "create", name);
    return cluster.connect(name);
  }

  private static Connection connectToNewDatabase(String name) throws SQLException {
    try (Connection first = postgres.connect()) {
      Sql.execute(first, "CREATE DATABASE " + name);
    }
    return TestCluster.connect(URI.create(postgres.url()).resolve(name));
  }

  /** Each of these once gave another answer than PostgreSQL's. */
  @Test
  void formsThatAreNotOfferedAreRefused() throws Exception {
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION)) {
      Sql.execute(ours, "CREATE TABLE refusing (id int PRIMARY KEY, n int)");
      String with = "WITH l AS (SELECT * FROM refusing) ";
      for (String sql :
          List.of(
              with + "SELECT (SELECT sum(l.id)) FROM l",
              with + "SELECT DISTINCT ON (id) id, generate_series(1, 2) FROM l",
              "SELECT (SELECT to_jsonb(r)) FROM refusing r",
              "SELECT ARRAY[ARRAY[1]]",
              "SELECT '{{1}}'::int[]",
              "SELECT array_agg(ARRAY[1])")) {
        Sql.assertFails("0A000", "not supported", () -> Sql.execute(ours, sql));
      }
    }
  }

  @Test
  void aParameterIsNotCutToTheFirstOfTwoColumns() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE two_columns (k int PRIMARY KEY, day date, at timestamp)");
    try (var client = new RawClient(cluster.url(TestCluster.PRODUCTION))) {
      for (String sql :
          List.of(
              "INSERT INTO two_columns VALUES (1, $1, $1)",
              "INSERT INTO two_columns SELECT 1, $1, $1",
              "INSERT INTO two_columns (k, at) SELECT k, $1 FROM two_columns WHERE day < $1",
              "UPDATE two_columns SET day = $1, at = $1")) {
        assertThat(
                client.converse(
                    Stream.of("Parse - " + sql, "Sync").map(ScriptLine::parse).toList()))
            .as(sql)
            .startsWith("E 42P08");
      }
    }
  }

  /** The driver declares each parameter's type, which no other part of a union may narrow. */
  @Test
  void randomUnionsAndWithQueriesOfTypedParametersGiveTheSameRows() throws Exception {
    List<List<Object>> values =
        List.of(
            List.of(7, 5_000_000_000L, new BigDecimal("19.99"), 0.25f, 2.5),
            List.of(LocalDate.of(2024, 2, 29), LocalDateTime.of(2024, 2, 29, 12, 30)));
    List<List<String>> literals =
        List.of(
            List.of("0", "1.5", "'3'", "NULL", "7::smallint"),
            List.of("date '2024-02-29'", "'2024-02-29'", "NULL"));
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION);
        Connection theirs = postgres.connect()) {
      var random = new SplittableRandom(1);
      for (int i = 0; i < 500; i++) {
        int family = random.nextInt(values.size());
        List<Object> parameters = new ArrayList<>();
        List<String> parts = new ArrayList<>();
        for (int part = 0; part < 3; part++) {
          // PostgreSQL makes text of two literals that come first.
          boolean parameter = random.nextBoolean() || (part == 1 && parameters.isEmpty());
          if (parameter) {
            parameters.add(pick(random, values.get(family).toArray()));
          }
          parts.add(
              (part > 0 && random.nextBoolean() ? "(SELECT %s AS v)" : "SELECT %s AS v")
                  .formatted(parameter ? "?" : pick(random, literals.get(family).toArray())));
        }
        String sql =
            pick(
                    random,
                    "%s ORDER BY 1",
                    "WITH w AS (%s) SELECT v, (SELECT max(v) FROM w), v IN (SELECT v FROM w) FROM w ORDER BY 1",
                    "WITH w AS (SELECT v, random() AS r FROM (%s) u) SELECT v, r IN (SELECT r FROM w), random() IN (SELECT r FROM w) FROM w ORDER BY 1")
                .formatted(String.join(" UNION ALL ", parts));
        assertThat(withParameters(ours, sql, parameters))
            .as("%s with %s", sql, parameters)
            .isEqualTo(withParameters(theirs, sql, parameters));
      }
      assertThat(
              withParameters(
                  ours, "SELECT generate_series(?, ?)", List.of(5_000_000_000L, 5_000_000_001L)))
          .containsExactly("5000000000", "5000000001");
    }
  }

  private static List<String> withParameters(
      Connection connection, String sql, List<Object> parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int i = 0; i < parameters.size(); i++) {
        statement.setObject(i + 1, parameters.get(i));
      }
      return Sql.rows(statement.executeQuery());
    }
  }

  /** Drivers decode a value by the type that they are told, in text or in binary. */
  @ParameterizedTest
  @ValueSource(ints = {0, -1})
  void theCatalogsArraysHaveTheirTypes(int prepareThreshold) throws Exception {
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION);
        Connection theirs = postgres.connect()) {
      assertThat(typedKey(ours, prepareThreshold)).isEqualTo(typedKey(theirs, prepareThreshold));
    }
  }

  private static List<String> typedKey(Connection connection, int prepareThreshold)
      throws Exception {
    Sql.execute(
        connection,
        "CREATE TABLE IF NOT EXISTS typed (a int, \"b c\" int, PRIMARY KEY (\"b c\", a))");
    try (var select =
        connection.prepareStatement(
            """
            SELECT conkey, array_agg(attname ORDER BY attnum),
              array_agg(nullif(attname::text, 'a') ORDER BY attnum), array_agg(attnotnull),
              ARRAY(SELECT 1::bigint WHERE false), conname, conname::text,
              CASE WHEN conname <> '' THEN json_build_object('a', 1) END
            FROM pg_constraint JOIN pg_attribute ON attrelid = conrelid AND attnum > 0
            WHERE conname = 'typed_pkey' GROUP BY conkey, conname
            """)) {
      select.unwrap(PGStatement.class).setPrepareThreshold(prepareThreshold);
      var row = select.executeQuery();
      assertThat(row.next()).isTrue();
      List<String> described = new ArrayList<>();
      for (int i = 1; i <= row.getMetaData().getColumnCount(); i++) {
        described.add(row.getMetaData().getColumnTypeName(i));
        described.add(
            row.getObject(i) instanceof java.sql.Array array
                ? Arrays.toString((Object[]) array.getArray())
                : row.getString(i));
      }
      return described;
    }
  }

  /** A wrong key range or a wrong claim of order shows as a missing or misplaced row. */
  @Test
  void randomConditionsFindTheSameRowsInTheSameOrder() throws Exception {
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION);
        Connection theirs = postgres.connect()) {
      for (Connection connection : List.of(ours, theirs)) {
        Sql.execute(
            connection,
            "CREATE TABLE r (a int, b bigint, c smallint, d numeric, t varchar(4), PRIMARY KEY (a, b))",
            "CREATE INDEX ON r (c DESC, d)",
            "CREATE INDEX ON r (t NULLS FIRST, a DESC)",
            "CREATE INDEX ON r ((b + c)) WHERE d > 2",
            "CREATE UNIQUE INDEX ON r (b, a, d)",
            "CREATE INDEX ON r (d) WHERE d IS NOT NULL",
            "INSERT INTO r SELECT g % 8 - 1, g / 8, nullif(g % 7, 6), nullif(g % 11, 3) / 2.0, nullif(g % 5, 2)::text FROM generate_series(0, 79) g");
      }
      var random = new SplittableRandom(1);
      for (int i = 0; i < 3000; i++) {
        String sql = randomQuery(random);
        assertThat(Sql.query(ours, sql)).as(sql).isEqualTo(Sql.query(theirs, sql));
      }
    }
  }

  /** The driver sends arrays of int4 and text in binary, and the others as text. */
  @Test
  void arrayParametersFindTheSameRows() throws Exception {
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION);
        Connection theirs = postgres.connect()) {
      for (Connection connection : List.of(ours, theirs)) {
        Sql.execute(
            connection,
            "CREATE TABLE listed (k int PRIMARY KEY, n bigint, t varchar(8))",
            "CREATE INDEX ON listed (t)",
            "INSERT INTO listed SELECT g, nullif(g % 9, 4), nullif(g % 7, 3) || ', x' FROM generate_series(0, 399) g");
      }
      var random = new SplittableRandom(1);
      for (int i = 0; i < 600; i++) {
        String column = pick(random, "k", "k", "n", "t");
        String type =
            column.equals("t")
                ? pick(random, "text", "varchar")
                : pick(random, "int4", "int8", "numeric");
        Object[] elements =
            random.nextInt(20) == 0
                ? null
                : random
                    .ints(pick(random, 0, 1, 2, 3, 5, 9, 300), 0, pick(random, 8, 500))
                    .mapToObj(value ->
                        value == 7
                            ? null
                            : column.equals("t") ? value + ", x" : String.valueOf(value))
                    .toArray();
        String test =
            column
                + pick(random, " = ANY", " = ANY", " <> ALL", " <> ANY", " >= ALL")
                + pick(random, "(?)", "(?::" + type + "[])");
        String sql =
            pick(
                    random,
                    "SELECT k FROM listed WHERE %s ORDER BY k",
                    "SELECT %s FROM listed ORDER BY k",
                    "SELECT count(*) FROM listed WHERE NOT %s")
                .formatted(test);
        assertThat(withArray(ours, sql, type, elements))
            .as("%s with %s", sql, Arrays.toString(elements))
            .isEqualTo(withArray(theirs, sql, type, elements));
      }
      Object[] longest = IntStream.range(0, 65_535).boxed().toArray();
      assertThat(withArray(ours, "SELECT count(*) FROM listed WHERE k = ANY(?)", "int4", longest))
          .containsExactly("400");
      Sql.assertFails(
          "54000",
          "elements",
          () -> withArray(ours, "SELECT 1 = ANY(?)", "int4", new Object[65_536]));
      Object[] two = {1, 2};
      assertThat(withArray(ours, "EXPLAIN DELETE FROM listed WHERE k = ANY(?)", "int4", two))
          .singleElement()
          .asString()
          .contains("Key Lookup");
      assertThat(withArray(ours, "DELETE FROM listed WHERE k = ANY(?) RETURNING k", "int4", two))
          .containsExactlyInAnyOrder("1", "2");
      Sql.assertFails(
          "42883",
          "integer = integer[]",
          () -> withArray(ours, "SELECT k FROM listed WHERE k = ?", "int4", two));
    }
  }

  @Test
  void aKeyOfLocalTimeIsBoundedByAnInstantWhereTheClocksChange() throws Exception {
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION);
        Connection theirs = postgres.connect()) {
      String near =
          "timestamp '2026-03-07' + g % 2 * interval '238 days' + g / 2 * interval '20 minutes'";
      for (Connection connection : List.of(ours, theirs)) {
        Sql.execute(
            connection,
            "SET TimeZone = 'America/New_York'",
            "CREATE TABLE times (k int PRIMARY KEY, at timestamp, day date)",
            "CREATE INDEX ON times (at)",
            "CREATE INDEX ON times (day DESC)",
            "INSERT INTO times SELECT g, %1$s, %1$s FROM generate_series(0, 399) g"
                .formatted(near));
      }

      // PostgreSQL's own index scan misses a row beside the hour that is skipped.
      Sql.execute(theirs, "SET enable_indexscan = off", "SET enable_bitmapscan = off");
      for (String column : List.of("at", "day")) {
        assertThat(Sql.query(ours, "EXPLAIN SELECT * FROM times WHERE " + column + " > now()"))
            .singleElement()
            .asString()
            .contains("Range Scan");
        for (String day : List.of("2026-03-08", "2026-11-01")) {
          for (int hour = 3; hour < 10; hour++) {
            for (String comparison : List.of("<", "<=", "=", ">=", ">")) {
              String sql =
                  "SELECT k FROM times WHERE %s %s timestamptz '%s %d:00+00' ORDER BY k"
                      .formatted(column, comparison, day, hour);
              assertThat(Sql.query(ours, sql)).as(sql).isEqualTo(Sql.query(theirs, sql));
            }
          }
        }
      }
    }
  }

  private static List<String> withArray(
      Connection connection, String sql, String type, Object @Nullable [] elements)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setArray(
          1, elements == null ? null : connection.createArrayOf(type, inOwnClass(type, elements)));
      return Sql.rows(statement.executeQuery());
    }
  }

  /** The driver picks an array's format by its Java class. */
  private static Object[] inOwnClass(String type, Object[] elements) {
    Stream<String> texts = Arrays.stream(elements).map(element -> Objects.toString(element, null));
    return type.equals("int4")
        ? texts.map(text -> text == null ? null : Integer.valueOf(text)).toArray(Integer[]::new)
        : type.equals("text") ? texts.toArray(String[]::new) : elements;
  }

  private static String transcript(URI database, String script) throws Exception {
    return Program.psql(
            database, "-aA", "-v", "VERBOSITY=sqlstate", "-f", "scripts/" + script + ".sql")
        .succeeded()
        .replace("|" + database.getUserInfo().split(":")[0], "|owner");
  }

  /** Only the sort keys are selected under a limit, since ties may come in any order. */
  private static String randomQuery(SplittableRandom random) {
    String where =
        IntStream.range(0, random.nextInt(1, 4))
            .mapToObj(_ -> condition(random, 2))
            .collect(Collectors.joining(" AND "));
    if (random.nextBoolean()) {
      return "SELECT * FROM r WHERE " + where + " ORDER BY a, b";
    }
    List<String> keys =
        pick(
            random,
            List.of("a", "b"),
            List.of("b"),
            List.of("c", "d"),
            List.of("c"),
            List.of("d"),
            List.of("t", "a"),
            List.of("b + c"));
    String order =
        keys.stream()
            .map(key ->
                key
                    + pick(random, "", " DESC")
                    + pick(random, "", "", " NULLS FIRST", " NULLS LAST"))
            .collect(Collectors.joining(", "));
    return "SELECT "
        + String.join(", ", keys)
        + " FROM r WHERE "
        + where
        + " ORDER BY "
        + order
        + pick(random, "", " LIMIT 3", " LIMIT 7 OFFSET 2");
  }

  private static String condition(SplittableRandom random, int depth) {
    String column = pick(random, "a", "a", "b", "c", "d", "t", "b + c");
    Supplier<String> value =
        () ->
            random.nextInt(20) == 0
                ? "NULL"
                : column.equals("t")
                    ? "'" + random.nextInt(6) + pick(random, "", "", "12345") + "'"
                    : random.nextInt(-2, 9) + pick(random, "", "", "", "", "", ".5", "0000000000");
    String comparison = pick(random, " = ", " = ", " < ", " <= ", " > ", " >= ", " <> ");
    return switch (random.nextInt(depth == 0 ? 7 : 9)) {
      case 0, 1 -> column + comparison + value.get();
      case 2 -> value.get() + comparison + column;
      case 3 -> column + " IN (" + value.get() + ", " + value.get() + ", " + value.get() + ")";
      case 4 -> column + " BETWEEN " + value.get() + " AND " + value.get();
      case 5 -> pick(random, column + " IS NULL", column + " IS NOT NULL", "d > 2");
      case 6 -> "(a, b)" + comparison + "(" + random.nextInt(7) + ", " + random.nextInt(9) + ")";
      default ->
          "("
              + condition(random, depth - 1)
              + pick(random, " OR ", " OR ", " AND ")
              + condition(random, depth - 1)
              + ")";
    };
  }

  @SafeVarargs
  private static <T> T pick(SplittableRandom random, T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
