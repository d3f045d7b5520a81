package io.anabranch.checker.workload;

import com.google.common.collect.Lists;
import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** One client's connection, opened again after it is lost. It belongs to one thread at a time. */
public final class Session implements AutoCloseable {
  private static final AtomicInteger NUMBERS = new AtomicInteger();
  private static final int FETCH_ROWS = 500;
  private static final int COPY_PIECES = 10;
  private final URI url;
  private @Nullable Connection connection;
  private int number;
  private long lastAnswer = Long.MAX_VALUE;
  private Span slowest = new Span(0, 0);

  /** Reads the current row of a result. */
  public interface RowReader<T> {
    T read(ResultSet result) throws SQLException;
  }

  public Session(URI url) {
    this.url = url;
  }

  /** Returns a number that no other connection of this run has. */
  int number() {
    return number;
  }

  /** Returns the slowest statement since the last call. */
  Span takeSlowest() {
    Span taken = slowest;
    slowest = new Span(0, 0);
    return taken;
  }

  public <T> List<T> query(RowReader<T> reader, String sql, Object... values) throws SQLException {
    try (var statement = connection().prepareStatement(sql)) {
      statement.setFetchSize(FETCH_ROWS);
      for (int i = 0; i < values.length; i++) {
        statement.setObject(i + 1, values[i]);
      }
      var rows = new ArrayList<T>();
      long start = Span.now();
      try (ResultSet result = statement.execute() ? statement.getResultSet() : null) {
        while (result != null && result.next()) {
          rows.add(reader.read(result));
        }
      } finally {
        time(start);
      }
      lastAnswer = Span.now();
      return rows;
    }
  }

  public void execute(String sql, Object... values) throws SQLException {
    query(_ -> "", sql, values);
  }

  /** Runs a COPY, spreading its lines over about so long. */
  void copy(String sql, List<String> lines, long millis) throws SQLException {
    CopyIn copy = connection().unwrap(PGConnection.class).getCopyAPI().copyIn(sql);
    try {
      for (List<String> piece : Lists.partition(lines, Math.ceilDiv(lines.size(), COPY_PIECES))) {
        byte[] bytes = String.join("", piece).getBytes(StandardCharsets.UTF_8);
        copy.writeToCopy(bytes, 0, bytes.length);
        copy.flushCopy();
        Patience.sleep(millis / COPY_PIECES);
      }
      copy.endCopy();
      lastAnswer = Span.now();
    } catch (SQLException e) {
      // The driver does not close a connection that it loses in a COPY.
      if (copy.isActive() || String.valueOf(e.getSQLState()).startsWith("08")) {
        connection().abort(Runnable::run);
      }
      throw e;
    }
  }

  public void begin() throws SQLException {
    connection().setAutoCommit(false);
  }

  void commit() throws SQLException {
    long start = Span.now();
    try {
      connection().commit();
    } finally {
      time(start);
    }
    connection().setAutoCommit(true);
  }

  /** Runs a lone statement, or several as a transaction. */
  Event.Attempt attempt(int number, List<String> statements) {
    return attempt(number, statements, _ -> "");
  }

  /** The same, with a reader for the rows that the statements return. */
  Event.Attempt attempt(int number, List<String> statements, RowReader<?> reader) {
    long start = Span.now();
    boolean committing = statements.size() == 1;
    try {
      if (committing) {
        query(reader, statements.getFirst());
      } else {
        begin();
        for (String statement : statements) {
          query(reader, statement);
        }
        committing = true;
        commit();
      }
      return new Event.Attempt(number, Span.since(start), Event.Outcome.ACKNOWLEDGED, null);
    } catch (SQLException e) {
      Event.Outcome outcome = committing ? outcomeOf(e) : Event.Outcome.FAILED;
      return new Event.Attempt(number, failedSince(start), outcome, recover(e));
    }
  }

  List<Long> positions() throws SQLException {
    return List.copyOf(byShard("anabranch_positions()").values());
  }

  Map<Integer, Long> lastCommit() throws SQLException {
    return byShard("anabranch_last_commit()");
  }

  /** Applies the interface's rule to an error from the statement that commits. */
  Event.Outcome outcomeOf(SQLException error) {
    return "40003".equals(error.getSQLState()) || isLost()
        ? Event.Outcome.UNKNOWN
        : Event.Outcome.FAILED;
  }

  /** Returns when a request's failure arose. A connection may have been lost while it was idle. */
  Span failedSince(long start) {
    return Span.since(isLost() ? Math.min(start, lastAnswer) : start);
  }

  private boolean isLost() {
    try {
      return connection != null && connection.isClosed();
    } catch (SQLException e) {
      return true;
    }
  }

  /** Makes the session usable after an error, and describes the error. */
  public Event.Failure recover(SQLException error) {
    try {
      if (connection != null && !connection.getAutoCommit()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    } catch (SQLException lost) {
      close();
    }
    Patience.sleep(connection == null ? 200 : 20);
    return new Event.Failure(
        String.valueOf(error.getSQLState()), String.valueOf(error.getMessage()));
  }

  @Override
  public void close() {
    Connection closing = connection;
    connection = null;
    try {
      if (closing != null) {
        closing.close();
      }
    } catch (SQLException lost) {
      // It is already gone, which is all that was wanted.
    }
  }

  private Map<Integer, Long> byShard(String function) throws SQLException {
    var positions = new TreeMap<Integer, Long>();
    query(
            row -> Map.entry(row.getInt("shard"), row.getLong("position")),
            "SELECT * FROM " + function)
        .forEach(entry -> positions.put(entry.getKey(), entry.getValue()));
    return positions;
  }

  private void time(long start) {
    Span span = Span.since(start);
    if (span.millis() >= slowest.millis()) {
      slowest = span;
    }
  }

  private Connection connection() throws SQLException {
    if (connection == null) {
      String[] user = url.getUserInfo().split(":", 2);
      var properties = new Properties();
      properties.putAll(Map.of("user", user[0], "password", user[1], "socketTimeout", "60"));
      String options = url.getRawQuery() == null ? "" : "?" + url.getRawQuery();
      number = NUMBERS.incrementAndGet();
      lastAnswer = Long.MAX_VALUE;
      connection =
          DriverManager.getConnection(
              "jdbc:postgresql://" + url.getHost() + ":" + url.getPort() + url.getPath() + options,
              properties);
    }
    return connection;
  }
}
