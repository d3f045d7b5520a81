package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.JDBCType;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.FutureTask;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/**
 * Runs the same statements on a cluster and on a real PostgreSQL, and compares column names and
 * types, rows, counts and SQLSTATEs. Rows are compared in order only under ORDER BY.
 */
class SqlMatchesPostgresTest {
  @AutoClose private static final TestCluster cluster = TestCluster.start(3, 1);
  @AutoClose private static final Postgres postgres = Postgres.start();

  private static final Pattern UNFIT_FOR_A_VIEW =
      Pattern.compile(
          "RETURNING|FOR UPDATE|^FETCH|nextval|advisory|pg_class|pg_attribute|information_schema");

  /** A script has a statement on each line. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "expressions",
        "types",
        "statements",
        "edges",
        "joins",
        "windows",
        "evaluation",
        "joined-writes",
        "arrays",
        "json-time-inet",
        "views",
        "billing"
      })
  void scripts(String name) throws IOException, SQLException {
    try (var script = SqlMatchesPostgresTest.class.getResourceAsStream("/sql/" + name + ".sql")) {
      compare(
          new String(script.readAllBytes(), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.isBlank() && !line.startsWith("--"))
              .toList(),
          Set.of(
                  "expressions",
                  "types",
                  "joins",
                  "windows",
                  "evaluation",
                  "arrays",
                  "json-time-inet")
              .contains(name));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2 BETWEEN SYMMETRIC 3 AND 1",
        "(WITH a AS (WITH b AS (SELECT 1) DELETE FROM t RETURNING 1) TABLE a)",
        "percentile_cont(ARRAY[0.5, 0.9]) WITHIN GROUP (ORDER BY 1.0)",
        "row_number() OVER (ORDER BY unnest(ARRAY[2, 1]))",
        "overlay('hello' PLACING 'XY' FROM 2)",
        "'NaN'::numeric",
        "'now'::timestamp",
        "'aa' ~ '(a)\\1'",
        "'1'::money",
        "timetz(2) '10:00'",
        "bit varying(3) '101'",
        "interval(2) '1 s'",
        "extract(julian FROM date 'infinity')",
        "to_char(now(), 'IDDD')",
        "to_char(now(), 'Yyyy')",
        "to_char(now(), 'J')"
      })
  void whatIsNotSupportedIsRefusedAsSuch(String expression) throws SQLException {
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION)) {
      assertThat(answer(ours, "SELECT " + expression)).isEqualTo("error 0A000");
    }
  }

  @Test
  void theVectorsOfTheCatalogsAreTypesThatDriversCanLookUp() throws SQLException {
    compare(
        List.of(
            "SELECT concat_ws(' ', typname, typelem, typlen, typinput) FROM pg_type WHERE oid IN (22, 30)"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void aBinaryCopyComesInPostgresMessages(int rows) throws SQLException {
    String sql = "COPY (SELECT generate_series(1, " + rows + ")) TO STDOUT (FORMAT binary)";
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION);
        Connection theirs = postgres.connect()) {
      assertThat(messages(ours, sql)).isEqualTo(messages(theirs, sql));
    }
  }

  private static List<String> messages(Connection connection, String sql) throws SQLException {
    var copy = connection.unwrap(PGConnection.class).getCopyAPI().copyOut(sql);
    List<String> messages = new ArrayList<>();
    for (byte[] data = copy.readFromCopy(); data != null; data = copy.readFromCopy()) {
      messages.add(HexFormat.of().formatHex(data));
    }
    return messages;
  }

  @Test
  void aStatementHasItsOwnTimeWithinATransaction() throws SQLException, InterruptedException {
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION)) {
      ours.setAutoCommit(false);
      String began = answer(ours, "SELECT now()");
      Thread.sleep(5);
      assertThat(answer(ours, "SELECT now()")).isEqualTo(began);
      assertThat(answer(ours, "SELECT statement_timestamp() > now(), clock_timestamp() > now()"))
          .endsWith("[[t, t]]");
    }
  }

  @Test
  void joinedTextKeepsItsSeparatorOnEveryShard() throws SQLException {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE words (id int PRIMARY KEY, word text)",
        "INSERT INTO words SELECT n, 'w' FROM generate_series(1, 12) n");
    assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT string_agg(word, ',') FROM words"))
        .containsExactly("w" + ",w".repeat(11));
    assertThat(
            cluster.query(
                TestCluster.PRODUCTION,
                "SELECT string_agg(DISTINCT word || id % 2, ', ') FROM words"))
        .containsExactly("w0, w1");
  }

  @Test
  void anOffsetCountsTheRowsOfItsOwnInstant() throws Exception {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE tallies (account int, id int, PRIMARY KEY (account, id))",
        "INSERT INTO tallies VALUES (1, 1), (1, 2)");
    String[] writes =
        IntStream.range(0, 300)
            .mapToObj(i ->
                i % 2 == 0
                    ? "INSERT INTO tallies VALUES (1, 3)"
                    : "DELETE FROM tallies WHERE account = 1 AND id = 3")
            .toArray(String[]::new);
    var writing =
        new FutureTask<>(() -> {
          cluster.execute(TestCluster.PRODUCTION, writes);
          return true;
        });
    Thread.ofPlatform().start(writing);
    String last =
        "SELECT id %1$s ORDER BY id OFFSET (SELECT count(*) - 1 %1$s)"
            .formatted("FROM tallies WHERE account = 1");
    do {
      assertThat(cluster.query(TestCluster.PRODUCTION, last)).hasSize(1);
    } while (!writing.isDone());
    writing.get();
  }

  /** PostgreSQL's answer depends on its plan. */
  @Test
  void aLaterJoinDoesNotMultiplyALateralItemsDraws() throws SQLException {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE stops (tour int, n int, PRIMARY KEY (tour, n))",
        "INSERT INTO stops SELECT n % 2, n FROM generate_series(1, 12) n");
    assertThat(
            cluster.query(
                TestCluster.PRODUCTION,
                "SELECT count(DISTINCT token), count(*) FROM generate_series(0, 1) t"
                    + " CROSS JOIN LATERAL (SELECT t::text || gen_random_uuid() AS token) x JOIN stops ON tour = t"))
        .containsExactly("2|12");
  }

  @Test
  void theClockRunsDuringAStatement() throws SQLException {
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE ticks (k int, id int, at timestamptz DEFAULT clock_timestamp(), PRIMARY KEY (k, id))",
        "INSERT INTO ticks SELECT 1, n FROM generate_series(1, 2000) n");
    String spread = "SELECT max(at) > min(at) FROM ticks";
    assertThat(cluster.query(TestCluster.PRODUCTION, spread)).containsExactly("t");
    cluster.execute(TestCluster.PRODUCTION, "UPDATE ticks SET at = statement_timestamp()");
    assertThat(cluster.query(TestCluster.PRODUCTION, spread)).containsExactly("f");
    cluster.execute(TestCluster.PRODUCTION, "UPDATE ticks SET at = clock_timestamp()");
    assertThat(cluster.query(TestCluster.PRODUCTION, spread)).containsExactly("t");
  }

  /** Random conditions on keys and indexes, where a wrong range would lose rows unnoticed. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void randomQueriesAndWrites(int seed) throws SQLException {
    RandomSql random = new RandomSql("random_" + seed, seed);
    compare(
        Stream.concat(random.setUp().stream(), Stream.generate(random::statement).limit(700))
            .toList());
  }

  /** A call that is made once too often or too seldom changes how many values are equal. */
  @Test
  void randomVolatileCallsAreMadeAsOftenAsInPostgres() throws SQLException {
    var random = new RandomDraws(Integer.getInteger("anabranch.seed", 1));
    compare(
        Stream.concat(
                RandomDraws.SET_UP.stream(),
                Stream.generate(random::next).limit(600).flatMap(List::stream))
            .toList());
    compare(Stream.generate(random::nextLateral).limit(50).toList());
  }

  @Test
  void callsWithEffectsAreMadeAsOftenAsInPostgres() throws SQLException {
    var random = new RandomCounts(Integer.getInteger("anabranch.seed", 1));
    compare(
        Stream.concat(
                RandomCounts.SET_UP.stream(),
                Stream.generate(random::next)
                    .limit(Integer.getInteger("anabranch.statements", 300))
                    .flatMap(List::stream))
            .toList());
  }

  @ParameterizedTest
  @MethodSource("querySeeds")
  void randomArrays(int seed) throws SQLException {
    var random = new RandomArrays(seed);
    compare(
        Stream.concat(random.setUp().stream(), Stream.generate(random::next).limit(300)).toList());
  }

  static IntStream querySeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("anabranch.seeds", 3));
  }

  @ParameterizedTest
  @MethodSource("querySeeds")
  void randomJoinsSubqueriesAndWindows(int seed) throws SQLException {
    var random = new RandomQueries(seed);
    compare(
        Stream.concat(random.setUp().stream(), Stream.generate(random::next).limit(400)).toList(),
        true);
  }

  @ParameterizedTest
  @MethodSource("querySeeds")
  void randomJoinsWithinOneShardKey(int seed) throws SQLException {
    var random = new RandomQueries(1000 + seed, true);
    compare(
        Stream.concat(random.setUp().stream(), Stream.generate(random::next).limit(300)).toList());
  }

  private static void compare(List<String> statements) throws SQLException {
    compare(statements, false);
  }

  private static void compare(List<String> statements, boolean throughViews) throws SQLException {
    List<String> differences = new ArrayList<>();
    try (Connection ours = cluster.connect(TestCluster.PRODUCTION);
        Connection theirs = postgres.connect()) {
      for (String sql : statements) {
        String expected = answer(theirs, sql);
        String actual = answer(ours, sql);
        if (!actual.equals(expected)) {
          differences.add(sql + "\n  gave " + actual + "\n  not  " + expected + "\n");
        } else if (throughViews
            && actual.startsWith("[")
            && !UNFIT_FOR_A_VIEW.matcher(sql).find()) {
          differenceInAView(ours, sql, expected).ifPresent(differences::add);
        }
      }
    }
    assertThat(statements).isNotEmpty();
    assertThat(differences)
        .withFailMessage(() -> String.join("", Iterables.limit(differences, 5)))
        .isEmpty();
  }

  /** A view of a query gives the same types and rows. Its columns need names of their own. */
  private static Optional<String> differenceInAView(Connection ours, String sql, String expected) {
    int width =
        Splitter.onPattern(":[A-Z_]+, ")
            .splitToList(expected.substring(0, expected.indexOf("] [")))
            .size();
    String columns =
        IntStream.range(0, width).mapToObj(i -> "c" + i).collect(Collectors.joining(", "));
    answer(ours, "BEGIN");
    String created = answer(ours, "CREATE VIEW probe (" + columns + ") AS " + sql);
    String actual =
        answer(ours, "TABLE probe" + (sql.contains("ORDER BY") ? " -- in its ORDER BY" : ""));
    answer(ours, "ROLLBACK");
    UnaryOperator<String> unnamed = text -> text.replaceAll("[^\\[,:]*:([A-Z_]+[,\\]])", "$1");
    return unnamed.apply(actual).equals(unnamed.apply(expected))
        ? Optional.empty()
        : Optional.of(
            "a view of "
                + sql
                + "\n  gave "
                + created
                + ", "
                + actual
                + "\n  not  "
                + expected
                + "\n");
  }

  private static String answer(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return statement.execute(sql)
          ? rows(statement.getResultSet(), sql.contains("ORDER BY"))
          : "count " + statement.getUpdateCount();
    } catch (SQLException e) {
      return "error " + e.getSQLState();
    }
  }

  private static String rows(ResultSet result, boolean ordered) throws SQLException {
    ResultSetMetaData shape = result.getMetaData();
    List<String> columns = new ArrayList<>();
    for (int i = 1; i <= shape.getColumnCount(); i++) {
      columns.add(shape.getColumnLabel(i) + ":" + JDBCType.valueOf(shape.getColumnType(i)));
    }
    List<String> rows = new ArrayList<>();
    while (result.next()) {
      List<String> values = new ArrayList<>();
      for (int i = 1; i <= columns.size(); i++) {
        values.add(result.getString(i));
      }
      rows.add(values.toString());
    }
    return columns + " " + (ordered ? rows : rows.stream().sorted().toList());
  }

  /** Draws from small domains, so that values often meet each other and the edges of ranges. */
  private static final class RandomSql {
    private static final Map<String, List<String>> VALUES =
        Map.of(
            "k", List.of("-300", "-1", "0", "1", "2", "255", "256"),
            "t", List.of("''", "'a'", "'a '", "'ab'", "'b'", "'é'"),
            "i", List.of("NULL", "-32768", "0", "3", "4", "32767"),
            "n", List.of("NULL", "-1.5", "0", "0.25", "3", "3.00", "100"),
            "c", List.of("NULL", "''", "'a'", "'a '", "'ab'"),
            "d", List.of("NULL", "'1999-12-31'", "'2000-01-01'", "'2024-02-29'", "'infinity'"));
    private static final List<String> COLUMNS = List.of("k", "t", "i", "n", "c", "d");
    private static final List<String> NUMBERS = List.of("k", "i", "n");
    private static final List<String> OTHER_NUMBERS =
        List.of("2.5", "3.0", "0.251", "5000000000", "-5000000000", "3::float8", "1::bigint");

    private final String table;
    private final SplittableRandom random;

    RandomSql(String table, int seed) {
      this.table = table;
      random = new SplittableRandom(seed);
    }

    List<String> setUp() {
      List<String> statements =
          new ArrayList<>(
              List.of(
                  "CREATE TABLE "
                      + table
                      + " (k int, t varchar(4), i smallint, n numeric(6,2), c char(3), d date, PRIMARY KEY (k, t))"));
      for (String index :
          List.of(
              "(k, i DESC, n)",
              "(n NULLS FIRST)",
              "(c, d DESC NULLS LAST)",
              "(d) WHERE i > 0",
              "((i % 2), t)")) {
        statements.add("CREATE INDEX ON " + table + " " + index);
      }
      Stream.generate(this::upsert).limit(60).forEach(statements::add);
      return statements;
    }

    String statement() {
      String from = " FROM " + table + " WHERE " + condition(2);
      return switch (random.nextInt(12)) {
        case 0, 1 -> upsert();
        case 2 ->
            "UPDATE "
                + table
                + " SET "
                + assignment(oneOf(COLUMNS.subList(2, 6)))
                + " WHERE "
                + condition(1)
                + " RETURNING *";
        case 3 -> "DELETE" + from + " AND " + assignment("k") + " AND " + assignment("i");
        case 4 -> "SELECT count(*), count(DISTINCT i), sum(i), avg(n), min(t), max(d)" + from;
        case 5 ->
            "SELECT "
                + oneOf(COLUMNS)
                + ", count(*), sum(n)"
                + from
                + " GROUP BY 1 HAVING count(*) > 1 ORDER BY 1"
                + direction();
        case 6, 7 ->
            "SELECT *"
                + from
                + " ORDER BY "
                + oneOf(COLUMNS)
                + direction()
                + ", k"
                + direction()
                + ", t LIMIT "
                + random.nextInt(8)
                + " OFFSET "
                + random.nextInt(3);
        default -> "SELECT *" + from;
      };
    }

    private String upsert() {
      return "INSERT INTO "
          + table
          + COLUMNS.stream().map(this::value).collect(Collectors.joining(", ", " VALUES (", ")"))
          + " ON CONFLICT (k, t) DO UPDATE SET i = excluded.i, n = excluded.n";
    }

    private String assignment(String column) {
      return column + " = " + value(column);
    }

    private String condition(int depth) {
      String column = oneOf(COLUMNS);
      return switch (random.nextInt(depth == 0 ? 8 : 16)) {
        case 0 -> column + oneOf(List.of(" IS NULL", " IS NOT NULL"));
        case 1 ->
            column
                + oneOf(List.of(" IN (", " NOT IN ("))
                + probe(column)
                + ", "
                + probe(column)
                + ", "
                + probe(column)
                + ")";
        case 2 -> column + " BETWEEN " + probe(column) + " AND " + probe(column);
        case 3 -> probe(column) + comparison() + column;
        case 4 -> oneOf(List.of("t LIKE 'a%'", "i % 2 = 1", "i > 0", assignment("k")));
        case 5, 6, 7 -> column + comparison() + probe(column);
        case 8 -> "NOT (" + condition(depth - 1) + ")";
        case 9, 10 -> "(" + condition(depth - 1) + " OR " + condition(depth - 1) + ")";
        default -> condition(depth - 1) + " AND " + condition(depth - 1);
      };
    }

    private String comparison() {
      return " "
          + oneOf(List.of("=", "=", "=", "<", "<=", ">", ">=", "<>", "IS DISTINCT FROM"))
          + " ";
    }

    private String direction() {
      return oneOf(List.of("", " DESC", " NULLS FIRST", " DESC NULLS LAST"));
    }

    private String probe(String column) {
      return (NUMBERS.contains(column) && random.nextInt(4) == 0)
          ? oneOf(OTHER_NUMBERS)
          : value(column);
    }

    private String value(String column) {
      return oneOf(VALUES.get(column));
    }

    private String oneOf(List<String> choices) {
      return choices.get(random.nextInt(choices.size()));
    }
  }
}
