package io.anabranch.shard.exec;

import io.anabranch.base.Loop;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.Deferral;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.keys.Duties;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.rocks.Miss;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A step that takes locks, from its arrival to its reply. It runs on the loop a little at a time,
 * and in between it may wait for a lock or a scan, or be stopped.
 */
abstract class RunningStep implements ShardTransaction.Running {
  private static final int ITEMS_PER_TURN = 128;
  private static final Duration ABSENCE_POLL = Duration.ofMillis(50);
  private static final long TURN_NANOS = Duration.ofMillis(2).toNanos();

  final ShardTerm term;
  final Transactions transactions;
  final Reads reads;
  final ShardTransaction transaction;
  final Statement statement;
  private final Deferral deferral;
  private final CompletableFuture<Reply> reply = new CompletableFuture<>();

  private final LoopReads.Tries tries;
  private Loop.@Nullable Timer lockTimer;
  private @Nullable KeyWork keys;

  RunningStep(
      ShardTerm term,
      Transactions transactions,
      Reads reads,
      ShardTransaction transaction,
      Statement statement,
      Deferral deferral) {
    this.term = term;
    this.transactions = transactions;
    this.reads = reads;
    this.transaction = transaction;
    this.statement = statement;
    this.deferral = deferral;
    this.tries = term.tries();
  }

  /** Does its first work. */
  abstract void prepare();

  /** Frees what it holds outside the leader's memory. */
  void release() {
    if (keys != null) {
      keys.close();
    }
  }

  /** Returns which row of an insert an error would now be about, or -1. */
  int failingRow() {
    return -1;
  }

  @Override
  public long schemaVersion() {
    return statement.schemaVersion();
  }

  @Override
  public List<TransactionId> siblings() {
    return statement.siblings();
  }

  CompletableFuture<Reply> start() {
    transaction.statementStarted(this);
    guarded(this::prepare);
    return reply;
  }

  @Override
  public void stop(Reply reason) {
    if (!reply.isDone()) {
      transactions.undoAfter(transaction, transaction.step() - 1);
      finish(reason);
    }
  }

  @Override
  public void abandon() {
    release();
  }

  boolean isOver() {
    return reply.isDone();
  }

  /**
   * Does what foreign keys have to do, and then goes on.
   *
   * @param ends whether the client's statement has made its last write
   */
  void keepKeys(boolean ends, Runnable then) {
    if (transaction.duties().areActionsOutdated()) {
      throw StatementRequests.actionsOvertaken();
    }
    if (ends ? transaction.duties().areDue(deferral) : transaction.duties().queued() > 0) {
      keys().run(ends, then);
    } else {
      then.run();
    }
  }

  KeyWork keys() {
    keys = keys == null ? new KeyWork(this, deferral) : keys;
    return keys;
  }

  /** Returns the tables that the actions of foreign keys may have written in this step. */
  List<TableId> writtenByKeys() {
    return keys == null ? List.of() : keys.writtenTables();
  }

  StatementRequests.@Nullable KeyReport keyReport() {
    List<TableId> written = writtenByKeys();
    Duties duties = transaction.duties();
    return written.isEmpty() && duties.isEmpty()
        ? null
        : new StatementRequests.KeyReport(written, duties.areDue(deferral), !duties.isEmpty());
  }

  /** Returns whether a table has yet to reach this replica. */
  boolean awaits(TableId table) {
    return term.shard().role().lacksTables() && term.database(statement.database()).awaits(table);
  }

  /** Completes when it is time to ask that again. */
  CompletableFuture<Void> nextLook() {
    return term.after(ABSENCE_POLL);
  }

  /** Returns whether the loop's other work should have a turn, after so many items. */
  boolean isTurnOver(int items, long startNanos) {
    return items == ITEMS_PER_TURN || (items > 0 && term.nanos() - startNanos > TURN_NANOS);
  }

  /** Does a piece of work that can start afresh, or throws {@link Miss} if it needs the disk. */
  <T> T fromMemory(Supplier<T> work) {
    return tries.run(work);
  }

  void awaitLock(LockKey key, Runnable then) {
    long since = term.nanos();
    Runnable granted =
        () -> {
          transaction.waitedForLock(term.nanos() - since);
          cancelLockTimer();
          guarded(then);
        };
    CompletableFuture<Void> turn =
        transactions.locks().holds(transaction, key)
            ? transactions.earlyReleases().turnAt(transaction, key.subject())
            : null;
    if (turn == null) {
      transactions.locks().await(transaction, key, granted);
    } else {
      turn.thenRun(granted);
    }
    startLockTimer();
  }

  /** Limits a wait that the search for deadlocks cannot see, as if it were one for a lock. */
  CompletableFuture<Void> withinLockTimeout(CompletableFuture<Void> awaited) {
    startLockTimer();
    return awaited.thenRun(this::cancelLockTimer);
  }

  private void startLockTimer() {
    if (statement.lockTimeout() != null) {
      lockTimer =
          term.schedule(
              statement.lockTimeout(),
              () ->
                  stop(
                      Reply.Failed.of(
                          new SqlException(
                              SqlState.LOCK_NOT_AVAILABLE,
                              "canceling statement due to lock timeout"),
                          failingRow())));
    }
  }

  private void cancelLockTimer() {
    if (lockTimer != null) {
      lockTimer.cancel();
      lockTimer = null;
    }
  }

  <T> void after(CompletableFuture<T> awaited, Consumer<T> then) {
    awaited.whenComplete((value, failure) ->
        guarded(() -> {
          if (failure != null) {
            throw term.shard().report(failure);
          }
          then.accept(value);
        }));
  }

  void guarded(Runnable part) {
    try {
      if (!reply.isDone()) {
        part.run();
      }
    } catch (RuntimeException e) {
      stop(Reply.Failed.of(term.shard().report(e), failingRow()));
    }
  }

  void finish(Reply result) {
    transaction.statementFinished();
    cancelLockTimer();
    release();
    reply.complete(result);
  }
}
