package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;

/** A connection to Anabranch or to PostgreSQL, whose answers can be compared. */
final class Session implements AutoCloseable {
  static final String SUCCESS = "00000";

  private static final int TRIES = 3;

  private final Connection connection;

  /** Gives something that differs once any shard has held an election. */
  private final Callable<?> terms;

  Session(Connection connection) {
    this.connection = connection;
    this.terms = List::of;
  }

  /** Connects to a cluster, which may replace a leader that a busy machine starves. */
  Session(TestCluster cluster, String database) throws SQLException {
    this.connection = cluster.connect(database);
    String label =
        "cluster=\"%s\"".formatted(database.equals(TestCluster.PRODUCTION) ? database : "branch");
    this.terms =
        () -> {
          List<String> lines =
              cluster
                  .metrics()
                  .lines()
                  .filter(
                      line -> line.startsWith("anabranch_replica_term{") && line.contains(label))
                  .toList();
          assertThat(lines).isNotEmpty();
          return lines;
        };
  }

  /** Returns the statement's SQLSTATE. */
  String attempt(String sql) {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
      return SUCCESS;
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  void execute(String... statements) {
    for (String sql : statements) {
      execute(sql, sql.contains(";") ? TRIES : 1);
    }
  }

  /**
   * Several statements in one string are a transaction, which a leader takes with it. They are run
   * again only if an election was seen while they ran.
   */
  private void execute(String sql, int tries) {
    Object termsBefore = tries > 1 ? terms() : null;
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
    } catch (SQLException e) {
      if (!"40001".equals(e.getSQLState()) || termsBefore == null || termsBefore.equals(terms())) {
        throw new AssertionError(sql + " gave " + e.getSQLState(), e);
      }
      execute(sql, tries - 1);
    }
  }

  private Object terms() {
    try {
      return terms.call();
    } catch (Exception e) {
      throw new AssertionError("the terms could not be read", e);
    }
  }

  /** Returns the rows in the order sent, each as its values with | between them. */
  List<String> query(String sql) {
    try {
      return fetch(sql);
    } catch (SQLException e) {
      throw new AssertionError(sql + " gave " + e.getSQLState(), e);
    }
  }

  /** Returns no rows if the statement meets a bad value or breaks a constraint. */
  List<String> attemptQuery(String sql) {
    try {
      return fetch(sql);
    } catch (SQLException e) {
      if (e.getSQLState().matches("2[23]...")) {
        return List.of();
      }
      throw new AssertionError(sql + " gave " + e.getSQLState(), e);
    }
  }

  /**
   * Commits the queries at REPEATABLE READ, and returns the rows of each. Returns nothing if they
   * meet a bad value, a constraint or another's write, or lose their snapshot.
   */
  Optional<List<List<String>>> attemptInSnapshot(String... queries) {
    execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
    try (var statement = connection.createStatement()) {
      List<List<String>> answers = new ArrayList<>();
      for (String sql : queries) {
        answers.add(fetch(sql));
      }
      statement.execute("COMMIT");
      return Optional.of(answers);
    } catch (SQLException e) {
      if (!e.getSQLState().matches("2[23]...|40001|55000|72000")) {
        throw new AssertionError(List.of(queries) + " gave " + e.getSQLState(), e);
      }
      execute("ROLLBACK");
      return Optional.empty();
    }
  }

  private List<String> fetch(String sql) throws SQLException {
    try (var statement = connection.createStatement();
        var result = statement.executeQuery(sql)) {
      List<String> rows = new ArrayList<>();
      while (result.next()) {
        List<String> values = new ArrayList<>();
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          values.add(String.valueOf(result.getString(column)));
        }
        rows.add(String.join("|", values));
      }
      return rows;
    }
  }

  List<String> rows(String table) {
    return query("SELECT * FROM " + table).stream().sorted().toList();
  }

  /** Returns the text of the warning that a query raises, or nothing. */
  Optional<String> warning(String sql) throws SQLException {
    try (var statement = connection.createStatement()) {
      statement.execute(sql);
      return Optional.ofNullable(statement.getWarnings()).map(Throwable::getMessage);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
