package io.anabranch.bench.workload;

import static com.google.common.util.concurrent.Uninterruptibles.joinUninterruptibly;

import io.anabranch.base.SqlState;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs requests open loop: each is due at a fixed time, and its latency counts from then, so a
 * stall is charged to every request that it holds up. Each connection takes the next due time when
 * it is free, which needs no queue.
 */
public final class Pacer implements AutoCloseable {
  /** How long stopping waits for late requests before it counts the rest as errors. */
  private static final Duration GRACE = Duration.ofSeconds(60);

  /** Work on the calling thread's session. */
  public interface Work {
    void run(ClientConnection session) throws SQLException;
  }

  /** One request, and who hears how it went. */
  record Request(Work work, Consumer<Timing> ended) {}

  /**
   * How a request went. Both times count from when it was due.
   *
   * @param queued until it was sent
   * @param connectionWasFree whether a connection was waiting for it to be due
   */
  record Timing(
      Duration took, Duration queued, boolean connectionWasFree, @Nullable String error) {}

  private final Supplier<Request> requests;
  private final List<ClientConnection> sessions;
  private final List<Thread> threads;
  private final long start;
  private final AtomicLong next = new AtomicLong();
  private volatile long nanosBetween;
  private volatile long stopAfter = Long.MAX_VALUE;
  private volatile boolean abandoned;

  /** Repeats the same work, and enters its latencies in a series. */
  public Pacer(
      Database database, int connections, double perSecond, LatencyLog.Series series, Work work) {
    this(database, connections, perSecond, () -> new Request(work, series::record));
  }

  Pacer(Database database, int connections, double perSecond, Supplier<Request> requests) {
    this.requests = requests;
    setRate(perSecond);
    sessions = Stream.generate(() -> new ClientConnection(database)).limit(connections).toList();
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

  private void work(ClientConnection session) {
    for (long due = nextDue(); due <= stopAfter; due = nextDue()) {
      boolean free = elapsed() < due;
      while (elapsed() < due && due <= stopAfter) {
        LockSupport.parkNanos(due - elapsed());
      }
      if (due > stopAfter) {
        break;
      }
      send(session, due, free);
    }
    session.close();
  }

  private void send(ClientConnection session, long due, boolean free) {
    Request request = requests.get();
    Duration queued = Duration.ofNanos(elapsed() - due);
    String error = null;
    try {
      if (abandoned) {
        throw new SQLException("the request was never sent");
      }
      request.work().run(session);
    } catch (SQLException e) {
      error = e.getSQLState() + " " + e.getMessage();
      if (SqlState.INSUFFICIENT_RESOURCES.code().equals(e.getSQLState())) {
        session.rollBack();
      } else {
        session.close();
      }
    }
    request.ended().accept(new Timing(Duration.ofNanos(elapsed() - due), queued, free, error));
  }

  void setRate(double perSecond) {
    nanosBetween = Math.round(1e9 / perSecond);
  }

  private long nextDue() {
    return next.getAndAdd(nanosBetween);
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
    sessions.forEach(ClientConnection::close);
    threads.forEach(thread -> joinUninterruptibly(thread, GRACE));
  }
}
