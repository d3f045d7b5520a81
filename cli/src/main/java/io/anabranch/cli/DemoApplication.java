package io.anabranch.cli;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import io.anabranch.bench.workload.Database;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/** The demo's application. It keeps writing invoices, and knows what each must hold. */
final class DemoApplication implements AutoCloseable {
  static final int ROWS = 200_000;

  private static final int WRITERS = 4;
  private static final int FIRST_AMOUNT = 500;
  private static final int SOME_WRITES = 200;
  private static final Duration PAUSE = Duration.ofMillis(10);
  private static final String OLD_INSERT =
      "INSERT INTO invoices (amount_cents, id, fax) VALUES (?, ?, '555-0100')";
  private static final String NEW_INSERT = "INSERT INTO invoices (amount_cents, id) VALUES (?, ?)";
  private static final String UPDATE =
      "UPDATE invoices SET amount_cents = amount_cents + ? WHERE id = ?";

  record Result(long writes, long failedWrites, long rows, long wrongRows) {}

  private final Database production;
  private final List<Thread> writers = new ArrayList<>();

  /** By invoice, what the acknowledged writes have added. */
  private final Map<Long, Long> added = new ConcurrentHashMap<>();

  private final AtomicLong lastId = new AtomicLong(ROWS);
  private final AtomicLong writes = new AtomicLong();
  private final AtomicLong failures = new AtomicLong();
  private final Semaphore progress = new Semaphore(0);
  private final ReadWriteLock deployment = new ReentrantReadWriteLock();
  private volatile String insert = OLD_INSERT;
  private volatile boolean stopped;

  DemoApplication(Database production) {
    this.production = production;
    production.execute(
        "CREATE TABLE invoices (id bigint PRIMARY KEY, amount_cents int NOT NULL, fax text)");
    production.execute(
        "INSERT INTO invoices (id, amount_cents) SELECT i, %d FROM generate_series(1, %d) i"
            .formatted(FIRST_AMOUNT, ROWS));
    for (int i = 0; i < WRITERS; i++) {
      writers.add(Thread.ofPlatform().daemon().start(() -> production.call(this::keepWriting)));
    }
  }

  private boolean keepWriting(Connection connection) {
    for (int turn = 0; !stopped; turn++) {
      Lock running = deployment.readLock();
      running.lock();
      try {
        write(connection, turn % 3 == 0);
      } finally {
        running.unlock();
      }
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
    return true;
  }

  private void write(Connection connection, boolean inserts) {
    long id = inserts ? lastId.incrementAndGet() : ThreadLocalRandom.current().nextLong(ROWS) + 1;
    int cents = ThreadLocalRandom.current().nextInt(1, 1000);
    try (PreparedStatement statement = connection.prepareStatement(inserts ? insert : UPDATE)) {
      statement.setInt(1, cents);
      statement.setLong(2, id);
      statement.executeUpdate();
      added.merge(id, (long) cents, Long::sum);
    } catch (SQLException _) {
      failures.incrementAndGet();
    }
    writes.incrementAndGet();
    progress.release();
  }

  /** Returns once the old code has ended its last statement. */
  void deploy() {
    deployment.writeLock().lock();
    try {
      insert = NEW_INSERT;
    } finally {
      deployment.writeLock().unlock();
    }
  }

  void awaitWrites() throws InterruptedException {
    progress.drainPermits();
    if (!progress.tryAcquire(SOME_WRITES, 2, TimeUnit.MINUTES)) {
      throw new ApiException(Problem.Kind.FAILED, "the demo's application cannot write");
    }
  }

  Result stopAndCheck() throws InterruptedException {
    close();
    for (Thread writer : writers) {
      writer.join();
    }
    return production.call(connection -> {
      long right = 0;
      long rows = 0;
      try (PreparedStatement all =
              connection.prepareStatement("SELECT id, amount_cents, tax_cents FROM invoices");
          ResultSet row = all.executeQuery()) {
        for (; row.next(); rows++) {
          long id = row.getLong(1);
          long amount = (id <= ROWS ? FIRST_AMOUNT : 0) + added.getOrDefault(id, 0L);
          right += row.getLong(2) == amount && row.getLong(3) == amount / 5 ? 1 : 0;
        }
      }
      long expected = ROWS + added.keySet().stream().filter(id -> id > ROWS).count();
      return new Result(writes.get(), failures.get(), rows, Math.max(rows, expected) - right);
    });
  }

  @Override
  public void close() {
    stopped = true;
  }
}
