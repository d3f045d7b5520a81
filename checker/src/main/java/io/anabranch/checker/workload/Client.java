package io.anabranch.checker.workload;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Event.Extent;
import io.anabranch.checker.history.Event.Leg;
import io.anabranch.checker.history.Event.Outcome;
import io.anabranch.checker.history.History;
import io.anabranch.checker.history.Row;
import io.anabranch.checker.history.Span;
import java.net.URI;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/** One connection's reads and writes on one database, each recorded with its answer. */
final class Client implements AutoCloseable {
  private static final AtomicLong WRITE_IDS = new AtomicLong();
  private final String database;
  private final Session session;
  private final Tables tables;
  private final History history;

  private interface Query {
    List<Row> run() throws SQLException;
  }

  Client(String database, URI url, Tables tables, History history) {
    this.database = database;
    this.session = new Session(url);
    this.tables = tables;
    this.history = history;
  }

  /** Commits the legs in production, staying open for {@code holdMillis} after each. */
  Event.Write write(List<Leg> legs, long holdMillis) {
    long id = WRITE_IDS.incrementAndGet();
    long start = Span.now();
    var returned = new ArrayList<Row>();
    boolean committing = legs.size() == 1;
    Event.Write write;
    session.takeSlowest();
    try {
      if (!committing) {
        session.begin();
      }
      for (Leg leg : legs) {
        tables.apply(session, id, leg, returned);
        if (holdMillis > 0) {
          long idleSince = Span.now();
          Patience.sleep(holdMillis);
          history.add(new Event.Held(id, Span.since(idleSince)));
        }
      }
      if (!committing) {
        committing = true;
        session.commit();
      }
      write =
          new Event.Write(
              id,
              session.number(),
              Span.since(start),
              session.takeSlowest(),
              legs,
              Outcome.ACKNOWLEDGED,
              null,
              returned,
              lastCommit());
    } catch (SQLException e) {
      write =
          new Event.Write(
              id,
              session.number(),
              session.failedSince(start),
              session.takeSlowest(),
              legs,
              committing ? session.outcomeOf(e) : Outcome.FAILED,
              session.recover(e),
              returned,
              Map.of());
    }
    history.add(write);
    return write;
  }

  /** Returns whether the write was acknowledged. */
  boolean writeOwn(long account) {
    long id = WRITE_IDS.incrementAndGet();
    long start = Span.now();
    try {
      List<Row> returned = tables.own(session, id, account);
      history.add(
          new Event.OwnWrite(
              database, id, account, Span.since(start), Outcome.ACKNOWLEDGED, null, returned));
      return true;
    } catch (SQLException e) {
      history.add(
          new Event.OwnWrite(
              database,
              id,
              account,
              session.failedSince(start),
              session.outcomeOf(e),
              session.recover(e),
              List.of()));
      return false;
    }
  }

  void read(long account) {
    read(Extent.POINT, List.of(), false, () -> tables.read(session, account));
  }

  boolean scan(boolean byIndex) {
    return read(Extent.SCAN, List.of(), false, () -> tables.scan(session, byIndex, 0));
  }

  /** Reads everything through a cursor that stays open for some seconds. */
  void scanSlowly(boolean byIndex) {
    read(
        Extent.SCAN,
        List.of(),
        true,
        () -> {
          session.begin();
          List<Row> rows = tables.scan(session, byIndex, 1);
          session.commit();
          return rows;
        });
  }

  /** Reads a database that has stood still since it reported {@code held}. */
  void readCut(List<Long> held, boolean byIndex) {
    Patience.until(
        "a scan of " + database,
        () -> read(Extent.CUT, held, false, () -> tables.scan(session, byIndex, 0)));
  }

  /** Returns the positions, which must hold every write acknowledged by the time {@code covers}. */
  List<Long> positions(long covers) {
    return Patience.get(
        "the positions of " + database,
        () -> {
          long start = Span.now();
          try {
            return Optional.of(recordPositions(covers));
          } catch (SQLException e) {
            failed(start, false, e);
            return Optional.empty();
          }
        });
  }

  /** Runs DDL until it has taken effect. */
  void alter(String sql) {
    var tried = new AtomicBoolean();
    Patience.until(
        sql,
        () -> {
          long start = Span.now();
          try {
            session.execute(sql);
            return true;
          } catch (SQLException e) {
            boolean doneBefore = tried.getAndSet(true) && "42704".equals(e.getSQLState());
            if (!doneBefore) {
              failed(start, false, e);
            }
            return doneBefore;
          }
        });
  }

  @Override
  public void close() {
    session.close();
  }

  private boolean read(Extent extent, List<Long> held, boolean inTransaction, Query query) {
    boolean onBranch = !database.equals(Event.PRODUCTION);
    long start = Span.now();
    try {
      List<Long> before = onBranch && held.isEmpty() ? recordPositions(0) : held;
      start = Span.now();
      List<Row> rows = query.run();
      history.add(
          new Event.Read(
              database,
              session.number(),
              Span.since(start),
              extent,
              before,
              onBranch ? recordPositions(0) : held,
              rows));
      return true;
    } catch (SQLException e) {
      failed(start, inTransaction, e);
      return false;
    }
  }

  private List<Long> recordPositions(long covers) throws SQLException {
    long start = Span.now();
    List<Long> positions = session.positions();
    history.add(new Event.Positions(database, Span.since(start), positions, covers));
    return positions;
  }

  private Map<Integer, Long> lastCommit() {
    long start = Span.now();
    try {
      return session.lastCommit();
    } catch (SQLException e) {
      failed(start, false, e);
      return Map.of();
    }
  }

  private void failed(long start, boolean inTransaction, SQLException error) {
    history.add(
        new Event.ReadFailed(
            database, session.failedSince(start), inTransaction, session.recover(error)));
  }
}
