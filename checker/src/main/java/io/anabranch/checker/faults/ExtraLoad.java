package io.anabranch.checker.faults;

import io.anabranch.checker.workload.Session;
import java.net.URI;
import java.sql.SQLException;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Wide writes to a table of their own, which no check reads. */
record ExtraLoad(URI url) {
  private static final int ROW_BYTES = 16_000;
  private static final int CONNECTIONS = 300;

  void createTable() throws SQLException {
    try (var session = new Session(url)) {
      session.execute("CREATE TABLE filler (id integer PRIMARY KEY, padding bytea)");
    }
  }

  /** Adds about this much to the change log, or gives up at the first error. */
  void write(long bytes) {
    write(0, 64, bytes / ROW_BYTES, Long.MAX_VALUE);
  }

  /** Writes from many connections at once, as fast as they are let. */
  void overload(Duration length) {
    long end = System.nanoTime() + length.toNanos();
    try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
      IntStream.range(0, CONNECTIONS)
          .forEach(first -> threads.execute(() -> write(first, 1, Long.MAX_VALUE, end)));
    }
  }

  private void write(int firstKey, int keys, long rows, long endNanos) {
    var random = new SplittableRandom(firstKey);
    var padding = new byte[ROW_BYTES];
    try (var session = new Session(url)) {
      for (long row = 0; row < rows && System.nanoTime() < endNanos; row++) {
        random.nextBytes(padding);
        session.execute(
            "INSERT INTO filler VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET padding = excluded.padding",
            firstKey + (int) (row % keys),
            padding);
      }
    } catch (SQLException refused) {
      System.out.println(
          "  extra load ended with " + refused.getSQLState() + " " + refused.getMessage());
    }
  }
}
