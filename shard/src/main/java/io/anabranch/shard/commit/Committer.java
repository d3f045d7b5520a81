package io.anabranch.shard.commit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.shard.state.Applier;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.SavedTransaction;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.Term;
import io.anabranch.shard.txn.Retranslation;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.ShardTransaction.Stage;
import io.anabranch.shard.txn.Transactions;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Puts transactions into the log, once nothing stands in their way. */
public final class Committer {
  /** Past this, commits wait for the log to catch up. */
  private static final long MAX_BYTES_IN_FLIGHT = 32 << 20;

  /** A larger commit is no hot row's, and says nothing of the latency that others see. */
  private static final int SMALL_COMMIT_ROWS = 64;

  private final Term term;
  private final Transactions transactions;
  private final CommitGate gate;
  private final Cuts cuts;
  private final PressureMeter pressure;

  public Committer(
      Term term, Transactions transactions, CommitGate gate, Cuts cuts, PressureMeter pressure) {
    this.term = term;
    this.transactions = transactions;
    this.gate = gate;
    this.cuts = cuts;
    this.pressure = pressure;
  }

  /**
   * Commits, which decides the same for the other shards, and ends the transaction. If it fails
   * with a {@link SqlException} it logged nothing that commits.
   */
  public CompletableFuture<Long> commit(
      ShardTransaction transaction, @Nullable Reply reply, List<Integer> others) {
    return whenAdmitted(
        transaction,
        !others.isEmpty(),
        changes -> {
          long startNanos = term.nanos();
          CompletableFuture<Long> applied =
              term.propose(
                  new ShardCommand.Commit(
                      transaction.id(),
                      transaction.database(),
                      changes,
                      reply,
                      others,
                      term.epochMillis()),
                  transaction.locks().size() <= SMALL_COMMIT_ROWS);
          boolean small = changes.size() <= SMALL_COMMIT_ROWS;
          List<LockKey> passedOn = small ? passOnRows(transaction, changes) : List.of();
          return applied.thenApply(position -> {
            passedOn.forEach(row -> transactions.unapplied().applied(transaction, row));
            transactions.end(transaction);
            if (small) {
              pressure.record(term.nanos() - startNanos);
            }
            if (position == Applier.DROPPED) {
              throw Term.missingDatabase();
            }
            return position;
          });
        });
  }

  CompletableFuture<Long> prepare(
      ShardTransaction transaction, int decider, Prepared.@Nullable Rider rider) {
    return whenAdmitted(
        transaction,
        false,
        changes -> {
          List<LockKey> otherLocks =
              transaction.locks().stream()
                  .map(SavedTransaction.HeldLock::key)
                  .filter(key ->
                      key.kind() == LockKey.Kind.ADVISORY
                          || (key.kind() == LockKey.Kind.ROW
                              && transaction.writes().find(new TableId(key.object()), key.value())
                                  == null))
                  .toList();
          transactions.notePrepared(transaction);
          return term.propose(
              new ShardCommand.Prepare(
                  transaction.id(),
                  new Prepared(transaction.database(), decider, changes, otherLocks, rider)));
        });
  }

  /** Any wait starts the checks over, since the log must take what was checked in the same task. */
  private CompletableFuture<Long> whenAdmitted(
      ShardTransaction transaction,
      boolean decides,
      Function<List<RowChange>, CompletableFuture<Long>> log) {
    if (transaction.stage() == Stage.ENDED) {
      return CompletableFuture.failedFuture(Transactions.lost());
    }
    transaction.startCommitting();
    List<RowChange> changes = List.of();
    CompletableFuture<Void> obstacle;
    try {
      obstacle = obstacle(transaction, decides);
      if (obstacle == null) {
        changes = transaction.writes().changes();
        obstacle = lackOfRoom(transaction, changes);
      }
      if (obstacle == null) {
        obstacle = gate.obstacle(transaction, changes);
      }
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(term.shard().report(e));
    }
    if (obstacle != null) {
      return obstacle.thenCompose(_ -> whenAdmitted(transaction, decides, log));
    }
    transaction.logged();
    return log.apply(changes);
  }

  private @Nullable CompletableFuture<Void> obstacle(
      ShardTransaction transaction, boolean decides) {
    transaction.requireAlive();
    term.database(transaction.database());
    CompletableFuture<Void> translating = Retranslation.ifNeeded(term, transactions, transaction);
    if (translating != null) {
      return translating;
    }
    if (term.bytesInFlight() > MAX_BYTES_IN_FLIGHT) {
      return term.settled();
    }
    return decides ? cuts.hold() : null;
  }

  /** Returns what to wait for if only this replica lacks room, and throws if the shard does. */
  private @Nullable CompletableFuture<Void> lackOfRoom(
      ShardTransaction transaction, List<RowChange> changes) {
    long bytes = transaction.writes().bytes();
    boolean onlyDeletes = changes.stream().allMatch(change -> change.after() == null);
    if (!changes.isEmpty() && !term.shard().disks().admits(bytes, onlyDeletes)) {
      if (term.shard().disks().successorAdmits(onlyDeletes)) {
        return term.after(Term.TICK);
      }
      throw new SqlException(
          SqlState.DISK_FULL,
          "the disks of shard " + term.shard().shard() + " are nearly full",
          null,
          "Free some disk on the shard's nodes. Reads still work.");
    }
    if (!onlyDeletes) {
      term.shard().role().admit(transaction.database(), bytes);
    }
    return null;
  }

  /**
   * Unique values stay locked until the commit is applied, because only then do indexes show it.
   */
  private List<LockKey> passOnRows(ShardTransaction transaction, List<RowChange> changes) {
    var rows = new ArrayList<LockKey>(changes.size());
    for (RowChange change : changes) {
      LockKey row = LockKey.row(transaction.database(), change.table(), change.key());
      transactions.unapplied().add(transaction, row, change);
      rows.add(row);
    }
    transactions.locks().release(transaction, held -> rows.contains(held.key()));
    return rows;
  }
}
