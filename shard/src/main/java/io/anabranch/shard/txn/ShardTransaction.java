package io.anabranch.shard.txn;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.Reply;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.keys.Duties;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.SavedTransaction;
import io.anabranch.shard.state.Translation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's part on this shard. It lives in the leader's memory, and outlives the term only
 * if it is saved. {@link Transactions} begins and ends it.
 */
public final class ShardTransaction {
  /** A transaction only moves down this list. */
  public enum Stage {
    /** Runs statements, and may be rolled back. */
    OPEN,
    /** Is on its way into the log. Only the committer ends it. */
    COMMITTING,
    /** Has its commit or its prepare in the log, though perhaps not yet applied. */
    LOGGED,
    ENDED
  }

  /** The statement that a transaction is running. */
  public interface Running {
    long schemaVersion();

    List<TransactionId> siblings();

    /** Undoes the statement, and gives this reply. */
    void stop(Reply reason);

    /** Frees what it holds outside the leader's memory, because the term has ended. */
    void abandon();
  }

  private final TransactionId id;
  private final DatabaseId database;
  private final boolean autocommit;
  private final Lineage lineage;
  private final MemoryAccount memory = new MemoryAccount();
  private final WriteSet writes = new WriteSet(memory);
  private final HeldLocks locks = new HeldLocks(memory);
  private final Moves moves = new Moves();
  private final Duties duties = new Duties(memory::addRegardless);
  private final Staging staging = new Staging(memory);
  private final Answers answers = new Answers();
  private final SaveState saveState = new SaveState();
  private @Nullable Long snapshot;
  private long lastSchemaVersion = -1;
  private final Set<TableId> tables = new LinkedHashSet<>();
  private final List<Translation> missedSwaps = new ArrayList<>(0);
  private final CompletableFuture<Void> rowsFinal = new CompletableFuture<>();
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  private Stage stage = Stage.OPEN;
  private int step;
  private int idleTicks;
  private long lockWaitNanos;

  /** Whether its present step was an earlier leader's, whose answer is gone. */
  private boolean restored;

  /** Whether its writes came from a copy, which lacks the rows that they replace. */
  private boolean needsReplay;

  private @Nullable Long rides;
  private boolean awaitedElsewhere;
  private boolean carriedOver;
  private boolean sawUnapplied;
  private boolean ahead;
  private @Nullable SqlException doom;
  private @Nullable Running statement;
  private @Nullable CompletableFuture<Void> translating;

  ShardTransaction(TransactionId id, DatabaseId database, long token, boolean autocommit) {
    this.id = id;
    this.database = database;
    this.lineage = new Lineage(token);
    this.autocommit = autocommit;
    this.step = autocommit ? 1 : 0;
  }

  public TransactionId id() {
    return id;
  }

  public DatabaseId database() {
    return database;
  }

  public boolean autocommit() {
    return autocommit;
  }

  /** Returns what names its state in this leader's memory. */
  public long token() {
    return lineage.token;
  }

  public MemoryAccount memory() {
    return memory;
  }

  public WriteSet writes() {
    return writes;
  }

  public HeldLocks locks() {
    return locks;
  }

  public Moves moves() {
    return moves;
  }

  public Duties duties() {
    return duties;
  }

  public Staging staging() {
    return staging;
  }

  /** Returns whether it holds any lock, in memory or staged. */
  public boolean holdsLocks() {
    return !locks.isEmpty() || staging.writes() != null;
  }

  /** Returns its locks in memory, less those of a row's keys that the row's delete stands for. */
  public Stream<SavedTransaction.HeldLock> locksToLog() {
    return locks.stream()
        .filter(held -> held.key().kind() != LockKey.Kind.ROW_KEYS || !deletedAt(held));
  }

  private boolean deletedAt(SavedTransaction.HeldLock held) {
    WriteSet.Write write = writes.find(new TableId(held.key().object()), held.key().value());
    return write != null && write.step() == held.step() && write.change().after() == null;
  }

  public boolean hasWrites() {
    StagedWrites staged = staging.writes();
    return !writes.isEmpty() || (staged != null && staged.hasWrites());
  }

  public Answers answers() {
    return answers;
  }

  public SaveState saveState() {
    return saveState;
  }

  Lineage lineage() {
    return lineage;
  }

  public Stage stage() {
    return stage;
  }

  /** From here on a rollback is ignored. */
  public void startCommitting() {
    moveTo(Stage.COMMITTING);
  }

  /** Says that the entry which ends or prepares it is proposed in this task. */
  public void logged() {
    moveTo(Stage.LOGGED);
  }

  void markEnded() {
    moveTo(Stage.ENDED);
  }

  private void moveTo(Stage next) {
    if (next.compareTo(stage) > 0) {
      stage = next;
    }
  }

  /**
   * Completes once the next writers of its rows can find them as they will stay, or it has ended.
   */
  public CompletableFuture<Void> rowsFinal() {
    return rowsFinal;
  }

  /** Completes once it has ended and its locks are free. */
  public CompletableFuture<Void> ended() {
    return ended;
  }

  public int step() {
    return step;
  }

