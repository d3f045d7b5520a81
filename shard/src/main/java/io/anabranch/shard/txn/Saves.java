package io.anabranch.shard.txn;

import io.anabranch.base.SqlException;
import io.anabranch.model.row.RowChange;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.SavedTransaction;
import io.anabranch.shard.state.SavedTransaction.HeldLock;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.ShardTerm;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps copies of open transactions in the log. {@link Succession} says when.
 *
 * <p>A copy never holds a lock that its transaction has let go: it is replaced or erased in the
 * same task, so ahead of any commit of the lock's next holder. And a transaction whose copy is
 * still there may come back and commit, so nobody is told that it failed before {@link #settled}.
 */
public final class Saves {
  /** What the log holds of a transaction. The weight is the heap that the transaction took. */
  record Copy(long schemaVersion, int highestLockStep, long weight) {}

  private final ShardTerm term;
  private final EarlyReleases earlyReleases;
  private CompletableFuture<?> lastChange = CompletableFuture.completedFuture(null);

  Saves(ShardTerm term, EarlyReleases earlyReleases) {
    this.term = term;
    this.earlyReleases = earlyReleases;
  }

  /** Completes once every copy so far is logged or erased. */
  public CompletableFuture<Void> settled() {
    return lastChange.isDone()
        ? lastChange.thenApply(_ -> null)
        : term.onLoop(lastChange).thenApply(_ -> null);
  }

  /** Returns whether the next leader would lack something that a copy made now would give it. */
  public boolean isBehind(ShardTransaction transaction) {
    Database database = term.shard().role().database(transaction.database());
    Copy copy = transaction.saveState().copy();
    return isSavable(transaction)
        && database != null
        && (copy == null
            || transaction.saveState().changed()
            || copy.schemaVersion() != version(database));
  }

  /** Logs the steps that the transaction has finished. */
  public void save(ShardTransaction transaction) {
    saveThrough(transaction, transaction.step() - (transaction.statement() == null ? 0 : 1));
  }

  void undoneAfter(ShardTransaction transaction, int step) {
    Copy copy = transaction.saveState().copy();
    if (copy != null && step < copy.highestLockStep()) {
      saveThrough(transaction, step);
    }
  }

  /** Erases the copy of a transaction that has ended, and empties that of one that is doomed. */
  void freed(ShardTransaction transaction) {
    if (transaction.saveState().copy() != null) {
      save(transaction);
    }
  }

  void erase(ShardTransaction transaction) {
    if (transaction.saveState().copy() != null) {
      transaction.saveState().erased();
      lastChange = term.propose(new ShardCommand.Save(transaction.id(), null));
    }
  }

  /** Fills a new transaction from its copy. Throws if a lock is taken, or if memory is short. */
  void restore(ShardTransaction transaction, SavedTransaction saved, LockTable locks) {
    transaction.saveState().inherited(copyOf(transaction, saved));
    transaction.restoreFrom(saved);
    saved.locks().forEach(held -> locks.acquire(transaction, held.key(), held.step()));
    for (SavedTransaction.Write write : saved.writes()) {
      transaction
          .writes()
          .put(
              write.step(),
              new RowChange(write.table(), write.key(), null, write.row(), write.source()),
              1);
    }
    transaction.saveState().inherited(copyOf(transaction, saved));
  }

  private void saveThrough(ShardTransaction transaction, int step) {
    Database database = term.shard().role().database(transaction.database());
    SqlException doom = transaction.doom();
    StagedWrites staged = transaction.staging().writes();
    Long scratch = staged != null && staged.lowestStep() <= step ? staged.scratch() : null;
    List<HeldLock> locks =
        transaction.locks().stream().filter(held -> held.step() <= step).toList();
    if (database == null
        || (locks.isEmpty() && scratch == null && doom == null)
        || !isSavable(transaction)) {
      erase(transaction);
      return;
    }
    var saved =
        new SavedTransaction(
            transaction.database(),
            version(database),
            step,
            transaction.lineage().savedAfter(step),
            List.copyOf(transaction.tables()),
            locks,
            transaction.writes().savedThrough(step),
            transaction.missedSwaps().stream().map(Translation::change).toList(),
            doom == null ? null : Reply.Failed.of(doom),
            scratch,
            null);
    transaction.saveState().saved(copyOf(transaction, saved));
    lastChange = term.propose(new ShardCommand.Save(transaction.id(), saved));
  }

  /**
   * The next leader could not put the writers of a row back in line, and nobody would end a cargo
   * there.
   */
  private boolean isSavable(ShardTransaction transaction) {
    return transaction.isSavable()
        && !transaction.id().isOfCargo()
        && !earlyReleases.includes(transaction)
        && !earlyReleases.isBehindOthers(transaction);
  }

  private static Copy copyOf(ShardTransaction transaction, SavedTransaction saved) {
    return new Copy(
        saved.schemaVersion(),
        saved.scratch() != null
            ? saved.step()
            : saved.locks().stream().mapToInt(HeldLock::step).max().orElse(0),
        transaction.memory().used());
  }

  private static long version(Database database) {
    return database.schema().version();
  }
}
