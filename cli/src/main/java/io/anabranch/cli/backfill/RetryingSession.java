package io.anabranch.cli.backfill;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A connection that repeats its work through failovers, lost gateways and busy rows. */
final class RetryingSession implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration SILENCE = Duration.ofMinutes(2);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

  /** Lost connections, rollbacks, overload, shutdowns, busy rows and lost snapshots. */
  private static final Pattern PASSING =
      Pattern.compile("08...|40...|53[03]00|57P0[123]|55P03|25P03|72000");

  /** Work that is safe to repeat, even after a commit whose answer was lost. */
  interface Work<T> {
    T run(Connection connection) throws SQLException;
  }

  private final Backfill.Login login;
  private @Nullable Connection connection;

  RetryingSession(Backfill.Login login) {
    this.login = login;
  }

  /** Runs the work, and rolls back what it has not committed. */
  <T> T call(Work<T> work) throws SQLException, InterruptedException {
    Stopwatch tried = Stopwatch.createStarted();
    for (Duration pause = FIRST_PAUSE;
        ;
        pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE)) {
      try {
        return work.run(connected());
      } catch (SQLException e) {
        if (!PASSING.matcher(String.valueOf(e.getSQLState())).matches()
            || tried.elapsed().compareTo(PATIENCE) > 0) {
          throw e;
        }
      } finally {
        rollBack();
      }
      Thread.sleep(pause);
    }
  }

  private Connection connected() throws SQLException {
    if (connection == null) {
      connection = login.connect();
      connection.setNetworkTimeout(Runnable::run, (int) SILENCE.toMillis());
      try (Statement statement = connection.createStatement()) {
        // The driver would use the zone of whichever machine carries the backfill on.
        statement.execute("SET TIME ZONE 'UTC'; SET application_name = 'anabranch backfill'");
        // A client that hangs must not keep the application's rows locked.
        statement.execute("SET idle_in_transaction_session_timeout = '2s'");
      }
      connection.setAutoCommit(false);
    }
    return connection;
  }

  private void rollBack() throws SQLException {
    try {
      if (connection != null) {
        connection.rollback();
      }
    } catch (SQLException _) {
      close();
    }
  }

  @Override
  public void close() throws SQLException {
    Connection closing = connection;
    connection = null;
    if (closing != null) {
      closing.close();
    }
  }
}
