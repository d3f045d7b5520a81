package io.anabranch.shard.txn;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.RowChange;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.role.Database;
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
public final class Retranslation {
  private static final int WRITES_PER_TURN = 256;

  private final Term term;
  private final Transactions transactions;
  private final ShardTransaction transaction;
  private final List<Translation> swaps;
  private final CompletableFuture<Void> done = new CompletableFuture<>();

  private Retranslation(Term term, Transactions transactions, ShardTransaction transaction) {
    this.term = term;
    this.transactions = transactions;
    this.transaction = transaction;
    this.swaps = transaction.missedSwaps();
  }

  /** Returns what the transaction must wait for before it goes on, or null if it is up to date. */
  public static @Nullable CompletableFuture<Void> ifNeeded(
      Term term, Transactions transactions, ShardTransaction transaction) {
    if (transaction.needsTranslating()) {
      var retranslation = new Retranslation(term, transactions, transaction);
      transaction.startTranslating(retranslation.done);
      term.later(retranslation::turn);
    }
    return transaction.translating();
  }

  private void turn() {
    try {
      for (int i = 0; i < WRITES_PER_TURN; i++) {
        WriteSet.Write write = transaction.writes().nextUntranslated();
        if (write == null) {
          finish();
          return;
        }
        redo(write.step(), write.change());
      }
      term.later(this::turn);
    } catch (RuntimeException e) {
      String reason =
          e instanceof LockTable.Busy
              ? "another transaction writes the same unique value"
              : term.shard().report(e).getMessage();
      transactions.doom(transaction, CrossedSwaps.doesNotFit(reason));
      finish();
    }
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
