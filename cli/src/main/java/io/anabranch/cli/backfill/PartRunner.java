package io.anabranch.cli.backfill;

import com.google.common.base.Stopwatch;
import io.anabranch.api.BackfillPlan;
import io.anabranch.api.sql.RetryingSession;
import io.anabranch.cli.backfill.ProgressTable.Position;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Runs the batches of one part. Each is sized to hold its rows briefly, and is followed by a rest.
 */
final class PartRunner {
  private static final Duration WRITE_TIME = Duration.ofMillis(10);

  /** About how many times a batch asks its shard, besides its write. */
  private static final int ROUND_TRIPS = 5;

  private static final int FIRST_ROWS = 50;
  private static final int MOST_ROWS = 2000;

  /** A row has taken another key, so the batch might have changed it for the second time. */
  static final class NewKey extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final BackfillPlan plan;
  private final KeyWatch keys;
  private final BackfillPlan.Part part;
  private final BatchStatements statements;
  private int rows = FIRST_ROWS;
  private long quickestNanos;
  private Duration rest = Duration.ZERO;

  PartRunner(BackfillPlan plan, BackfillPlan.Part part, KeyWatch keys) {
    this.plan = plan;
    this.keys = keys;
    this.part = part;
    this.statements = new BatchStatements(plan, part);
  }

  Position run(RetryingSession.Login login, Consumer<Position> reached)
      throws SQLException, InterruptedException {
    try (var session = new RetryingSession(login)) {
      while (true) {
        Position position = session.call(this::batchOfThisSchema);
        reached.accept(position);
        if (position.finished()) {
          return position;
        }
        Thread.sleep(rest);
      }
    }
  }

  /** A batch names columns, types and enum values, so it can fail only for being out of date. */
  private Position batchOfThisSchema(Connection connection) throws SQLException {
    try {
      return batch(connection);
    } catch (SQLException e) {
      if (!connection.isClosed()) {
        connection.rollback();
        requireSameSchema(connection);
      }
      throw e;
    }
  }

  private Position batch(Connection connection) throws SQLException {
    Stopwatch took = Stopwatch.createStarted();
    var progress = new ProgressTable(connection, plan);
    Position from = progress.read(part);
    if (from.finished()) {
      return from;
    }
    Duration roundTrip = took.elapsed();
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      List<List<String>> found = findKeys(statement, from.lastKey());
      List<String> last = found.size() < rows ? List.of() : found.getLast();
      long passed = from.passed() + found.size();
      Duration reading = took.elapsed();
      long changed =
          found.isEmpty()
              ? 0
              : write(statement, statements.write(found.getFirst(), found.getLast()), roundTrip);
      requireSameSchema(connection);
      if (changed > 0 && !plan.skipsDoneRows() && keys.seesNewKey(connection, part)) {
        throw new NewKey();
      }
      var to =
          new Position(from.step() + 1, last, last.isEmpty(), passed, from.changed() + changed);
      if (!progress.advance(part, from, to)) {
        return from;
      }
      connection.commit();
      // The next batch locks no row while it reads its keys, so that is a part of the rest.
      rest = took.elapsed().minus(reading).minus(reading);
      return to;
    }
  }

  /** A swap after this translates the batch with the other rows, and the next batch sees it. */
  private void requireSameSchema(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet version = statement.executeQuery("SELECT anabranch_schema_version()")) {
      if (version.next() && version.getLong(1) > plan.schemaVersion()) {
        throw new Backfill.Outdated();
      }
    }
  }

  private List<List<String>> findKeys(Statement statement, List<String> after) throws SQLException {
    List<List<String>> found = new ArrayList<>();
    try (ResultSet row = statement.executeQuery(statements.findKeys(after, rows))) {
      while (row.next()) {
        found.add(new ArrayList<>());
        for (int i = 1; i <= part.key().size(); i++) {
          found.getLast().add(row.getString(i));
        }
      }
    }
    return found;
  }

  private long write(Statement statement, String sql, Duration roundTrip) throws SQLException {
    // Only a batch of one row keeps nobody waiting while it waits itself.
    statement.execute("SET LOCAL lock_timeout = " + (rows == 1 ? "'1s'" : "'20ms'"));
    Stopwatch took = Stopwatch.createStarted();
    try {
      long changed = statement.executeLargeUpdate(sql);
      resize(Math.max(1, took.elapsed().toNanos()), changed > 0, roundTrip);
      return changed;
    } catch (SQLException e) {
      rows = Math.max(1, rows / 4);
      throw e;
    }
  }

  /**
   * No smaller batch would save what the quickest took, which is mostly planning. And where round
   * trips are slow, they hold the rows longer than a short write does.
   */
  private void resize(long nanos, boolean wrote, Duration roundTrip) {
    if (wrote && (quickestNanos == 0 || nanos < quickestNanos)) {
      quickestNanos = nanos;
    }
    long allowed = Math.max(WRITE_TIME.toNanos(), ROUND_TRIPS * roundTrip.toNanos());
    long fitting = rows * (quickestNanos + allowed) / nanos;
    rows = Math.min(2 * rows, Math.clamp(fitting, FIRST_ROWS, MOST_ROWS));
  }
}
