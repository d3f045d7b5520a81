package io.anabranch.branching.backup;

import io.anabranch.backup.BackupRequests;
import io.anabranch.backup.BackupRequests.Order;
import io.anabranch.backup.BackupRequests.Report;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.support.Waiters;
import io.anabranch.net.CallException;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the orders of one kind on a thread of their own, one at a time, so that a store which hangs
 * holds up nothing else. It belongs to the loop.
 */
final class Job<Q extends Order> {
  private static final Logger LOG = LoggerFactory.getLogger(Job.class);
  private static final Duration REPORT_AFTER = Duration.ofSeconds(1);
  private static final Duration LONGEST_UNASKED = Duration.ofMinutes(1);
  private static final Duration LONGEST_STEP = Duration.ofSeconds(15);

  /** Carries an order out. It calls {@code heed} often, which throws once nobody waits for it. */
  interface Work<Q> {
    Report run(Q order, Store store, Runnable heed);
  }

  private record Started(Order order, AtomicBoolean replaced, CompletableFuture<Report> report) {}

  private final ShardHost host;
  private final Work<Q> work;
  private final Waiters waiters;
  private @Nullable Started started;
  private volatile long askedAtNanos;
  private volatile long steppedAtNanos;
  private volatile boolean closed;

  Job(ShardHost host, Work<Q> work) {
    this.host = host;
    this.work = work;
    this.waiters = new Waiters(host.loop());
  }

  CompletableFuture<Report> ask(Q order) {
    askedAtNanos = host.scheduler().nanos();
    if (started != null && !started.order().equals(order)) {
      started.replaced().set(true);
      if (!started.report().isDone()) {
        if (isStalled()) {
          throw new CallException.NotDelivered("it is still at work on an earlier order");
        }
        // That ends at its next step, and another replica would have to send all its files anew.
        return waiters
            .until(started.report()::isDone, REPORT_AFTER)
            .thenApply(_ -> new BackupRequests.Working());
      }
      started = null;
    }
    Started present = started == null ? start(order) : started;
    started = present;
    return waiters.until(present.report()::isDone, REPORT_AFTER).thenApply(_ -> reportOf(present));
  }

  private boolean isStalled() {
    return host.scheduler().nanos() - steppedAtNanos > LONGEST_STEP.toNanos();
  }

  private Report reportOf(Started asked) {
    if (!asked.report().isCompletedExceptionally()) {
      return asked
          .report()
          .getNow(isStalled() ? new BackupRequests.Stalled() : new BackupRequests.Working());
    }
    if (asked.equals(started)) {
      started = null;
    }
    try {
      return Futures.join(asked.report());
    } catch (CancellationException _) {
      return new BackupRequests.Working();
    } catch (SqlException e) {
      throw e;
    } catch (RuntimeException e) {
      LOG.error("Shard {} could not carry out {}", host.shard(), asked.order(), e);
      if (StoreException.isDamage(e)) {
        host.inspect();
      }
      throw new SqlException(SqlState.IO_ERROR, e.toString());
    }
  }

  private Started start(Q order) {
    var replaced = new AtomicBoolean();
    Runnable heed =
        () -> {
          if (closed
              || replaced.get()
              || host.scheduler().nanos() - askedAtNanos > LONGEST_UNASKED.toNanos()) {
            throw new CancellationException();
          }
          steppedAtNanos = host.scheduler().nanos();
        };
    steppedAtNanos = host.scheduler().nanos();
    Store store = host.store();
    CompletableFuture<Report> report =
        host.scheduler().spawn("backup", () -> work.run(order, store, heed));
    report.whenCompleteAsync((_, _) -> waiters.check(), host.loop());
    return new Started(order, replaced, report);
  }

  /** Any thread. */
  void close() {
    closed = true;
  }
}
