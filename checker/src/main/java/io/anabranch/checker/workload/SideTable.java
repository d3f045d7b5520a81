package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.SideRow;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A small table whose every merge drops two columns and adds them again under the same names. One
 * shows the edition of the schema. The other is written, so a revert has values to bring back.
 */
record SideTable(String name, History history) {
  private static final int ROWS = 200;
  private static final String COLUMNS = "id, version, edition, note";

  void create(Session session) throws SQLException {
    session.execute(
        "CREATE TABLE %s (id integer PRIMARY KEY, note integer DEFAULT 0, version integer NOT NULL DEFAULT 0, edition integer DEFAULT 0)"
            .formatted(name));
    session.execute("CREATE INDEX %s_by_version ON %s (version)".formatted(name, name));
    session.execute("INSERT INTO " + name + " (id) SELECT i FROM generate_series(1, ?) i", ROWS);
  }

  /** Returns DDL that is safe to repeat. It copies the table only if it narrows the version. */
  String edit(int edition, boolean wide) {
    return "ALTER TABLE %s DROP note, DROP edition, ADD note integer DEFAULT -%d, ADD edition integer DEFAULT %d, ALTER version TYPE %s"
        .formatted(name, edition, edition, wide ? "bigint" : "integer");
  }

  void start(Supplier<URI> gateways, Crew crew, SplittableRandom seeds) {
    var writer = new Session(gateways.get());
    SplittableRandom keys = seeds.split();
    crew.repeat("side writer", 10, () -> write(writer, keys), writer::close);
    var reader = new Session(gateways.get());
    SplittableRandom paths = seeds.split();
    crew.repeat("side reader", 300, () -> read(reader, paths.nextBoolean()), reader::close);
  }

  /** Most rows are seldom written, so they stay in the layouts of old editions. */
  private void write(Session session, RandomGenerator random) {
    List<Integer> ids =
        IntStream.generate(() -> (int) Math.pow(ROWS, Math.pow(random.nextDouble(), 3)))
            .distinct()
            .limit(random.nextInt(1, 4))
            .boxed()
            .toList();
    var returned = new ArrayList<SideRow>();
    Event.Attempt attempt =
        session.attempt(
            0, ids.stream().map(this::update).toList(), result -> returned.add(row(result)));
    history.add(new Event.SideWrite(name, attempt, ids, returned));
  }

  private String update(int id) {
    return "UPDATE %s SET version = version + 1, note = version + 1 WHERE id = %d RETURNING %s"
        .formatted(name, id, COLUMNS);
  }

  private void read(Session session, boolean byIndex) {
    long start = Span.now();
    try {
      List<SideRow> rows =
          session.query(
              SideTable::row,
              "SELECT " + COLUMNS + " FROM " + name + (byIndex ? " WHERE version >= 0" : ""));
      history.add(new Event.SideRead(name, Span.since(start), ROWS, rows));
    } catch (SQLException e) {
      history.add(
          new Event.SumFailed(Event.PRODUCTION, session.failedSince(start), session.recover(e)));
    }
  }

  private static SideRow row(ResultSet result) throws SQLException {
    return new SideRow(result.getInt(1), result.getInt(2), result.getInt(3), result.getInt(4));
  }
}
