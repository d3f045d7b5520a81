package io.anabranch.checker.faults;

import io.anabranch.checker.history.Event;
import io.anabranch.checker.history.Span;
import io.anabranch.checker.workload.Session;
import java.net.URI;
import java.sql.SQLException;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Wide writes to a table of their own, which no check reads. Each instance makes one flood. */
final class ExtraLoad {
  private static final int ROW_BYTES = 16_000;
  private static final int FLOOD_MILLIS = 5000;
  private static final int HOARD_MILLIS = 60_000;

  private final URI url;
  private final long start = Span.now();
  private final AtomicLong served = new AtomicLong();
  private final Set<Event.Failure> refusals = ConcurrentHashMap.newKeySet();

  /** What one connection does, until its first error. */
  private interface Writer {
    void write(Session session, int number) throws SQLException;
  }

  ExtraLoad(URI url) {
    this.url = url;
  }

  void createTable() throws SQLException {
    try (var session = new Session(url)) {
      session.execute("CREATE TABLE filler (id integer PRIMARY KEY, padding bytea)");
    }
  }

  /** Adds about this much to the change log, or gives up at the first error. */
  void write(long bytes) {
    flood(
        1,
        false,
        (session, _) -> {
          for (int row = 0; row < bytes / ROW_BYTES; row++) {
            put(session, row % 64, ROW_BYTES);
          }
        });
  }

  Event.Overload manyWriters() {
    return flood(
        300,
        false,
        (session, number) -> {
          while (Span.since(start).millis() < FLOOD_MILLIS) {
            put(session, number, ROW_BYTES);
          }
        });
  }

  /**
   * Sends more than a node's heap at once. It queues for a few keys, which keeps the table small.
   */
  Event.Overload hugeRows() {
    return flood(
        100,
        false,
        (session, number) -> {
          while (Span.since(start).millis() < FLOOD_MILLIS) {
            put(session, number % 4, 4 << 20);
          }
        });
  }

  /** Writes and never commits, until one of the transactions is refused. */
  Event.Overload openTransactions() {
    int connections = 40;
    return flood(
        connections,
        true,
        (session, number) -> {
          session.begin();
          for (int key = 1000 + number;
              !limitReached() && Span.since(start).millis() < HOARD_MILLIS;
              key += connections) {
            put(session, key, 256 << 10);
          }
        });
  }

  private boolean limitReached() {
    return refusals.stream().anyMatch(refusal -> !refusal.sqlState().equals("40001"));
  }

  private Event.Overload flood(int connections, boolean pastLimit, Writer writer) {
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, connections).forEach(number -> threads.execute(() -> run(writer, number)));
    }
    var overload =
        new Event.Overload(Span.since(start), pastLimit, served.get(), Set.copyOf(refusals));
    refusals.forEach(refusal -> System.out.println("  refused with " + refusal.sqlState()));
    return overload;
  }

  private void run(Writer writer, int number) {
    var session = new Session(url);
    try (session) {
      writer.write(session, number);
    } catch (SQLException refused) {
      refusals.add(session.recover(refused));
    }
  }

  private void put(Session session, int key, int bytes) throws SQLException {
    var padding = new byte[bytes];
    new SplittableRandom(served.get() + key).nextBytes(padding);
    session.execute(
        "INSERT INTO filler VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET padding = excluded.padding",
        key,
        padding);
    served.incrementAndGet();
  }
}
