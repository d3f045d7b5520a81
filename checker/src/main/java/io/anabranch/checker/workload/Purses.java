package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Transfers within a table whose balances add up to zero, and sums of it in several forms. */
record Purses(String database, URI url, String table, History history) {
  private static final int PURSES = 64;
  private static final int WRITERS = 2;
  private static final int PAUSE_MILLIS = 20;

  static void create(Session session, String table) throws SQLException {
    session.execute("CREATE TABLE " + table + " (id integer PRIMARY KEY, balance bigint)");
    session.execute("INSERT INTO " + table + " SELECT i, 0 FROM generate_series(1, ?) i", PURSES);
  }

  void start(Crew crew, SplittableRandom seeds) {
    for (int i = 0; i < WRITERS; i++) {
      var writer = new Session(url);
      SplittableRandom random = seeds.split();
      crew.repeat("purse writer", PAUSE_MILLIS, () -> transfer(writer, random), writer::close);
    }
    var reader = new Session(url);
    SplittableRandom random = seeds.split();
    crew.repeat("purse reader", PAUSE_MILLIS, () -> sum(reader, random.nextInt(3)), reader::close);
  }

  /** The lower key is written first, so that no two transfers deadlock. */
  private void transfer(Session session, RandomGenerator random) {
    int from = random.nextInt(1, PURSES);
    int amount = random.nextInt(1, 1_000_000);
    String update = "UPDATE " + table + " SET balance = balance + %d WHERE id = %d";
    history.add(
        new Event.Transfer(
            database,
            session.attempt(
                0,
                List.of(
                    update.formatted(-amount, from),
                    update.formatted(amount, random.nextInt(from, PURSES) + 1)))));
  }

  private void sum(Session session, int form) {
    String whole = "SELECT sum(balance) FROM " + table;
    String even = whole + " WHERE id % 2 = 0";
    String odd = whole + " WHERE id % 2 = 1";
    List<String> queries =
        switch (form) {
          case 0 -> List.of(whole);
          case 1 -> List.of("SELECT (" + even + ") + (" + odd + ")");
          default -> List.of("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ", even, odd);
        };
    boolean inTransaction = queries.size() > 1;
    long start = Span.now();
    try {
      if (inTransaction) {
        session.begin();
      }
      long total = 0;
      for (String query : queries) {
        total += session.query(row -> row.getLong(1), query).stream().reduce(0L, Long::sum);
      }
      history.add(new Event.Sum(database, Span.since(start), queries, total));
      if (inTransaction) {
        session.commit();
      }
    } catch (SQLException e) {
      history.add(new Event.SumFailed(database, session.failedSince(start), session.recover(e)));
    }
  }
}
