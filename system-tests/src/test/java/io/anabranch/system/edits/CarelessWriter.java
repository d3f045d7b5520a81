package io.anabranch.system.edits;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.model.schema.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * Keeps inserting, changing and deleting a few rows of each table. A write may be wrong for the
 * schema, but may fail for no other reason.
 */
final class CarelessWriter implements AutoCloseable {
  /** The first ids are left alone, since a write would repair a row that a merge had left stale. */
  static final int QUIET_IDS = 3;

  private static final Duration GAP = Duration.ofMillis(5);

  private final ReentrantLock turn = new ReentrantLock(true);
  private final Session session;
  private final CompletableFuture<Void> writing;
  private volatile boolean closed;

  CarelessWriter(Connection connection, RandomSql random, Supplier<Schema> schema, int ids) {
    session = new Session(connection);
    writing =
        CompletableFuture.runAsync(
            () -> {
              while (!closed) {
                whileStill(() -> {
                  String sql =
                      random.write(
                          random.oneOf(schema.get().tables()),
                          ids - random.below(ids - QUIET_IDS),
                          true);
                  assertThat(session.attempt(sql)).as(sql).matches("(00|2[23]|42)...");
                });
                LockSupport.parkNanos(GAP.toNanos());
              }
            },
            Thread.ofVirtual()::start);
  }

  /** Waits for some more writes, each of which takes a turn. */
  void letWrite() {
    for (int turns = 0; turns < 10; turns++) {
      LockSupport.parkNanos(GAP.toNanos());
      whileStill(() -> {});
    }
  }

  void whileStill(Runnable task) {
    turn.lock();
    try {
      task.run();
    } finally {
      turn.unlock();
    }
  }

  @Override
  public void close() throws SQLException {
    closed = true;
    try (session) {
      writing.join();
    }
  }
}
