package io.anabranch.gateway.session;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.wire.FatalException;
import io.anabranch.net.tcp.Guest;
import io.anabranch.protocol.client.ShardSession;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Stops a session's running statement, from any thread. A request between statements is ignored.
 */
public final class Cancellation {
  private static final int CHECKS_PER_TURN = 128;

  private int checks;
  private final ShardSession shards;
  private final Scheduler scheduler;
  private boolean running;
  private long timedStatements;
  private @Nullable CompletableFuture<Void> timeout;
  private @Nullable CompletableFuture<?> pause;
  private volatile @Nullable String reason;
  private volatile @Nullable SqlException dismissal;

  Cancellation(ShardSession shards, Scheduler scheduler) {
    this.shards = shards;
    this.scheduler = scheduler;
  }

  /**
   * Marks the start of a statement, which may run for the given time, or for ever if that is zero.
   */
  public synchronized void start(Duration limit) {
    requireNotDismissed();
    startToEnd(limit);
  }

  /** Like {@link #start}, for the end of a batch, which a dismissed session must still answer. */
  public synchronized void startToEnd(Duration limit) {
    running = true;
    checks = 0;
    stopTimer();
    if (!limit.isZero()) {
      CompletableFuture<Void> timer = scheduler.after(limit);
      timeout = timer;
      long number = ++timedStatements;
      timer.thenRun(() -> expire(number));
    }
  }

  public synchronized void finish() {
    running = false;
    stopTimer();
    if (reason != null) {
      reason = null;
      shards.clearCancel();
    }
  }

  public void request() {
    request("user request");
  }

  /** Stops the statement because its connection ends, for the given reason. */
  public void dismiss(SqlException why) {
    dismissal = why;
    request();
  }

  /** A session that is being ended begins and commits nothing more. */
  void requireNotDismissed() {
    SqlException ending = dismissal;
    if (ending != null) {
      throw new FatalException(ending);
    }
  }

  public boolean requested() {
    return reason != null;
  }

  /**
   * Fails if the statement is cancelled. Loops call it for each row, so it also lets other sessions
   * run: nothing else takes the processor from a virtual thread.
   */
  public void check() {
    if (++checks % CHECKS_PER_TURN == 0) {
      Guest.stepAside();
    }
    if (requested()) {
      throw error();
    }
  }

  /** Like {@link #check}, for a caller that has worked long enough to let others run at once. */
  public void yieldAndCheck() {
    checks = CHECKS_PER_TURN - 1;
    check();
  }

  /**
   * Returns the error, or if it is a shard's report of this cancellation, one that gives the cause.
   *
   * @throws FatalException if the cause is the end of the connection
   */
  public SqlException explain(SqlException error) {
    SqlException ending = dismissal;
    if (ending != null && error.state() == SqlState.QUERY_CANCELED) {
      throw new FatalException(ending);
    }
    return error.state() == SqlState.QUERY_CANCELED && requested() ? error() : error;
  }

  private SqlException error() {
    return new SqlException(SqlState.QUERY_CANCELED, "canceling statement due to " + reason);
  }

  /** Waits, unless the statement is cancelled first. */
  public void sleep(Duration time) {
    await(scheduler.after(time));
  }

  /** Waits for a future, which is cancelled if the statement is. */
  <T> T await(CompletableFuture<T> future) {
    synchronized (this) {
      pause = future;
    }
    check();
    scheduler.await(future.handle((_, _) -> null));
    check();
    return scheduler.await(future);
  }

  private void stopTimer() {
    if (timeout != null) {
      timeout.cancel(false);
      timeout = null;
    }
  }

  private synchronized void expire(long number) {
    if (timeout != null && number == timedStatements) {
      request("statement timeout");
    }
  }

  private synchronized void request(String cause) {
    if (running) {
      reason = cause;
      shards.cancel();
      if (pause != null) {
        pause.cancel(false);
      }
    }
  }
}
