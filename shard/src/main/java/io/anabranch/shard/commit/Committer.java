package io.anabranch.shard.commit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Mark;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.Applier;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.SavedTransaction;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.DiskRoom;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.ShardTransaction.Stage;
import io.anabranch.shard.txn.Transactions;
import io.anabranch.store.rocks.Miss;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Puts transactions into the log, once nothing stands in their way. */
public final class Committer {
  /** Past this, commits wait for the log to catch up. */
  private static final long MAX_BYTES_IN_FLIGHT = 32 << 20;

  /** A larger commit is no hot row's, and says nothing of the latency that others see. */
  private static final int SMALL_COMMIT_ROWS = 64;

  private final ShardTerm term;
  private final Transactions transactions;
  private final CommitGate gate;
  private final Cuts cuts;
  private final WriteTimes writeTimes;

  public Committer(
      ShardTerm term,
      Transactions transactions,
      CommitGate gate,
      Cuts cuts,
      WriteTimes writeTimes) {
    this.term = term;
    this.transactions = transactions;
    this.gate = gate;
    this.cuts = cuts;
    this.writeTimes = writeTimes;
  }

  /**
   * Commits, once any other shards have prepared, and ends the transaction. If it fails with a
   * {@link SqlException} it logged nothing that commits.
   */
  public CompletableFuture<Long> commit(
      ShardTransaction transaction, @Nullable Reply reply, List<Integer> others) {
    return whenAdmitted(
        transaction,
        others,
        !others.isEmpty(),
        changes -> {
          long startNanos = term.nanos();
          long stamp = term.stamps().ofNextEntry();
          boolean staged = transaction.staging().writes() != null;
          CompletableFuture<Long> applied =
              term.propose(
                  new ShardCommand.Commit(
                      transaction.id(),
                      transaction.database(),
                      changes,
                      reply,
                      others,
                      term.epochMillis()),
                  isBrief(transaction));
          boolean small = !staged && changes.size() <= SMALL_COMMIT_ROWS;
          List<LockKey> passedOn = passOnRows(transaction, changes);
          return applied.thenApply(position -> {
            passedOn.forEach(row -> transactions.unapplied().applied(transaction, row));
            transactions.committed(transaction, stamp);
            if (small && transaction.database().equals(DatabaseId.PRODUCTION)) {
              writeTimes.record(term.nanos() - startNanos);
            }
            if (position == Applier.DROPPED) {
              throw ShardTerm.missingDatabase();
            }
            return position;
          });
        });
  }

  /** Returns what must end before a large transaction is asked to commit or vote, or null. */
  public @Nullable CompletableFuture<Void> beforeVote(ShardTransaction transaction) {
    CompletableFuture<Void> work = transactions.unfitToCommit(transaction);
    return work != null || transaction.staging().writes() == null
        ? work
        : gate.clearWayFor(transaction);
  }

  /** Passes on a transaction's hot rows before it is logged. Returns whether they are passed on. */
  boolean releaseEarly(ShardTransaction transaction) {
    return transactions.earlyReleases().includes(transaction)
        || (isBrief(transaction)
            && transaction.moves().areListedDeletes()
            && !gate.isSwitching(transaction.database())
            && transactions.tryReleaseEarly(transaction));
  }

  /**
   * Prepares, as a vote among the other shards' or else to ride a switch. Gives the vote's stamp.
   */
  CompletableFuture<Long> prepare(
      ShardTransaction transaction, List<Integer> others, Prepared.@Nullable Rider rider) {
    if (rider != null && transaction.staging().writes() != null) {
      return CompletableFuture.failedFuture(
          new SqlException(
              SqlState.PROGRAM_LIMIT_EXCEEDED,
              "a transaction that holds DDL may not also write this many rows",
              null,
              "Commit the DDL and the rows in separate transactions."));
    }
    return whenAdmitted(
        transaction,
        others,
        rider == null,
        changes -> {
          List<LockKey> otherLocks =
              transaction
                  .locksToLog()
                  .map(SavedTransaction.HeldLock::key)
                  .filter(key ->
                      key.kind() == LockKey.Kind.ROW
                          ? transaction.writes().find(new TableId(key.object()), key.value())
                              == null
                          : key.kind() != LockKey.Kind.UNIQUE_VALUE)
                  .toList();
          transactions.prepared().add(transaction, rider);
          long stamp = term.stamps().ofNextEntry();
          StagedWrites staged = transaction.staging().writes();
          var prepared =
              new Prepared(
                  transaction.database(),
                  SwitchRequests.DECISION_SHARD,
                  changes,
                  otherLocks,
                  rider,
                  staged,
                  rider == null ? new Prepared.Vote(others, stamp) : null);
          return term.propose(
                  new ShardCommand.Prepare(transaction.id(), prepared), isBrief(transaction))
              .thenApply(_ -> stamp);
        });
  }

