package io.anabranch.shard.txn;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.ShardTransaction.Stage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The transactions of one term: how they begin, take steps, and end. */
public final class Transactions {
  /** Five missed keep-alives: the gateway is dead or cut off. */
  public static final int EXPIRY_TICKS = 50;

  private static final int MAX_OPEN = 20_000;

  /** Does what a transaction's foreign keys have left to do at its commit. */
  public interface LastCheck {
    @Nullable CompletableFuture<Void> of(ShardTransaction transaction);
  }

  private final ShardTerm term;
  private final LockTable locks;
  private final EarlyReleases earlyReleases;
  private final Saves saves;
  private final SlowRows slowRows;
  private final StagedLocks stagedLocks;
  private final Stager stager;
  private final UnappliedRows unapplied = new UnappliedRows();
  private final Compiler compiler = new Compiler();
  private final Map<TransactionId, ShardTransaction> all = new LinkedHashMap<>();
  private final PreparedTransactions prepared;
  private final Refusals refusals = new Refusals();
  private final MoveHistory moveHistory;
  private final Finished finished;
  private final CrossedSwaps crossedSwaps;
  private Runnable onLargeCommitEnded = () -> {};
  private LastCheck lastCheck = _ -> null;
  private long lastToken;

  private Transactions(ShardTerm term) {
    this.term = term;
    this.stagedLocks = new StagedLocks(term.shard()::store);
    this.locks =
        new LockTable(term::laterBrief, stagedLocks, term.shard().scheduler().random().nextLong());
    this.prepared = new PreparedTransactions(term, locks);
    this.stager = new Stager(term, locks, stagedLocks, compiler);
    this.earlyReleases = new EarlyReleases(term, locks, stranded -> doom(stranded, stranded()));
    this.saves = new Saves(term, earlyReleases);
    this.moveHistory =
        new MoveHistory(term.shard().store().appliedIndex(), term.shard().versions()::oldestIndex);
    this.slowRows = new SlowRows(term);
    this.finished = new Finished(term.state());
    this.crossedSwaps = new CrossedSwaps(term, compiler);
    this.lastToken = term.shard().scheduler().random().nextLong(Long.MAX_VALUE / 2);
  }

  /** Begins a term with the transactions that earlier leaders left. */
  public static Transactions inherit(ShardTerm term) {
    var transactions = new Transactions(term);
    new Inheritance(term, transactions, transactions.stagedLocks).takeUpAll();
    return transactions;
  }

  public static SqlException lost() {
    return StatementRequests.transactionLost();
  }

