package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Statements that are small to send and large to run. No other session may notice them. */
class GatewayLimitsTest {
  private static final String PRODUCTION = TestCluster.PRODUCTION;
  private static final int ROWS = 20_000;

  @AutoClose private static final TestCluster cluster = TestCluster.start(8, 1);
  @AutoClose private static Connection bystander;

  @BeforeAll
  static void start() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE t (id int PRIMARY KEY, n int)",
        "CREATE TABLE pairs (tenant int, a int, b int, PRIMARY KEY (tenant, a, b))",
        "INSERT INTO t SELECT i, 0 FROM generate_series(1, " + ROWS + ") i",
        "INSERT INTO pairs VALUES (1, 2, 2), (1, 2, 3), (5000, 2, 2)");
    bystander = cluster.connect(PRODUCTION);
  }

  @AfterEach
  void theGatewayLives() throws SQLException {
    assertThat(bystander.isValid(60)).isTrue();
  }

  @Test
  void aWriteThatReturnsMoreThanTheGatewayHoldsChangesNothingAndFreesItsRoom() throws SQLException {
    for (int round = 0; round < 2; round++) {
      assertThat(outcome("UPDATE t SET n = 1 RETURNING repeat('x', 15000)"))
          .containsExactly("53200");
      assertThat(outcome("SELECT sum(n) FROM t")).containsExactly("0");
      assertThat(outcome("UPDATE t SET n = 0 RETURNING id, repeat('x', 4000)")).hasSize(ROWS);
    }
  }

  @Test
  void manyOpenQueriesAllGetTheirRows() throws SQLException {
    List<Connection> readers = new ArrayList<>();
    List<ResultSet> results = new ArrayList<>();
    try {
      for (int i = 0; i < 80; i++) {
        readers.add(cluster.connect(PRODUCTION));
        readers.getLast().setAutoCommit(false);
        Statement statement = readers.getLast().createStatement();
        statement.setFetchSize(100);
        results.add(statement.executeQuery("SELECT repeat('x', 1000) FROM t"));
      }
      for (ResultSet result : List.of(results.getFirst(), results.getLast())) {
        int count = 0;
        while (result.next()) {
          count++;
        }
        assertThat(count).isEqualTo(ROWS);
      }
    } finally {
      for (Connection reader : readers) {
        reader.close();
      }
    }
  }

  @Test
  void aSortOfJsonbSpills() throws SQLException {
    String document = "'[" + list(150, _ -> "{\"x\":1}") + "]'::jsonb";
    assertThat(outcome("SELECT id, " + document + " FROM t ORDER BY id % 1000")).hasSize(ROWS);
  }

  @Test
  void listsThatMultiplyAreFiltered() throws SQLException {
    assertThat(
            outcome(
                "SELECT count(*) FROM pairs WHERE tenant IN (%s) AND (a, b) IN (%s)"
                    .formatted(
                        list(4000, String::valueOf), list(4000, n -> "(" + n + "," + n + ")"))))
        .containsExactly("1");
  }

  @Test
  void aListIsChargedByItsTokens() throws SQLException {
    String query = "SELECT count(*) FROM t WHERE id IN (%s)";
    assertThat(outcome(query.formatted(list(499_000, String::valueOf)))).containsExactly("53200");
    assertThat(outcome(query.formatted(list(300_000, n -> "" + (n + ROWS))))).containsExactly("1");
  }

  @Test
  void nestingDoesNotDoubleAtEachLevel() throws SQLException {
    assertThat(outcome("SELECT " + "(VALUES (".repeat(25) + "1" + "))".repeat(25)))
        .containsExactly("1");
  }

  @Test
  void theArraysThatFunctionsReadAreCounted() throws SQLException {
    String call = "unnest(string_to_array(repeat('%d,', 400000), ','))";
    assertThat(outcome("SELECT " + list(20, call::formatted) + " LIMIT 1"))
        .containsExactly("53200");
    assertThat(outcome("SELECT count(*) FROM " + call.formatted(1))).containsExactly("400001");
  }

  @Test
  void longListsOfKeysAndLongTemplatesTakeOnePass() throws SQLException {
    String texts = "string_to_array(repeat('%s,', 40000) || '%<s', ',')";
    assertThat(
            outcome(
                "SET statement_timeout = '30s'",
                "SELECT to_jsonb(" + texts.formatted("a") + ") ?| " + texts.formatted("b")))
        .containsExactly("f");
    assertThat(outcome("SELECT length(to_char(now(), repeat('-', 3000000)))"))
        .containsExactly("3000000");
  }

  @Test
  void groupsOfManyAggregatesSpill() throws SQLException {
    assertThat(outcome("SELECT " + list(60, "max(n + %d)"::formatted) + " FROM t GROUP BY id"))
        .hasSize(ROWS);
  }

  @Test
  void thePlansOfOpenCursorsAreCounted() throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE VIEW listed AS SELECT 'sku' = ANY ('{"
            + list(40_000, String::valueOf)
            + "}') AS known");
    String cursors =
        IntStream.range(0, 30)
            .mapToObj(
                "DECLARE c%1$d CURSOR FOR SELECT *, %1$d FROM listed; FETCH 1 FROM c%1$d;"
                    ::formatted)
            .collect(Collectors.joining());
    assertThat(outcome("BEGIN", cursors)).containsExactly("53200");
    assertThat(outcome("TABLE listed")).containsExactly("f");
  }

  @Test
  void aCostlyWriteHeedsItsTimeoutOrGivesItsResult() throws SQLException {
    String cut = "length(regexp_replace(repeat('a', 200000 + id), '(a*b|a)', 'xy', 'g'))";
    for (String write :
        List.of("UPDATE t SET n = %s WHERE id = 1", "DELETE FROM t WHERE id = 1 AND n = %s")) {
      assertThat(outcome("SET statement_timeout = '500ms'", write.formatted(cut)))
          .containsExactly("57014");
    }
    String costly = "length(repeat('a', 6000000 + id))";
    assertThat(
            outcome(
                "BEGIN",
                "UPDATE t SET n = %1$s WHERE id = 1 AND n < %1$s RETURNING n".formatted(costly)))
        .containsExactly("6000001");
    assertThat(
            outcome(
                "BEGIN",
                "UPDATE t SET n = " + costly + " - 6000000 - id WHERE id < 12 RETURNING n"))
        .hasSize(11)
        .containsOnly("0");
  }

  @Test
  void aCostlyReadByKeyLeavesItsShardToOthers() throws Exception {
    String cut = "length(regexp_replace(repeat('a', 200000 + id), '(a*b|a)', 'xy', 'g'))";
    try (var threads = Executors.newVirtualThreadPerTaskExecutor();
        Connection connection = cluster.connect(PRODUCTION);
        Statement costly = connection.createStatement()) {
      Future<?> reading =
          threads.submit(() -> costly.execute("SELECT " + cut + " FROM t WHERE id = 1"));
      for (int i = 0; i < 10; i++) {
        Thread.sleep(50);
        assertThat(outcome("SELECT id FROM t WHERE id = 1")).containsExactly("1");
      }
      boolean ended = reading.isDone();
      costly.cancel();

      assertThat(ended).as("the others were served only after the costly read").isFalse();
    }
  }

  @Test
  void costlyRulesAndResultsOfAWriteHeedItsTimeout() throws SQLException {
    String cut = "length(regexp_replace(repeat('a', %s), '(a*b|a)', 'xy', 'g'))";
    outcome(
        "CREATE TABLE ruled (id int PRIMARY KEY, a int CHECK (%s >= 0), b int, c int, d int, g int GENERATED ALWAYS AS (%s) STORED)"
            .formatted(cut.formatted("a"), cut.formatted("b")),
        "CREATE INDEX ON ruled ((%s))".formatted(cut.formatted("c")),
        "CREATE TABLE ruling (id int PRIMARY KEY, n int, UNIQUE (id, n))",
        "INSERT INTO ruling VALUES (1, 0)",
        "ALTER TABLE ruled ADD FOREIGN KEY (id, a) REFERENCES ruling (id, n) ON UPDATE CASCADE",
        "INSERT INTO ruled VALUES (1, 0, 0, 0, 200000)");
    for (String write :
        List.of(
            "UPDATE ruled SET a = d",
            "UPDATE ruled SET b = d",
            "UPDATE ruling SET n = 200000",
            "INSERT INTO ruled (id, c) VALUES (2, 200000)",
            "DELETE FROM ruled RETURNING " + cut.formatted("d"),
            "INSERT INTO ruled VALUES (1) ON CONFLICT (id) DO UPDATE SET d = "
                + cut.formatted("ruled.d"))) {
      assertThat(outcome("SET statement_timeout = '300ms'", write))
          .as(write)
          .containsExactly("57014");
    }
  }

  @Test
  void aRowWhoseEveryPartIsCostlyGetsItsResult() throws SQLException {
    String costly = "length(repeat('a', %s))";
    outcome(
        "CREATE TABLE dear (id int PRIMARY KEY, n int CHECK (%1$s < 7000000), r float8, g int GENERATED ALWAYS AS (%1$s) STORED)"
            .formatted(costly.formatted("n")),
        "CREATE UNIQUE INDEX ON dear ((%s))".formatted(costly.formatted("n")));
    String patient = "SET statement_timeout = '60s'";
    String upsert =
        "INSERT INTO dear VALUES (1, 6000000) ON CONFLICT (id) DO UPDATE SET r = random(), n = dear.n + 600000 RETURNING "
            + costly.formatted("g");
    assertThat(outcome(patient, upsert)).containsExactly("6000000");
    assertThat(outcome(patient, upsert)).containsExactly("6600000");
    assertThat(outcome(patient, upsert)).containsExactly("23514");
    assertThat(outcome("INSERT INTO dear VALUES (1, 1) RETURNING 1 / (n - 1)"))
        .containsExactly("23505");
  }

  @Test
  void aCopyIsBatchedByTheSizeOfItsDefaults() throws SQLException, IOException {
    outcome(
        "CREATE SEQUENCE sheet_ids",
        "CREATE TABLE sheets (id bigint DEFAULT nextval('sheet_ids') PRIMARY KEY, owner int CHECK (owner > 1), cells text DEFAULT repeat('0', 1000000))");
    try (Connection loader = cluster.connect(PRODUCTION)) {
      CopyManager copies = loader.unwrap(PGConnection.class).getCopyAPI();
      String copy = "COPY sheets (owner) FROM STDIN";
      // Together these rows would take 2 GB.
      assertThatThrownBy(() -> copies.copyIn(copy, new StringReader("1\n".repeat(2000) + "x\n")))
          .hasMessageContaining("check constraint");
      assertThat(copies.copyIn(copy, new StringReader("2\n".repeat(5)))).isEqualTo(5);
    }
  }

  @Test
  void slowExpressionsEnd() throws SQLException {
    String slow = "0 IN (" + list(100, n -> "length(repeat('a', 16000000 - " + n + "))") + ")";
    String endless = "0 IN (" + list(20_000, _ -> "length(upper(repeat('a', 8000000)))") + ")";
    assertThat(outcome("SET statement_timeout = '200ms'", "SELECT " + endless))
        .containsExactly("57014");
    assertThat(outcome("UPDATE t SET n = (" + slow + ")::int WHERE id = 1"))
        .containsExactly("54000");
  }

  private static String list(int count, IntFunction<String> item) {
    return IntStream.range(0, count).mapToObj(item).collect(Collectors.joining(","));
  }

  /** Returns the first column of the last statement's rows, or the code of an error. */
  private static List<String> outcome(String... statements) throws SQLException {
    try (Connection connection = cluster.connect(PRODUCTION);
        Statement statement = connection.createStatement()) {
      List<String> values = new ArrayList<>();
      try {
        for (String sql : statements) {
          statement.execute(sql);
        }
        for (ResultSet rows = statement.getResultSet(); rows != null && rows.next(); ) {
          values.add(rows.getString(1));
        }
      } catch (SQLException e) {
        values.add(e.getSQLState());
      }
      return values;
    }
  }
}
