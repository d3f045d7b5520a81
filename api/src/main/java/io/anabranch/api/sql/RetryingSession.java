package io.anabranch.api.sql;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A connection that repeats its work through failovers, lost gateways and busy rows. */
public final class RetryingSession implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(10);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

  /** Lost connections, rollbacks, overload, shutdowns, busy rows and lost snapshots. */
  private static final Pattern PASSING =
      Pattern.compile("08...|40...|53[03]00|57P0[123]|55P03|25P03|72000");

  /** Work that is safe to repeat, even after a commit whose answer was lost. */
  public interface Work<T> {
    T run(Connection connection) throws SQLException;
  }

  /** Opens connections. */
  public interface Login {
    Connection connect() throws SQLException;

    /** Returns connections that have these settings, leave commits to their user, and time out. */
    default Login with(Duration silence, String settings) {
      return () -> {
        Connection connection = connect();
        try (Statement statement = connection.createStatement()) {
          connection.setNetworkTimeout(Runnable::run, (int) silence.toMillis());
          statement.execute(settings);
          connection.setAutoCommit(false);
          return connection;
        } catch (SQLException e) {
          connection.close();
          throw e;
        }
      };
    }
  }

  private final Login login;
  private @Nullable Connection connection;

  /** Takes a login that was made {@linkplain Login#with with} its settings. */
  public RetryingSession(Login login) {
    this.login = login;
  }

  /** Returns whether the same work may succeed later. */
  public static boolean isPassing(SQLException error) {
    return PASSING.matcher(String.valueOf(error.getSQLState())).matches();
  }

  /** Runs the work, and rolls back what it has not committed. */
  public <T> T call(Work<T> work) throws SQLException, InterruptedException {
    Stopwatch tried = Stopwatch.createStarted();
    for (Duration pause = FIRST_PAUSE;
        ;
        pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE)) {
      try {
        return work.run(connected());
      } catch (SQLException e) {
        if (!isPassing(e) || tried.elapsed().compareTo(PATIENCE) > 0) {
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
