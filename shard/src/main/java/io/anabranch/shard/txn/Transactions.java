package io.anabranch.shard.txn;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.query.OwnRows;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.SavedTransaction;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.Translation;
import io.anabranch.shard.term.Term;
import io.anabranch.shard.txn.ShardTransaction.Stage;
import io.anabranch.store.PackedEntries;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The transactions of one term: how they begin, take steps, survive a swap, and end. */
public final class Transactions {
  /** Five missed keep-alives: the gateway is dead or cut off. */
  public static final int EXPIRY_TICKS = 50;

  private static final int MAX_OPEN = 20_000;

  /** A naming that is forgotten costs one more look at the open transactions. */
  private static final int MOST_NAMINGS = 10_000;

  private static final CompletableFuture<Void> NOTHING = CompletableFuture.completedFuture(null);

  private record BranchTable(DatabaseId database, TableId table) {}

  private final Term term;
  private final Map<BranchTable, Long> lastNamings = new HashMap<>();
  private final LockTable locks;
  private final EarlyReleases earlyReleases;
  private final Saves saves;
  private final StagedLocks stagedLocks;
  private final Stager stager;
  private final UnappliedRows unapplied = new UnappliedRows();
  private final Compiler compiler = new Compiler();
  private final Map<TransactionId, ShardTransaction> all = new LinkedHashMap<>();
  private final Set<ShardTransaction> prepared = new LinkedHashSet<>();
  private final Refusals refusals = new Refusals();
  private final MoveHistory moveHistory;
  private final Finished finished;
  private final CrossedSwaps crossedSwaps;
  private Runnable onLargeCommitEnded = () -> {};
  private long lastToken;

  public Transactions(Term term) {
    this.term = term;
    this.stagedLocks = new StagedLocks(term.shard()::store);
    this.locks =
        new LockTable(term::laterBrief, stagedLocks, term.shard().scheduler().random().nextLong());
    this.stager = new Stager(term, locks, stagedLocks, compiler);
    this.earlyReleases = new EarlyReleases(term, locks, stranded -> doom(stranded, stranded()));
    this.saves = new Saves(term, earlyReleases);
    this.moveHistory =
        new MoveHistory(term.shard().store().appliedIndex(), term.shard().versions()::oldestIndex);
    this.finished = new Finished(term.state());
    this.crossedSwaps = new CrossedSwaps(term, compiler);
    this.lastToken = term.shard().scheduler().random().nextLong(Long.MAX_VALUE / 2);
    term.state()
        .prepared()
        .all()
        .forEach((id, record) -> {
          ShardTransaction transaction = add(id, record.database(), false);
          transaction.logged();
          transaction.moves().inherit();
          notePrepared(transaction, record.rider());
          stagedLocks.update(transaction, record.staged());
          restore(transaction, record);
        });
    new TreeMap<>(term.state().saved().all()).forEach(this::takeUp);
    new TreeMap<>(term.state().staged().all()).forEach(this::takeUpStaged);
  }

  public static SqlException lost() {
    return StatementRequests.transactionLost();
  }

  public static SqlException overtakenByReset() {
    return overtaken("The branch was reset.");
  }