  /** Returns whether a request with this number starts a step, rather than repeat one. */
  boolean isNewStep(int number) {
    return number > step || restored;
  }

  boolean inheritedWritesOf(int number) {
    StagedWrites staged = staging.writes();
    return restored
        && number == step
        && (writes.wroteIn(step) || (staged != null && staged.highestStep() == step));
  }

  void startStep(int number, boolean keepsEarlierSteps) {
    step = number;
    restored = false;
    answers.forgetStatement();
    if (!keepsEarlierSteps) {
      // Whatever doomed it has been undone.
      doom = null;
    }
  }

  /** Takes the state of an earlier leader's copy, apart from its writes and locks. */
  void restoreFrom(SavedTransaction saved) {
    step = saved.step();
    restored = true;
    needsReplay = true;
    moves.inherit();
    doom = saved.doom() == null ? null : saved.doom().error();
    lineage.inherit(saved.stepsByToken());
    tables.addAll(saved.tables());
    saved.missedSwaps().forEach(change -> missedSwaps.add(new Translation(change)));
  }

  @Nullable Running statement() {
    return statement;
  }

  /** Returns the other transactions of its connection, while it runs a statement. */
  List<TransactionId> siblings() {
    return statement == null ? List.of() : statement.siblings();
  }

  public boolean isRunningStatement() {
    return statement != null;
  }

  public void statementStarted(Running running) {
    statement = running;
  }

  public void statementFinished() {
    statement = null;
  }

  public void readsAt(@Nullable Long stamp) {
    snapshot = stamp;
  }

  /** Returns the stamp of its snapshot, if it runs at REPEATABLE READ. */
  public @Nullable Long snapshot() {
    return snapshot;
  }

  public void runsOn(long schemaVersion) {
    lastSchemaVersion = schemaVersion;
  }

  /** Returns whether its last statement here was planned on this version of the schema. */
  boolean ranOn(long schemaVersion) {
    return lastSchemaVersion == schemaVersion;
  }

  /** Notes that a statement has run on a table. */
  public void use(TableId table) {
    tables.add(table);
  }

  public Set<TableId> tables() {
    return Collections.unmodifiableSet(tables);
  }

  void forgetTables() {
    tables.clear();
    missedSwaps.clear();
  }

  /** Returns the swaps that its writes have yet to be translated through. */
  List<Translation> missedSwaps() {
    return List.copyOf(missedSwaps);
  }

  void miss(Translation swap) {
    missedSwaps.add(swap);
  }

  boolean needsTranslating() {
    return translating == null && (needsReplay || !missedSwaps.isEmpty());
  }

  /** Returns the end of the translation that is under way, if one is. */
  public @Nullable CompletableFuture<Void> translating() {
    return translating;
  }

  void startTranslating(CompletableFuture<Void> done) {
    missedSwaps.clear();
    needsReplay = false;
    writes.startTranslating();
    translating = done;
  }

  void finishTranslating() {
    translating = null;
  }

  /** Returns why it can no longer commit. It then holds nothing, and stays only to say so. */
  public @Nullable SqlException doom() {
    return doom;
  }

  void doomWith(SqlException reason) {
    doom = reason;
  }

  public void requireAlive() {
    if (doom != null) {
      throw doom;
    }
  }

  /** Returns for how many ticks its gateway has been silent about it. */
  public int idleTicks() {
    return idleTicks;
  }

  public int countIdleTick() {
    return ++idleTicks;
  }

  public void heardFromGateway() {
    idleTicks = 0;
  }

  public long lockWaitNanos() {
    return lockWaitNanos;
  }

  public void waitedForLock(long nanos) {
    lockWaitNanos += nanos;
  }

  /** Returns the switch that decides it, if it is prepared and holds DDL. */
  @Nullable Long rides() {
    return rides;
  }

  void prepared(Prepared.@Nullable Rider rider) {
    rides = rider == null ? null : rider.switchId();
  }

  /**
   * Returns whether it may have prepared before a swap, and so lack the locks of a new foreign key.
   */
  public boolean isCarriedOver() {
    return carriedOver;
  }

  void carriedOver() {
    carriedOver = true;
  }

  /** Returns whether another shard has asked for its vote, or a read has waited for its swap. */
  public boolean isAwaitedElsewhere() {
    return awaitedElsewhere;
  }

  public void awaitedElsewhere() {
    awaitedElsewhere = true;
  }

  /** Notes that it has read a row whose commit is proposed and not yet applied. */
  void sawUnapplied() {
    sawUnapplied = true;
  }

  /** Returns whether it has read such a row since the last call. */
  public boolean takeSawUnapplied() {
    boolean saw = sawUnapplied;
    sawUnapplied = false;
    return saw;
  }

  /**
   * Returns whether it may have updated a row whose previous writer's commit is not applied yet.
   */
  public boolean isAhead() {
    return ahead;
  }

  void wentAhead() {
    ahead = true;
  }

  public void caughtUp() {
    ahead = false;
  }

  boolean isSavable() {
    return !autocommit
        && (stage == Stage.OPEN || stage == Stage.COMMITTING)
        && (doom != null || (translating == null && holdsLocks() && !duties.holdActions()));
  }
}
