package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.row.RowChange;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.staging.RowVersion;
import io.anabranch.shard.staging.StagedRows;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.Term;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Makes an open transaction's writes again in the schema that has replaced theirs, or on the leader
 * that has restored them. It runs at the transaction's next request and a few rows at a time, so a
 * swap costs the same however much is pending.
 */
final class Retranslation {
  private static final int WRITES_PER_TURN = 256;
  private static final long BYTES_PER_TURN = 1 << 20;

  private final Term term;
  private final Transactions transactions;
  private final ShardTransaction transaction;
  private final List<Translation> swaps;
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  /** Where the staged writes that are still to be made again begin, if any are. */
  private @Nullable Bytes nextStaged;

  private int firstOldPiece;

  private Retranslation(Term term, Transactions transactions, ShardTransaction transaction) {
    this.term = term;
    this.transactions = transactions;
    this.transaction = transaction;
    this.swaps = transaction.missedSwaps();
  }

  /** Returns what the transaction must wait for before it goes on, or null if it is up to date. */
  static @Nullable CompletableFuture<Void> ifNeeded(
      Term term, Transactions transactions, ShardTransaction transaction) {
    if (transaction.needsTranslating()) {
      var retranslation = new Retranslation(term, transactions, transaction);
      transaction.startTranslating(retranslation.done);
      retranslation.setStagedWritesAside();
      term.later(retranslation::turn);
    }
    return transaction.translating();
  }

  private void setStagedWritesAside() {
    StagedWrites staged = transaction.staging().writes();
    if (staged != null && !swaps.isEmpty()) {
      nextStaged = Bytes.EMPTY;
      firstOldPiece = staged.firstPiece();
      // The copy would bring back a transaction whose staged writes are half made.
      transactions.saves().erase(transaction);
      transactions.stager().setAside(transaction, staged);
    }
  }

  private void turn() {
    try {
      if (!redoStaged() && !redoInMemory()) {
        finish();
        return;
      }
      CompletableFuture<Void> move = transactions.stager().moveIfDue(transaction);
      if (move == null) {
        term.later(this::turn);
      } else {
        move.whenComplete((_, failure) -> {
          if (failure == null) {
            turn();
          } else {
            fail(term.shard().report(failure));
          }
        });
      }
    } catch (LockTable.Busy e) {
      fail(CrossedSwaps.doesNotFit("another transaction writes the same unique value"));
    } catch (RuntimeException e) {
      fail(CrossedSwaps.doesNotFit(term.shard().report(e).getMessage()));
    }
  }

  /** Makes some of the staged writes again, in key order. Returns false if none was left. */
  private boolean redoStaged() {
    StagedWrites staged = transaction.staging().writes();
    if (staged == null || nextStaged == null) {
      return false;
    }
    StagedRows.Slice slice =
        new StagedRows(staged.withWritesFrom(firstOldPiece), term.shard().store())
            .slice(nextStaged, WRITES_PER_TURN, BYTES_PER_TURN, true);
    nextStaged = slice.next();
    for (StagedRows.History row : slice.rows()) {
      for (RowVersion version : row.versions()) {
        redo(version.origin().step(), new RowChange(row.table(), row.key(), null, version.after()));
      }
    }
    return true;
  }

  /** Returns false once the last is made. */
  private boolean redoInMemory() {
    for (int i = 0; i < WRITES_PER_TURN; i++) {
      WriteSet.Write write = transaction.writes().nextUntranslated();
      if (write == null) {
        return false;
      }
      redo(write.step(), write.change());
    }
    return true;
  }

  private void fail(SqlException reason) {
    transactions.doom(transaction, reason);
    finish();
  }

  private void redo(int step, RowChange change) {
    Database database = term.database(transaction.database());
    TableRules rules =
        transactions.compiler().rules(transaction.database(), database.schema(), change.table());
    Bytes row =
        change.after() == null ? null : CrossedSwaps.translate(swaps, rules, change.after());
    var access = new TableAccess(transactions, transaction, step, rules, term);
    access.write(change.key(), access.current(change.key()), row);
  }

  private void finish() {
    transaction.finishTranslating();
    done.complete(null);
  }
}
