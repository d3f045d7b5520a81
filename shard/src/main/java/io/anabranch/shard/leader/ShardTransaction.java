package io.anabranch.shard.leader;

import io.anabranch.base.SqlException;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Done;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.sql.StatementRequests.Answer;
import io.anabranch.protocol.sql.StatementRequests.Committed;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.state.LockKey;
import io.anabranch.shard.state.SavedTransaction.HeldLock;
import io.anabranch.shard.state.Translation;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's part on this shard. It lives in the leader's memory, and outlives the term only
 * if it is saved.
 */
final class ShardTransaction {
  /** A transaction only moves down this list. */
  enum Stage {
    /** Runs statements, and may be rolled back. */
    OPEN,
    /** Is on its way into the log. Only the committer ends it. */
    COMMITTING,
    /** Has its commit or its prepare in the log, though perhaps not yet applied. */
    LOGGED,
    ENDED
  }

  final TransactionId id;
  final DatabaseId database;
  final Lineage lineage;
  final boolean autocommit;
  final MemoryAccount memory = new MemoryAccount();
  final WriteSet writes = new WriteSet(memory);
  final List<HeldLock> locks = new ArrayList<>();

  /** The tables on which it has run statements. */
  final Set<TableId> tables = new LinkedHashSet<>();

  /** The swaps that its writes have yet to be translated through. */
  final List<Translation> missedSwaps = new ArrayList<>(0);

  /** Completes when it ends. */
  final CompletableFuture<Void> ended = new CompletableFuture<>();

  Stage stage = Stage.OPEN;
  int step;
  int highestLockStep;
  int idleTicks;
  long lockWaitNanos;

  /** What the log holds of it, whether it has finished a step since, and how long ago. */
  Saves.@Nullable Copy copy;

  boolean changed;
  int unchangedTicks;

  /** Whether its present step was an earlier leader's, whose answer is gone. */
  boolean restored;

  /** Whether its writes came from a copy, which lacks the rows that they replace. */
  boolean needsReplay;

  /** Why it can no longer commit. It then holds nothing, and stays only to say so. */
  @Nullable SqlException doom;

  /** Whether another shard has prepared it, and has asked for the decision. */
  boolean awaitedElsewhere;

  /** Whether it has read a row whose commit is proposed and not yet applied. */
  boolean sawUnapplied;

  /** Whether another copy of its autocommit statement may still arrive. */
  boolean repeated;

  LockTable.@Nullable Wait waiting;
  @Nullable RunningStatement statement;
  @Nullable CompletableFuture<Void> translating;

  /** The answers to the present step, the commit and the prepare, for requests that repeat. */
  @Nullable CompletableFuture<Answer> answer;

  @Nullable CompletableFuture<Committed> committed;
  @Nullable CompletableFuture<Done> prepared;

  /** The latest request that waits for the answer, which is told to ask again if that is slow. */
  @Nullable CompletableFuture<Answer> caller;

  int callerTicks;

  ShardTransaction(TransactionId id, DatabaseId database, long token, boolean autocommit) {
    this.id = id;
    this.database = database;
    this.lineage = new Lineage(token);
    this.autocommit = autocommit;
  }

  void hold(int lockStep, LockKey key) {
    locks.add(new HeldLock(lockStep, key));
    highestLockStep = Math.max(highestLockStep, lockStep);
  }

  boolean isSavable() {
    return !autocommit
        && (stage == Stage.OPEN || stage == Stage.COMMITTING)
        && (doom != null || (translating == null && !locks.isEmpty()));
  }

  void requireAlive() {
    if (doom != null) {
      throw doom;
    }
  }
}
