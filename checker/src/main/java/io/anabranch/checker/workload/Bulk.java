package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.History;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Clients whose work spans every shard: large commits, DDL with rows, sums and resets. */
final class Bulk {
  private static final int MARKS = 16;
  private static final int RESETS_PER_BRANCH = 3;

  private final Commands commands;
  private final Tables tables;
  private final History history;
  private final LargeTable large;
  private final List<Event.Attempt> definitions = new ArrayList<>();
  private int branches;

  Bulk(Commands commands, Tables tables, History history, LargeTable large) {
    this.commands = commands;
    this.tables = tables;
    this.history = history;
    this.large = large;
  }

  /** Creates the tables and gives the crew its clients. */
  void start(URI url, Crew crew, SplittableRandom random) throws SQLException {
    try (var session = new Session(url)) {
      large.create(session);
      session.execute(
          tables.named(
              "CREATE TABLE @marks (id integer, number integer, PRIMARY KEY (id, number))"));
      Purses.create(session, tables.named("@purses"));
      // Production never writes this one, so a live branch shows only its own transactions there.
      Purses.create(session, tables.named("@still"));
    }
    var writer = new Session(url);
    crew.repeat("bulk writer", 1500, () -> large.update(writer), writer::close);
    startCounting(Event.PRODUCTION, url, crew, random.split());
    var definer = new Session(url);
    crew.repeat("definer", 8000, () -> define(definer), () -> countDefinitions(definer));
    new Purses(Event.PRODUCTION, url, tables.named("@purses"), history).start(crew, random.split());
    SplittableRandom seeds = random.split();
    crew.repeat("resetter", 0, () -> resetOneBranch(seeds.split()), () -> {});
  }

  private void startCounting(String database, URI url, Crew crew, SplittableRandom paths) {
    var reader = new Session(url);
    crew.repeat(
        "bulk reader",
        200,
        () -> large.count(database, reader, paths.nextBoolean()),
        reader::close);
  }

  private void define(Session session) {
    int number = definitions.size();
    String made = tables.named("@made_" + number);
    definitions.add(
        session.attempt(
            number,
            List.of(
                tables.named("INSERT INTO @marks") + marks(number),
                "CREATE TABLE " + made + " (id integer PRIMARY KEY, number integer)",
                "INSERT INTO " + made + marks(number))));
  }

  /** A table that its own transaction creates takes rows only from VALUES. */
  private static String marks(int number) {
    return IntStream.range(0, MARKS)
        .mapToObj(id -> "(" + id + ", " + number + ")")
        .collect(Collectors.joining(", ", " VALUES ", ""));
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
    try (var crew = new Crew(history);
        var session = new Session(url)) {
      new Purses(name, url, tables.named("@still"), history).start(crew, random.split());
      startCounting(name, url, crew, random.split());
      for (int reset = 1; reset <= RESETS_PER_BRANCH; reset++) {
        // Production's marks are never negative.
        Event.Attempt marked =
            session.attempt(-reset, List.of(tables.named("INSERT INTO @marks") + marks(-reset)));
        Patience.sleep(1500);
        commands.insist("branch", "reset", name);
        history.add(
            new Event.Reset(name, marked, rowsOf(session, "@marks WHERE number = " + -reset)));
      }
    }
    commands.insist(answer -> answer.errorKind().equals("not_found"), "branch", "drop", name);
  }
}