  /** Logs the outcome of a prepared transaction, and ends it. */
  CompletableFuture<Void> conclude(
      ShardTransaction transaction, boolean commits, long stamp, Map<Integer, Mark> votes) {
    CompletableFuture<Long> applied =
        term.propose(
            new ShardCommand.Conclude(
                transaction.id(),
                commits,
                term.epochMillis(),
                stamp,
                term.agreement().votes(votes)),
            isBrief(transaction));
    // A swap ahead of this entry would leave the next writer with rows in the old layout.
    List<LockKey> passedOn =
        commits && isBrief(transaction) && !gate.isSwitching(transaction.database())
            ? passOnRows(transaction, transaction.writes().changes())
            : List.of();
    return applied.thenRun(() -> {
      passedOn.forEach(row -> transactions.unapplied().applied(transaction, row));
      if (commits) {
        transactions.committed(transaction, stamp);
      } else {
        transactions.end(transaction);
      }
    });
  }

  private static boolean isBrief(ShardTransaction transaction) {
    return transaction.staging().writes() == null
        && transaction.locks().weight() <= SMALL_COMMIT_ROWS;
  }

  /** Any wait starts the checks over, since the log must take what was checked in the same task. */
  private CompletableFuture<Long> whenAdmitted(
      ShardTransaction transaction,
      List<Integer> others,
      boolean votes,
      Function<List<RowChange>, CompletableFuture<Long>> log) {
    if (transaction.stage() == Stage.ENDED) {
      return CompletableFuture.failedFuture(Transactions.lost());
    }
    boolean fresh = transaction.stage() == Stage.OPEN;
    transaction.startCommitting();
    if (fresh && !isBrief(transaction)) {
      // The request may have borrowed the network's thread.
      return term.onLoop(CompletableFuture.completedFuture(null))
          .thenCompose(_ -> whenAdmitted(transaction, others, votes, log));
    }
    List<RowChange> changes = List.of();
    CompletableFuture<Void> obstacle;
    try {
      obstacle = obstacle(transaction, votes);
      if (obstacle == null && votes && !term.agreement().allows(transaction.database(), others)) {
        obstacle = term.after(ShardTerm.TICK);
      }
      if (obstacle == null) {
        changes = transaction.writes().changes();
        obstacle = lackOfRoom(transaction, changes);
      }
      if (obstacle == null) {
        obstacle = gate.obstacle(transaction, changes);
      }
    } catch (Miss miss) {
      obstacle = term.fetch(List.of(miss));
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(term.shard().report(e));
    }
    if (obstacle != null) {
      return obstacle.thenCompose(_ -> whenAdmitted(transaction, others, votes, log));
    }
    transaction.logged();
    transactions.earlyReleases().logged(transaction);
    return log.apply(changes);
  }

  private @Nullable CompletableFuture<Void> obstacle(ShardTransaction transaction, boolean votes) {
    transaction.requireAlive();
    CompletableFuture<Void> unsettled = transactions.earlyReleases().turnOf(transaction);
    if (unsettled == null) {
      unsettled = transactions.unfitToCommit(transaction);
    }
    if (unsettled == null) {
      unsettled = transactions.stager().moveRest(transaction);
    }
    if (unsettled != null) {
      return unsettled;
    }
    if (term.bytesInFlight() > MAX_BYTES_IN_FLIGHT) {
      return term.settled();
    }
    return votes ? cuts.obstacle() : null;
  }

  /** Returns what to wait for if only this replica lacks room, and throws if the shard does. */
  private @Nullable CompletableFuture<Void> lackOfRoom(
      ShardTransaction transaction, List<RowChange> changes) {
    StagedWrites staged = transaction.staging().writes();
    long bytes = staged == null ? transaction.writes().bytes() : staged.size().bytes();
    boolean onlyDeletes =
        staged == null
            ? changes.stream().allMatch(change -> change.after() == null)
            : staged.size().onlyDeletes();
    if (staged != null || !changes.isEmpty()) {
      if (term.shard().role().doubtsLock(transaction.database())) {
        return term.shard().role().learnLock(transaction.database());
      }
      term.shard().role().requireWritable(transaction.database());
    }
    CompletableFuture<Void> room = bytes == 0 ? null : DiskRoom.obstacle(term, bytes, onlyDeletes);
    if (room != null) {
      return room;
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
    // Until a move is applied, the next writer could not tell it from a delete.
    if (transaction.staging().writes() != null
        || changes.size() > SMALL_COMMIT_ROWS
        || !transaction.moves().areListedDeletes()) {
      return List.of();
    }
    var rows = new ArrayList<LockKey>(changes.size());
    for (RowChange change : changes) {
      LockKey row = LockKey.row(transaction.database(), change.table(), change.key());
      transactions.unapplied().add(transaction, row, change);
      rows.add(row);
    }
    transactions
        .locks()
        .release(
            transaction,
            held ->
                rows.contains(held.key().subject())
                    && !transaction.moves().deleted(held.key().subject()));
    transaction.rowsFinal().complete(null);
    return rows;
  }
}
