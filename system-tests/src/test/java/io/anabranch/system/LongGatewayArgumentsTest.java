package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.gateway.introspect.SystemFunctions;
import io.anabranch.query.bind.GatewayFunctions;
import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * Does for the functions that only a gateway runs what {@code LongArgumentsTest} does for the
 * others. Each call must end with a result or an error of its own, and heed its timeout.
 */
class LongGatewayArgumentsTest {
  /** Work that is quadratic in these values, or that ignores a cancel, takes many minutes. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private static final String DONE = "00000";

  /** Each shape is one that some parser or conversion could read again and again. */
  private static final List<String> LONG =
      List.of(
          "repeat('\"', 1000000)",
          "repeat('a.', 500000)",
          "repeat('(', 1000000)",
          "repeat('1', 1000000)",
          "repeat(' ', 1000000) || '-'",
          "'numeric(' || repeat('1,', 300000) || '1)'",
          "1e131071",
          "9223372036854775807",
          "('[' || repeat('1e131071,', 100000) || '1]')::json",
          "('{\"a\":[' || repeat('1e131071,', 5) || '1]}')::jsonb",
          "string_to_array(repeat('a=b,', 100000), ',')");

  /** It takes two bytes for each character, and six times as many as JSON. */
  private static final String AMPLIFYING = "'€' || repeat(chr(1), 15000000)";

  @AutoClose private static final TestCluster cluster = TestCluster.start(1, 1);

  @Test
  void longValuesEndOrAreCancelled() throws SQLException {
    try (Connection connection = connect("100ms")) {
      for (String value : LONG) {
        for (String arguments : List.of("%s", "%s, %<s", "1, %s", "%s, 1, true")) {
          for (String call : calls(arguments.formatted(value))) {
            var _ = outcome(connection, call);
          }
        }
      }
    }
  }

  @Test
  void aValueThatEscapesMakeLongerThanTheHeapIsRefused() throws SQLException {
    try (Connection connection = connect("10s")) {
      for (String call : calls(AMPLIFYING)) {
        var _ = outcome(connection, call);
      }
    }
  }

  /** Each later number must be scaled to the first one's digits. */
  @Test
  void anAggregateHeedsACancelWhileItAddsUpWhatItHasCollected() throws SQLException {
    String rows =
        " FROM (SELECT CASE i WHEN 1 THEN -1e-16383 - 1e131000 ELSE i END v"
            + " FROM generate_series(1, 200000) i) s";
    try (Connection connection = connect("3s")) {
      for (String sum : List.of("sum(v ORDER BY v)", "avg(DISTINCT v)")) {
        assertThat(outcome(connection, "SELECT " + sum + rows)).isIn("57014", DONE);
      }
    }
  }

  /** Calls every function in each place where it can stand. Most refuse most arguments. */
  private static List<String> calls(String arguments) {
    List<String> calls = new ArrayList<>();
    String few = " FROM generate_series(1, 2) i";
    add(calls, SystemFunctions.names(), "SELECT length(%s(%s)::text)", arguments);
    add(calls, GatewayFunctions.returningRows(), "SELECT count(*) FROM %s(%s)", arguments);
    add(
        calls,
        GatewayFunctions.returningRows(),
        "SELECT count(x) FROM (SELECT %s(%s) x) s",
        arguments);
    add(calls, GatewayFunctions.aggregates(), "SELECT length(%s(%s)::text)" + few, arguments);
    add(
        calls,
        Set.of("mode()", "percentile_disc(0.5)", "percentile_cont(0.5)"),
        "SELECT length((%s WITHIN GROUP (ORDER BY %s))::text)" + few,
        arguments);
    add(
        calls,
        GatewayFunctions.overWindows(),
        "SELECT count(x) FROM (SELECT %s(%s) OVER (ORDER BY i) x" + few + ") s",
        arguments);
    add(
        calls,
        Set.of("regclass", "regtype", "regnamespace", "regproc", "oid", "name", "oidvector"),
        "SELECT length((%2$s)::%1$s::text)",
        arguments);
    return calls;
  }

  private static void add(List<String> calls, Set<String> names, String form, String arguments) {
    new TreeSet<>(names).forEach(name -> calls.add(form.formatted(name, arguments)));
  }

  private static Connection connect(String timeout) throws SQLException {
    Connection connection = cluster.connect(PRODUCTION);
    connection.setNetworkTimeout(Runnable::run, (int) PATIENCE.toMillis());
    assertThat(outcome(connection, "SET statement_timeout = '" + timeout + "'")).isEqualTo(DONE);
    return connection;
  }

  /** Returns the SQLSTATE, which may not be that of a lost connection or an internal error. */
  private static String outcome(Connection connection, String sql) {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return DONE;
    } catch (SQLException e) {
      assertThat(e.getSQLState()).as(sql).doesNotStartWith("08").doesNotStartWith("XX");
      return e.getSQLState();
    }
  }
}
