package io.anabranch.bench.workload;

import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * Runs requests open loop: each is due at a fixed time, and its latency counts from then, so a
 * stall is charged to every request that it holds up. Each connection takes the next due time when
 * it is free, which needs no queue.
 */
public final class Pacer implements AutoCloseable {
  /** How long stopping waits for late requests before it counts the rest as errors. */
  private static final Duration GRACE = Duration.ofSeconds(60);

  /** One request, on the calling thread's session. */
  public interface Request {
    void run(Session session) throws SQLException;
  }

  private final double nanosBetween;
  private final Request request;
  private final LatencyLog.Series series;
  private final List<Session> sessions;
  private final List<Thread> threads;
  private final long start;
  private final AtomicLong next = new AtomicLong();
  private volatile long stopAfter = Long.MAX_VALUE;
  private volatile boolean abandoned;

  public Pacer(
      Database database,
      int connections,
      double perSecond,
      LatencyLog.Series series,
      Request request) {
    this.request = request;
    this.series = series;
    nanosBetween = 1e9 / perSecond;
    sessions = Stream.generate(() -> new Session(database)).limit(connections).toList();
    Parallel.forEach(
        sessions,
        Math.min(connections, 8),
        session -> {
          try {
            session.connection();
          } catch (SQLException e) {
            throw Database.failure(e);
          }
        });
    start = System.nanoTime();
    threads =
        sessions.stream()
            .map(session -> Thread.ofPlatform().daemon().name("load").start(() -> work(session)))
            .toList();
  }

  private void work(Session session) {
    for (long due = nextDue(); due <= stopAfter; due = nextDue()) {
      boolean free = elapsed() < due;
      while (elapsed() < due && due <= stopAfter) {
        LockSupport.parkNanos(due - elapsed());
      }
      if (due > stopAfter) {
        break;
      }
      if (free) {
        series.recordLateness(elapsed() - due);
      }
      try {
        if (abandoned) {
          throw new SQLException("the request was never sent");
        }
        request.run(session);
        series.record(elapsed() - due);
      } catch (SQLException e) {
        series.recordError(elapsed() - due, e.getSQLState() + " " + e.getMessage());
        session.close();
      }
    }
    session.close();
  }

  private long nextDue() {
    return (long) (next.getAndIncrement() * nanosBetween);
  }

  private long elapsed() {
    return System.nanoTime() - start;
  }

  /** Stops, once every request that is already due has ended. */
  @Override
  public void close() {
    stopAfter = Math.min(stopAfter, elapsed());
    threads.forEach(LockSupport::unpark);
    threads.forEach(thread ->
        joinUninterruptibly(thread, GRACE.minusNanos(elapsed() - stopAfter).plusMillis(1)));
    abandoned = true;
    sessions.forEach(Session::close);
    threads.forEach(thread -> joinUninterruptibly(thread, GRACE));
  }
}