  private static SqlException stranded() {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to concurrent update",
        "It updated a row behind a transaction whose commit then failed, and the update does not hold without that one.",
        "Run the transaction again.");
  }

  public EarlyReleases earlyReleases() {
    return earlyReleases;
  }

  public LockTable locks() {
    return locks;
  }

  public SlowRows slowRows() {
    return slowRows;
  }

  public Saves saves() {
    return saves;
  }

  public UnappliedRows unapplied() {
    return unapplied;
  }

  public MoveHistory moveHistory() {
    return moveHistory;
  }

  public Finished finished() {
    return finished;
  }

  public CrossedSwaps crossedSwaps() {
    return crossedSwaps;
  }

  public Stager stager() {
    return stager;
  }

  /**
   * Returns whether a large transaction is prepared or draining, which puts off an arming or a cut.
   */
  public boolean putOffByLargeCommit(DatabaseId database) {
    return stagedLocks.anyLogged(database);
  }

  /** Sets what runs, in a task of its own, once a large transaction is drained or undone. */
  public void onLargeCommitEnded(Runnable listener) {
    onLargeCommitEnded = listener;
  }

  /** Returns what must end before a transaction's writes can be used, or null if nothing must. */
  public @Nullable CompletableFuture<Void> unsettled(ShardTransaction transaction) {
    CompletableFuture<Void> moving = transaction.staging().moving();
    return moving != null ? moving : Retranslation.ifNeeded(term, this, transaction);
  }

  public void checkCommitsWith(LastCheck check) {
    lastCheck = check;
  }

  /** Returns what must end before a transaction's writes may commit, or null if nothing must. */
  public @Nullable CompletableFuture<Void> unfitToCommit(ShardTransaction transaction) {
    CompletableFuture<Void> unsettled = unsettled(transaction);
    return unsettled != null ? unsettled : lastCheck.of(transaction);
  }

  public Compiler compiler() {
    return compiler;
  }

  public @Nullable ShardTransaction find(TransactionId id) {
    return all.get(id);
  }

  public List<ShardTransaction> all() {
    return List.copyOf(all.values());
  }

  public PreparedTransactions prepared() {
    return prepared;
  }

  public ShardTransaction begin(TransactionId id, DatabaseId database, boolean autocommit) {
    if (isFull()) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "shard " + term.shard().shard() + " has its limit of " + MAX_OPEN + " open transactions");
    }
    return add(id, database, autocommit);
  }

  public boolean isFull() {
    return all.size() >= MAX_OPEN;
  }

  /** Begins the transaction of a step that may be its first here, unless it has come and gone. */
  public void beginIfNew(Step step, DatabaseId database) {
    if (step.token() == 0
        && find(step.transaction()) == null
        && !finished.contains(step.transaction())) {
      begin(step.transaction(), database, false);
    }
  }

  /** Returns whether an earlier leader finished the step, and saved what it wrote. */
  public boolean inheritedWritesOf(Step step) {
    ShardTransaction transaction = find(step.transaction());
    return transaction != null && transaction.inheritedWritesOf(step.number());
  }

  /** Takes a step in a transaction that is here. Fails with 40001 if it is lost or has moved on. */
  public ShardTransaction enter(Step step) {
    ShardTransaction transaction = all.get(step.transaction());
    if (transaction == null) {
      throw gone(step.transaction());
    }
    if (transaction.stage() != Stage.OPEN
        || transaction.autocommit()
        || step.number() < transaction.step()) {
      throw lost();
    }
    if (!transaction.lineage().admits(step)) {
      end(transaction);
      throw lost();
    }
    transaction.heardFromGateway();
    if (step.seeds() != null) {
      transaction.staging().putOff();
    }
    if (transaction.isNewStep(step.number())) {
      stopStatement(transaction, lost());
      undoAfter(transaction, step.keepThrough());
      transaction.startStep(step.number(), step.keepThrough() > 0);
    }
    transaction.requireAlive();
    return transaction;
  }

  public void undoAfter(ShardTransaction transaction, int step) {
    locks.stopWaiting(transaction);
    if (step < transaction.step()) {
      earlyReleases.undoAfter(transaction, step);
      transaction.writes().undoAfter(step);
      transaction.moves().undoAfter(step);
      transaction.duties().undoAfter(step);
      transaction.lineage().undoneAfter(step);
      saves.undoneAfter(transaction, step);
      stager.undoAfter(transaction, step);
      locks.releaseAfter(transaction, step);
    }
  }

  /** Passes on a committing transaction's rows, if they are hot. Its copy would still hold them. */
  public boolean tryReleaseEarly(ShardTransaction transaction) {
    boolean released = transaction.duties().isEmpty() && earlyReleases.tryRelease(transaction);
    if (released) {
      saves.erase(transaction);
    }
    return released;
  }

  public void stopStatement(ShardTransaction transaction, SqlException reason) {
    ShardTransaction.Running statement = transaction.statement();
    if (statement != null) {
      statement.stop(Reply.Failed.of(reason));
    }
  }

  /** Frees all that a transaction holds, and keeps it so that its next request learns why. */
  public void doom(ShardTransaction transaction, SqlException reason) {
    transaction.doomWith(reason);
    stopStatement(transaction, reason);
    free(transaction);
  }

  /** Ends a transaction that its gateway is done with, unless it is already committing. */
  public void rollBack(TransactionId id) {
    finished.rolledBack(id);
    ShardTransaction transaction = all.get(id);
    if (transaction != null && transaction.stage() == Stage.OPEN) {
      end(transaction);
    }
  }

  /** Ends a transaction whose commit or prepare failed, and remembers why. */
  public void refuse(ShardTransaction transaction, SqlException reason) {
    refusals.add(transaction.id(), reason);
    end(transaction);
  }

  /** Returns the error for a transaction that is not here. */
  public SqlException gone(TransactionId id) {
    return refusals.reasonFor(id);
  }

  /** Ends a transaction in the task that applied its commit. */
  public void committed(ShardTransaction transaction, long stamp) {
    Moves moves = transaction.moves();
    if (transaction.stage() != Stage.ENDED && !moves.isEmpty()) {
      if (moves.isInherited()) {
        // Any row that it replaced may have left its key to another.
        transaction.writes().changes().stream()
            .filter(change -> change.before() != null)
            .forEach(change -> moves.addUnlisted(change.table()));
        StagedWrites staged = transaction.staging().writes();
        if (staged != null) {
          staged.tables().forEach(moves::addUnlisted);
        }
      }
      moveHistory.add(term.shard().store().appliedIndex(), stamp, transaction.database(), moves);
    }
    end(transaction);
  }

  public void end(ShardTransaction transaction) {
    if (transaction.stage() == Stage.ENDED) {
      return;
    }
    if (transaction.stage() == Stage.LOGGED) {
      // Its commit or its prepare has erased the copy.
      transaction.saveState().erased();
    }
    transaction.markEnded();
    all.remove(transaction.id());
    prepared.remove(transaction);
    StagedWrites logged = term.state().staged().get(transaction.id());
    if (transaction.staging().writes() != null && logged != null && logged.committed()) {
      drain(transaction);
    } else if (transaction.statement() != null || transaction.translating() != null) {
      doom(transaction, lost());
    } else {
      free(transaction);
    }
    transaction.rowsFinal().complete(null);
    transaction.ended().complete(null);
  }

  public void close() {
    stagedLocks.close();
    moveHistory.close();
    for (ShardTransaction transaction : all.values()) {
      ShardTransaction.Running statement = transaction.statement();
      if (statement != null) {
        statement.abandon();
      }
      transaction.moves().undoAfter(0);
      transaction.memory().close();
    }
  }

  /** A large transaction that has committed keeps its locks until its rows are in their tables. */
  void drain(ShardTransaction transaction) {
    stager
        .drains()
        .start(
            transaction.id(),
            transaction.staging().computing(),
            () -> {
              stagedLocks.update(transaction, null);
              free(transaction);
              term.later(onLargeCommitEnded);
            });
  }

  private void free(ShardTransaction transaction) {
    earlyReleases.failed(transaction);
    locks.stopWaiting(transaction);
    if (transaction.staging().writes() != null) {
      stager.discard(transaction);
      term.later(onLargeCommitEnded);
    }
    locks.releaseLatest(transaction, 0);
    locks.releaseUnstaged(transaction);
    transaction.moves().undoAfter(0);
    transaction.duties().undoAfter(0);
    transaction.writes().clear();
    transaction.forgetTables();
    transaction.memory().close();
    saves.freed(transaction);
  }

  long nextToken() {
    return ++lastToken;
  }

  ShardTransaction add(TransactionId id, DatabaseId database, boolean autocommit) {
    var transaction = new ShardTransaction(id, database, nextToken(), autocommit);
    all.put(id, transaction);
    return transaction;
  }
}
