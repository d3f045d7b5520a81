package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** A table that every write changes whole, which makes each of them a large commit. */
final class LargeTable {
  private final Tables tables;
  private final History history;
  private final int rows;
  private int updates;

  LargeTable(Tables tables, History history, int rows) {
    this.tables = tables;
    this.history = history;
    this.rows = rows;
  }

  void create(Session session) throws SQLException {
    for (String sql :
        List.of(
            "CREATE TABLE @bulk (id integer PRIMARY KEY, last integer, writes integer)",
            "CREATE INDEX ON @bulk (writes)",
            "INSERT INTO @bulk SELECT i, 0, 0 FROM generate_series(1, " + rows + ") i")) {
      session.execute(tables.named(sql));
    }
  }

  /** Counts one more write in every row. Only one thread may call this. */
  void update(Session session) {
    int number = ++updates;
    String update = tables.named("UPDATE @bulk SET writes = writes + 1, last = " + number);
    List<String> statements =
        number % 3 != 0
            ? List.of(update)
            : List.of(
                update, "SAVEPOINT s", tables.named("UPDATE @bulk SET last = -1"), "ROLLBACK TO s");
    Event.Attempt attempt = session.attempt(number, statements);
    history.add(
        new Event.BulkWrite(
            attempt,
            statements.size() > 1,
            attempt.failure() == null ? commit(session) : Map.of()));
  }

  /** Reads the table once, and returns whether that succeeded. */
  boolean count(String database, Session session, boolean byIndex) {
    boolean onBranch = !database.equals(Event.PRODUCTION);
    String sql =
        "SELECT anabranch_shard_of(id), last, writes, count(*) FROM @bulk %s GROUP BY 1, 2, 3"
            .formatted(byIndex ? "WHERE writes >= 0" : "");
    long start = Span.now();
    try {
      List<Long> before = onBranch ? session.positions() : List.of();
      List<Event.Group> groups =
          session.query(
              row -> new Event.Group(row.getInt(1), row.getInt(2), row.getInt(3), row.getLong(4)),
              tables.named(sql));
      List<Long> after = onBranch ? session.positions() : List.of();
      history.add(new Event.BulkRead(database, Span.since(start), before, after, rows, groups));
      return true;
    } catch (SQLException e) {
      failed(database, session, start, e);
      return false;
    }
  }

  /** Reads the table once every writer has stopped. */
  void countAtRest(URI url) {
    try (var session = new Session(url)) {
      Patience.until(
          "a count at rest",
          () -> count(Event.PRODUCTION, session, false) && count(Event.PRODUCTION, session, true));
    }
  }

  private Map<Integer, Long> commit(Session session) {
    long start = Span.now();
    try {
      return session.lastCommit();
    } catch (SQLException e) {
      failed(Event.PRODUCTION, session, start, e);
      return Map.of();
    }
  }

  private void failed(String database, Session session, long start, SQLException error) {
    history.add(new Event.SumFailed(database, session.failedSince(start), session.recover(error)));
  }
}
