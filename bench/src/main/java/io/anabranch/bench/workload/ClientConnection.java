package io.anabranch.bench.workload;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One thread's connection and prepared statements. After it is closed, the next use connects again.
 */
public final class ClientConnection implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ClientConnection.class);

  private final Database database;
  private final Map<String, PreparedStatement> statements = new HashMap<>();
  private volatile @Nullable Connection connection;

  public ClientConnection(Database database) {
    this.database = database;
  }

  public Connection connection() throws SQLException {
    Connection open = connection;
    if (open == null) {
      statements.clear();
      open = database.connect();
      connection = open;
    }
    return open;
  }

  public PreparedStatement prepare(String sql) throws SQLException {
    Connection open = connection();
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = open.prepareStatement(sql);
      statements.put(sql, statement);
    }
    return statement;
  }

  /** Ends a transaction that has failed, in which the next request would fail too. */
  public void rollBack() {
    Connection open = connection;
    try {
      if (open != null && !open.getAutoCommit()) {
        open.rollback();
        open.setAutoCommit(true);
      }
    } catch (SQLException _) {
      close();
    }
  }

  /** Returns whether a failure comes from a fault or from overload, so that a retry may succeed. */
  static boolean isPassing(SQLException failure) {
    return Database.isOutcomeUnknown(failure)
        || Stream.of("40", "53", "55P03", "57").anyMatch(failure.getSQLState()::startsWith);
  }

  /** Drops the connection. Another thread may call this to end a statement that hangs. */
  @Override
  public void close() {
    Connection open = connection;
    connection = null;
    try {
      if (open != null) {
        open.abort(Runnable::run);
      }
    } catch (SQLException e) {
      LOG.debug("closing a connection failed", e);
    }
  }
}
