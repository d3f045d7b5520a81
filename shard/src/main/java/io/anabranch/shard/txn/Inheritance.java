package io.anabranch.shard.txn;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.SavedTransaction;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.PackedEntries;
import java.util.TreeMap;

/** Takes up the transactions that earlier leaders left in the replicated state. */
final class Inheritance {
  private final ShardTerm term;
  private final Transactions transactions;
  private final StagedLocks stagedLocks;
  private final Carryover carryover;

  Inheritance(ShardTerm term, Transactions transactions, StagedLocks stagedLocks) {
    this.term = term;
    this.transactions = transactions;
    this.stagedLocks = stagedLocks;
    this.carryover = new Carryover(term, transactions);
  }

  void takeUpAll() {
    term.state()
        .prepared()
        .all()
        .forEach((id, record) -> {
          ShardTransaction transaction = transactions.add(id, record.database(), false);
          transaction.logged();
          transaction.moves().inherit();
          transactions.prepared().add(transaction, record.rider());
          stagedLocks.update(transaction, record.staged());
          carryover.restore(transaction, record);
        });
    new TreeMap<>(term.state().saved().all()).forEach(this::takeUp);
    new TreeMap<>(term.state().staged().all()).forEach(this::takeUpStaged);
  }

  /** Takes up an open transaction that an earlier leader saved, at most one swap ago. */
  private void takeUp(TransactionId id, SavedTransaction saved) {
    ShardTransaction transaction = transactions.add(id, saved.database(), false);
    try {
      transactions.saves().restore(transaction, saved, transactions.locks());
      if (saved.scratch() != null) {
        StagedWrites staged = term.state().staged().get(id);
        if (staged == null || staged.scratch() != saved.scratch()) {
          throw Transactions.lost();
        }
        stagedLocks.update(transaction, staged);
        transactions.stager().undoAfter(transaction, saved.step());
      }
      Schema schema = term.database(saved.database()).schema();
      for (Reference key : Reference.allOf(schema)) {
        if (!key.joins(transaction.tables()::contains)) {
          continue;
        }
        if (schema.version() == saved.schemaVersion() && key.key().isDeferrable()) {
          transaction.duties().unlist(key);
        } else {
          transaction.duties().overtake(key);
        }
      }
      SwitchPlan swap = term.state().switchesOf(saved.database()).history().plan();
      if (swap != null
          && swap.fromVersion() == saved.schemaVersion()
          && schema.version() == saved.schemaVersion() + 1) {
        carryover.rideThrough(transaction, new Translation(swap.change()), schema);
      } else if (schema.version() != saved.schemaVersion()) {
        transactions.end(transaction);
      }
    } catch (LockTable.Busy | SqlException e) {
      transactions.end(transaction);
    }
  }

  /** Goes on with a drain, and drops what no prepared or saved transaction has claimed. */
  private void takeUpStaged(TransactionId id, StagedWrites staged) {
    ShardTransaction owner = transactions.find(id);
    if (staged.committed()) {
      var transaction =
          new ShardTransaction(id, staged.database(), transactions.nextToken(), false);
      transaction.markEnded();
      stagedLocks.update(transaction, staged);
      transactions.drain(transaction);
    } else if (owner == null || owner.staging().writes() == null) {
      term.propose(new ShardCommand.Stage(id, null, PackedEntries.NONE));
    }
  }
}
