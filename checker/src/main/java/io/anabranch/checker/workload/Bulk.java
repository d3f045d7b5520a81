package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/** Clients whose work spans every shard: large commits, DDL with rows, sums and resets. */
final class Bulk {
  /** With an index, this many make a transaction large on each shard. */
  private static final int ROWS_PER_SHARD = 10_000;

  private static final int MARKS = 16;
  private static final int RESETS_PER_BRANCH = 3;
  private static final String COUNT = "SELECT last, writes, count(*) FROM @bulk ";

  private final Commands commands;
  private final Tables tables;
  private final History history;
  private final int rows;
  private final List<Event.Attempt> definitions = new ArrayList<>();
  private int updates;
  private int branches;

  Bulk(Commands commands, Tables tables, History history, int shards) {
    this.commands = commands;
    this.tables = tables;
    this.history = history;
    rows = ROWS_PER_SHARD * shards;
  }

  /** Creates the tables and gives the crew its clients. */
  void start(URI url, Crew crew, SplittableRandom random) throws SQLException {
    try (var session = new Session(url)) {
      for (String sql :
          List.of(
              "CREATE TABLE @bulk (id integer PRIMARY KEY, last integer, writes integer)",
              "CREATE INDEX ON @bulk (writes)",
              "INSERT INTO @bulk SELECT i, 0, 0 FROM generate_series(1, " + rows + ") i",
              "CREATE TABLE @marks (id integer, number integer, PRIMARY KEY (id, number))")) {
        session.execute(tables.named(sql));
      }
      Purses.create(session, tables.named("@purses"));
      // Production never writes this one, so a live branch shows only its own transactions there.
      Purses.create(session, tables.named("@still"));
    }
    var writer = new Session(url);
    crew.repeat("bulk writer", 1500, () -> update(writer), writer::close);
    var reader = new Session(url);
    SplittableRandom paths = random.split();
    crew.repeat("bulk reader", 200, () -> count(reader, paths.nextBoolean()), reader::close);
    var definer = new Session(url);
    crew.repeat("definer", 8000, () -> define(definer), () -> countDefinitions(definer));
    new Purses(Event.PRODUCTION, url, tables.named("@purses"), history).start(crew, random.split());
    SplittableRandom seeds = random.split();
    crew.repeat("resetter", 0, () -> resetOneBranch(seeds.split()), () -> {});
  }

  /** Reads the large table once every writer has stopped. */
  void countAtRest(URI url) {
    try (var session = new Session(url)) {
      Patience.until("a count at rest", () -> count(session, false) && count(session, true));
    }
  }

  private void update(Session session) {
    int number = ++updates;
    String update = tables.named("UPDATE @bulk SET writes = writes + 1, last = " + number);
    List<String> statements =
        number % 3 != 0
            ? List.of(update)
            : List.of(
                update, "SAVEPOINT s", tables.named("UPDATE @bulk SET last = -1"), "ROLLBACK TO s");
    history.add(new Event.BulkWrite(session.attempt(number, statements)));
  }

  private boolean count(Session session, boolean byIndex) {
    long start = Span.now();
    try {
      List<Event.Group> groups =
          session.query(
              row -> new Event.Group(row.getInt(1), row.getInt(2), row.getLong(3)),
              tables.named(
                  COUNT + (byIndex ? "WHERE writes >= 0 " : "") + "GROUP BY last, writes"));
      history.add(new Event.BulkRead(Span.since(start), rows, groups));
      return true;
    } catch (SQLException e) {
      history.add(
          new Event.ReadFailed(
              Event.PRODUCTION, session.failedSince(start), false, session.recover(e)));
      return false;
    }
  }

  private void define(Session session) {
    int number = definitions.size();
    String values = " SELECT i, " + number + " FROM generate_series(1, " + MARKS + ") i";
    String made = tables.named("@made_" + number);
    definitions.add(
        session.attempt(
            number,
            List.of(
                tables.named("INSERT INTO @marks") + values,
                "CREATE TABLE " + made + " (id integer PRIMARY KEY, number integer)",
                "INSERT INTO " + made + values)));
  }

  private void countDefinitions(Session session) {
    for (Event.Attempt attempt : definitions) {
      int number = attempt.number();
      history.add(
          new Event.Definition(
              attempt,
              MARKS,
              rowsOf(session, "@marks WHERE number = " + number),
              rowsOf(session, "@made_" + number)));
    }
    session.close();
  }

  private long rowsOf(Session session, String source) {
    String sql = tables.named("SELECT count(*) FROM " + source);
    return Patience.get(
        sql,
        () -> {
          try {
            return Optional.of(session.query(row -> row.getLong(1), sql).getFirst());
          } catch (SQLException e) {
            return session.recover(e).sqlState().equals("42P01")
                ? Optional.of(Event.Definition.NO_TABLE)
                : Optional.empty();
          }
        });
  }

  private void resetOneBranch(SplittableRandom random) {
    String name = "reset" + ++branches;
    commands.insist(
        answer -> answer.errorKind().equals("already_exists"), "branch", "create", name);
    commands.insist("branch", "wait", name);
    URI url = commands.url(name);
    try (var crew = new Crew(history)) {
      new Purses(name, url, tables.named("@still"), history).start(crew, random);
      for (int i = 0; i < RESETS_PER_BRANCH; i++) {
        Patience.sleep(1500);
        commands.insist("branch", "reset", name);
      }
    }
    commands.insist(answer -> answer.errorKind().equals("not_found"), "branch", "drop", name);
  }
}
