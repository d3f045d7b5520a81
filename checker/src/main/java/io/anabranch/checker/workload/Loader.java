package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Failure;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Sends slow COPYs to a table of its own, and later counts and deletes what each one left. */
final class Loader implements AutoCloseable {
  /** Enough for the shards to hold some rows while the rest are on their way. */
  static final Size ORDINARY = new Size(250, "x".repeat(1000), 7000);

  /** The commit becomes large before half of its rows have come. */
  static final Size LARGE = new Size(20_000, "x".repeat(300), 15_000);

  private static final int SENDING_MILLIS = 3000;

  private final Session session;
  private final Tables tables;
  private final History history;
  private final Size size;
  private final int rows;

  /** These may yet commit, so they are counted last. */
  private final List<Sent> inDoubt = new ArrayList<>();

  private int loads;

  record Size(int rowsPerShard, String filler, int restMillis) {}

  private record Sent(int number, Span span, Outcome outcome, @Nullable Failure failure) {}

  Loader(URI url, Tables tables, History history, int shards, Size size) throws SQLException {
    this.session = new Session(url);
    this.tables = tables;
    this.history = history;
    this.size = size;
    rows = size.rowsPerShard() * shards;
    session.execute(
        tables.named(
            "CREATE TABLE @loads (line integer, number integer, filler text, echo integer, PRIMARY KEY (line, number))"));
  }

  void step() {
    Sent sent = send(++loads);
    Patience.sleep(size.restMillis());
    if (sent.outcome() == Outcome.UNKNOWN) {
      inDoubt.add(sent);
    } else {
      count(sent);
    }
  }

  @Override
  public void close() {
    inDoubt.forEach(this::count);
    session.close();
  }

  private Sent send(int number) {
    List<String> lines =
        IntStream.range(0, rows)
            .mapToObj(line -> line + "\t" + number + "\t" + size.filler() + "\t" + line + "\n")
            .toList();
    long start = Span.now();
    try {
      session.copy(tables.named("COPY @loads FROM STDIN"), lines, SENDING_MILLIS);
      return new Sent(number, Span.since(start), Outcome.ACKNOWLEDGED, null);
    } catch (SQLException e) {
      return new Sent(number, session.failedSince(start), session.outcomeOf(e), session.recover(e));
    }
  }

  private void count(Sent sent) {
    long found =
        insist(
                "SELECT count(*) FROM @loads WHERE number = ? AND filler = ? AND echo = line",
                sent.number(),
                size.filler())
            .getFirst();
    history.add(new Event.Copy(sent.span(), sent.outcome(), sent.failure(), rows, found));
    insist("DELETE FROM @loads WHERE number = ?", sent.number());
  }

  private List<Long> insist(String sql, Object... values) {
    return Patience.get(
        sql,
        () -> {
          long start = Span.now();
          try {
            return Optional.of(session.query(row -> row.getLong(1), tables.named(sql), values));
          } catch (SQLException e) {
            history.add(
                new Event.ReadFailed(
                    Event.PRODUCTION, session.failedSince(start), false, session.recover(e)));
            return Optional.empty();
          }
        });
  }
}