  public static SqlException overtaken(String detail) {
    return new SqlException(
        SqlState.SERIALIZATION_FAILURE,
        "could not serialize access due to a concurrent schema change",
        detail,
        "Run the transaction again.");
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

  public Compiler compiler() {
    return compiler;
  }

  public @Nullable ShardTransaction find(TransactionId id) {
    return all.get(id);
  }

  public List<ShardTransaction> all() {
    return List.copyOf(all.values());
  }

  /** Returns those whose prepare is proposed, and whose conclusion is not yet applied. */
  public List<ShardTransaction> prepared() {
    return List.copyOf(prepared);
  }

  public boolean isPrepared(ShardTransaction transaction) {
    return prepared.contains(transaction);
  }

  public void notePrepared(ShardTransaction transaction, Prepared.@Nullable Rider rider) {
    transaction.prepared(rider);
    prepared.add(transaction);
  }

  public ShardTransaction begin(TransactionId id, DatabaseId database, boolean autocommit) {
    if (all.size() >= MAX_OPEN) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "shard " + term.shard().shard() + " has its limit of " + MAX_OPEN + " open transactions");
    }
    return add(id, database, autocommit);
  }

  /** Begins the transaction of a step that may be its first here, unless it has come and gone. */
  public void beginIfNew(Step step, DatabaseId database) {
    if (step.token() == 0
        && find(step.transaction()) == null
        && !finished.contains(step.transaction())) {
      begin(step.transaction(), database, false);
    }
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
    if (transaction.isNewStep(step.number())) {
      stopStatement(transaction, lost());
      undoAfter(transaction, step.keepThrough());
      transaction.startStep(step.number(), step.keepThrough() > 0);
    }
    checkFoundRows(transaction);
    transaction.requireAlive();
    return transaction;
  }

  /**
   * Fails those who found rows under another naming, before anybody locks one under this. A revert
   * may bring theirs back, and they could then not tell that their locks had lapsed.
   */
  void writesUnder(DatabaseId database, TableId table, Long naming) {
    if (lastNamings.size() >= MOST_NAMINGS) {
      lastNamings.clear();
    }
    if (naming.equals(lastNamings.put(new BranchTable(database, table), naming))) {
      return;
    }
    for (ShardTransaction transaction : all()) {
      if (transaction.database().equals(database)
          && (transaction.stage() == Stage.OPEN || transaction.stage() == Stage.COMMITTING)) {
        checkFoundRows(transaction);
      }
    }
  }

  /** The feed takes no locks, so a transaction learns only now that its rows have other names. */
  private void checkFoundRows(ShardTransaction transaction) {
    if (!transaction.found().any()) {
      return;
    }
    Database database = term.shard().role().database(transaction.database());
    if (database == null || !transaction.found().areRenamedIn(database)) {
      return;
    }
    if (transaction.holdsLocks()) {
      doom(transaction, FoundRows.renamed());
    } else {
      transaction.found().clear();
    }
  }

  public void undoAfter(ShardTransaction transaction, int step) {
    locks.stopWaiting(transaction);
    if (step < transaction.step()) {
      earlyReleases.undoAfter(transaction, step);
      transaction.writes().undoAfter(step);
      transaction.moves().undoAfter(step);
      transaction.lineage().undoneAfter(step);
      saves.undoneAfter(transaction, step);
      stager.undoAfter(transaction, step);
      locks.releaseAfter(transaction, step);
    }
  }

  /** Passes on a committing transaction's rows, if they are hot. Its copy would still hold them. */
  public boolean tryReleaseEarly(ShardTransaction transaction) {
    boolean released = earlyReleases.tryRelease(transaction);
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

  /**
   * Completes once the prepared transactions that wrote what a statement reads have ended. One may
   * be visible on another shard already, and must not seem to come undone here.
   */
  public CompletableFuture<Void> preparedWrites(Statement statement, Operation.Source source) {
    return awaitPrepared(mayBeMetBy(statement, source), ShardTransaction::ended);
  }

  /**
   * Like {@link #preparedWrites}, for a statement that also finds rows that are not yet applied.
   */
  public CompletableFuture<Void> preparedWritesFinal(Statement statement, Operation.Source source) {
    return awaitPrepared(mayBeMetBy(statement, source), ShardTransaction::rowsFinal);
  }

  /**
   * Returns the end of a lock's holder if that is prepared, and otherwise null. Its commit may be
   * visible elsewhere, so not even a statement that waits for no lock may report this one.
   */
  public @Nullable CompletableFuture<Void> preparedHolder(LockKey key) {
    ShardTransaction holder = locks.holder(key);
    Prepared record = holder == null ? null : term.state().prepared().get(holder.id());
    // Riders and large transactions may keep their locks for long, so those are reported.
    return holder != null && record != null && record.rider() == null && record.staged() == null
        ? term.onLoop(holder.ended())
        : null;
  }

  private static Predicate<ShardTransaction> mayBeMetBy(
      Statement statement, Operation.Source source) {
    return transaction ->
        transaction.database().equals(statement.database())
            && mayMeet(transaction, source, statement.arguments());
  }

  private static boolean mayMeet(
      ShardTransaction transaction, Operation.Source source, Arguments arguments) {
    StagedWrites staged = transaction.staging().writes();
    return staged != null
        ? staged.mayMeet(source, arguments)
        : OwnRows.meets(transaction.writes().of(source.table()), source, arguments);
  }

  /** Completes once the transactions that are now prepared in a database have ended. */
  public CompletableFuture<Void> preparedIn(DatabaseId database) {
    return awaitPrepared(
        transaction -> transaction.database().equals(database), ShardTransaction::ended);
  }

  /** Like {@link #preparedIn}, for those whose rows show with a swap. */
  public CompletableFuture<Void> ridersIn(DatabaseId database) {
    return awaitPrepared(
        transaction -> transaction.database().equals(database) && transaction.rides() != null,
        ShardTransaction::ended);
  }

  private CompletableFuture<Void> awaitPrepared(
      Predicate<ShardTransaction> which,
      Function<ShardTransaction, CompletableFuture<Void>> event) {
    if (prepared.isEmpty()) {
      return NOTHING;
    }
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            prepared.stream()
                .filter(which)
                .map(transaction -> ifMaybeVisible(transaction, event))
                .toArray(CompletableFuture<?>[]::new));
    return all.isDone() ? NOTHING : term.onLoop(all);
  }

  /**
   * Returns a prepared transaction's event, or nothing once no shard can have shown its commit. A
   * rider shows only with its swap, for which this shard must be armed, and the catalog that would
   * arm it may be down.
   */
  private CompletableFuture<Void> ifMaybeVisible(
      ShardTransaction transaction, Function<ShardTransaction, CompletableFuture<Void>> event) {
    CompletableFuture<Void> awaited = event.apply(transaction);
    Long switchId = transaction.rides();
    Prepared record = term.state().prepared().get(transaction.id());
    if (switchId == null || awaited.isDone() || (record != null && !record.awaitsSwap())) {
      return awaited;
    }
    if (term.state().switchOf(transaction.database(), switchId).phase()
        != SwitchRequests.Phase.ARMED) {
      return NOTHING;
    }
    return awaited
        .acceptEither(term.after(Term.TICK), _ -> {})
        .thenCompose(_ -> ifMaybeVisible(transaction, event));
  }

  /** Carries the transactions of a database over a swap that has just been applied. */
  public void swapped(DatabaseId database, SchemaChange change) {
    Schema schema = term.database(database).schema();
    var translation = new Translation(change);

    for (ShardTransaction transaction : all()) {
      if (transaction.database().equals(database)
          && (transaction.stage() == Stage.OPEN || transaction.stage() == Stage.COMMITTING)) {
        rideThrough(transaction, translation, schema);
      }
    }
    List<ShardTransaction> translated =
        prepared.stream()
            .filter(transaction ->
                transaction.database().equals(database)
                    && (transaction.tables().stream().anyMatch(translation::affects)
                        || transaction.rides() != null))
            .toList();
    // Locks in the old schema's terms could pass for locks in the new one's.
    translated.forEach(transaction ->
        locks.release(
            transaction,
            held ->
                held.key().kind() == LockKey.Kind.ROW
                    && !translation.keepsKeys(new TableId(held.key().object()))));
    for (ShardTransaction transaction : translated) {
      Prepared record = term.state().prepared().get(transaction.id());
      if (!transaction.moves().isEmpty()) {
        // Its list may be in keys of the old schema, and a rider has no stamp to order it by.
        transaction.moves().inherit();
      }
      if (record != null) {
        restore(transaction, record);
      }
    }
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

  private void rideThrough(ShardTransaction transaction, Translation translation, Schema schema) {
    SwitchPlan swap = term.state().switchesOf(transaction.database()).history().plan();
    boolean resets = swap != null && swap.resets();
    if (!resets && transaction.tables().stream().noneMatch(translation::affects)) {
      return;
    }
    ShardTransaction.Running statement = transaction.statement();
    if (statement != null && statement.schemaVersion() < schema.version()) {
      statement.stop(new Reply.Stale(schema));
    }
    if (resets && transaction.holdsLocks()) {
      doom(transaction, overtakenByReset());
    } else if (!transaction.holdsLocks()) {
      transaction.forgetTables();
    } else if (!transaction.tables().stream().allMatch(translation::keepsKeys)) {
      doom(transaction, overtaken("A table that it uses was dropped, or its primary key changed."));
    } else if (transaction.tables().stream()
        .anyMatch(table -> translation.alteration(table) != null)) {
      transaction.miss(translation);
    }
  }

  /** Takes up an open transaction that an earlier leader saved, at most one swap ago. */
  private void takeUp(TransactionId id, SavedTransaction saved) {
    ShardTransaction transaction = add(id, saved.database(), false);
    try {
      saves.restore(transaction, saved, locks);
      if (saved.scratch() != null) {
        StagedWrites staged = term.state().staged().get(id);
        if (staged == null || staged.scratch() != saved.scratch()) {
          throw lost();
        }
        stagedLocks.update(transaction, staged);
        stager.undoAfter(transaction, saved.step());
      }
      Schema schema = term.database(saved.database()).schema();
      SwitchPlan swap = term.state().switchesOf(saved.database()).history().plan();
      if (swap != null
          && swap.fromVersion() == saved.schemaVersion()
          && schema.version() == saved.schemaVersion() + 1) {
        rideThrough(transaction, new Translation(swap.change()), schema);
      } else if (schema.version() != saved.schemaVersion()) {
        end(transaction);
      }
    } catch (LockTable.Busy | SqlException e) {
      end(transaction);
    }
  }

  /** Goes on with a drain, and drops what no prepared or saved transaction has claimed. */
  private void takeUpStaged(TransactionId id, StagedWrites staged) {
    ShardTransaction owner = all.get(id);
    if (staged.committed()) {
      var transaction = new ShardTransaction(id, staged.database(), ++lastToken, false);
      transaction.markEnded();
      stagedLocks.update(transaction, staged);
      drain(transaction);
    } else if (owner == null || owner.staging().writes() == null) {
      term.propose(new ShardCommand.Stage(id, null, PackedEntries.NONE));
    }
  }

  /** A large transaction that has committed keeps its locks until its rows are in their tables. */
  private void drain(ShardTransaction transaction) {
    stager
        .drains()
        .start(
            transaction.id(),
            () -> {
              stagedLocks.update(transaction, null);
              free(transaction);
              term.later(onLargeCommitEnded);
            });
  }

  /** Gives a prepared transaction the writes and locks of its record. */
  private void restore(ShardTransaction transaction, Prepared record) {
    Database database = term.shard().role().database(record.database());
    transaction.writes().clear();
    if (database == null) {
      return;
    }
    for (LockKey key : record.locks()) {
      seize(transaction, key);
      if (key.kind() == LockKey.Kind.ROW) {
        transaction.use(new TableId(key.object()));
      }
    }
    for (RowChange change : record.changes()) {
      transaction.writes().restore(change);
      transaction.use(change.table());
      seize(transaction, LockKey.row(record.database(), change.table(), change.key()));
      TableRules rules = compiler.rules(record.database(), database.schema(), change.table());
      // A value that it gives up is locked too, or an insert would fail where it should wait.
      for (UniqueValue value :
          Sets.symmetricDifference(
              ImmutableSet.copyOf(rules.uniqueValues(change.before())),
              ImmutableSet.copyOf(rules.uniqueValues(change.after())))) {
        seize(transaction, LockKey.unique(record.database(), value.index(), value.value()));
      }
    }
  }

  /** A prepared transaction is never failed, so one that is still open gives way to it. */
  private void seize(ShardTransaction transaction, LockKey key) {
    while (!locks.tryAcquire(transaction, key, 0)) {
      ShardTransaction holder = Objects.requireNonNull(locks.holder(key));
      if (holder.stage().compareTo(Stage.LOGGED) >= 0) {
        return;
      }
      doom(
          holder,
          overtaken("Under the new schema it conflicts with a transaction that is committing."));
    }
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
    transaction.writes().clear();
    transaction.forgetTables();
    transaction.memory().close();
    saves.freed(transaction);
  }

  private ShardTransaction add(TransactionId id, DatabaseId database, boolean autocommit) {
    var transaction = new ShardTransaction(id, database, ++lastToken, autocommit);
    all.put(id, transaction);
    return transaction;
  }
}
