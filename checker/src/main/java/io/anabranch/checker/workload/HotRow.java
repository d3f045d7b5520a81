package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Writers that queue for one row. Each adds its number to that row and inserts the number on any
 * shard, with the statements that may run ahead of the last writer's commit.
 */
final class HotRow {
  private static final int WRITERS = 6;
  private static final int PAUSE_MILLIS = 25;
  private final Tables tables;
  private final History history;
  private final AtomicInteger numbers = new AtomicInteger();

  HotRow(Tables tables, History history) {
    this.tables = tables;
    this.history = history;
  }

  void create(Session session) throws SQLException {
    session.execute(
        tables.named("CREATE TABLE @hot (id integer PRIMARY KEY, spare integer, total bigint)"));
    session.execute(tables.named("INSERT INTO @hot VALUES (0, 0, 0)"));
    session.execute(tables.named("CREATE TABLE @parts (number integer PRIMARY KEY)"));
  }

  /** Returns DDL that gives the row another layout, and is safe to repeat. */
  String edit() {
    return tables.named("ALTER TABLE @hot DROP spare, ADD spare integer DEFAULT 1");
  }

  void start(Supplier<URI> gateways, Crew crew) {
    for (int i = 0; i < WRITERS; i++) {
      var writer = new Session(gateways.get());
      crew.repeat("hot writer", PAUSE_MILLIS, () -> write(writer), writer::close);
    }
    var reader = new Session(gateways.get());
    crew.repeat("hot reader", 300, () -> compare(reader), reader::close);
  }

  /** Lists the numbers once every writer has stopped. */
  void readAtRest(URI url) {
    try (var session = new Session(url)) {
      Patience.until("the hot row at rest", () -> compare(session));
      history.add(Patience.get("the numbers at rest", () -> list(session)));
    }
  }

  private void write(Session session) {
    int number = numbers.incrementAndGet();
    String add = tables.named("UPDATE @hot SET total = total + " + number + " WHERE id = 0");
    String insert = tables.named("INSERT INTO @parts VALUES (" + number + ")");
    history.add(
        new Event.HotWrite(
            session.attempt(
                number, number % 2 == 0 ? List.of(add, insert) : List.of(insert, add))));
  }

  private boolean compare(Session session) {
    String query =
        tables.named(
            "SELECT (SELECT total FROM @hot) - (SELECT coalesce(sum(number), 0) FROM @parts)");
    long start = Span.now();
    try {
      long gap = session.query(row -> row.getLong(1), query).getFirst();
      history.add(new Event.Sum(Event.PRODUCTION, Span.since(start), List.of(query), gap));
      return true;
    } catch (SQLException e) {
      failed(session, start, e);
      return false;
    }
  }

  private Optional<Event> list(Session session) {
    long start = Span.now();
    try {
      return Optional.of(
          new Event.HotNumbers(
              session.query(row -> row.getInt(1), tables.named("SELECT number FROM @parts"))));
    } catch (SQLException e) {
      failed(session, start, e);
      return Optional.empty();
    }
  }

  private void failed(Session session, long start, SQLException error) {
    history.add(
        new Event.SumFailed(Event.PRODUCTION, session.failedSince(start), session.recover(error)));
  }
}
