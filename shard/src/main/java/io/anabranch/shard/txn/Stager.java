package io.anabranch.shard.txn;

import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.query.Compiler;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.staging.NewRows;
import io.anabranch.shard.staging.Piece;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.DiskRoom;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.store.PackedEntries;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps every transaction small in memory, and so every log entry too: whatever passes the limit is
 * moved through the log into a scratch of the store. It stays in memory until its piece is applied.
 */
public final class Stager {
  /** Each lock that anybody takes is looked for in each of these. */
  private static final int MAX_STAGED_TRANSACTIONS = 256;

  private static final int MAX_ROLLBACKS = 10_000;
  private static final CompletableFuture<Void> NOTHING = CompletableFuture.completedFuture(null);

  private final ShardTerm term;
  private final LockTable locks;
  private final StagedLocks stagedLocks;
  private final Compiler compiler;
  private final BulkLane lane;
  private final Drains drains;
  private final StagingRests rests;

  /** Starts at random, since earlier leaders' scratches live on, and terms fill a long. */
  private long lastScratch;

  Stager(ShardTerm term, LockTable locks, StagedLocks stagedLocks, Compiler compiler) {
    this.term = term;
    this.locks = locks;
    this.stagedLocks = stagedLocks;
    this.compiler = compiler;
    this.lane = new BulkLane(term);
    this.drains = new Drains(term, lane);
    this.rests = new StagingRests(term);
    this.lastScratch = term.shard().scheduler().random().nextLong(Long.MAX_VALUE / 2);
  }

  /** Says that somebody wants a quick answer, so that pieces and slices stay small for a while. */
  public void noteSmallRequest() {
    lane.noteSmallRequest();
  }

  public Drains drains() {
    return drains;
  }

  /** Between two rows, starts a move if one is due. It fails if the transaction passes a limit. */
  public @Nullable CompletableFuture<Void> moveIfDue(ShardTransaction transaction) {
    StagingLimits limits = term.shard().stagingLimits();
    long cost = Math.max(transaction.writes().cost(), transaction.locks().cost());
    boolean small = transaction.staging().writes() == null;
    int most = transaction.staging().isPutOff() ? StagingLimits.SEEDS_COST : limits.commitCost();
    return cost < (small ? most : lane.sliceCost())
        ? null
        : move(transaction, nextPiece(transaction));
  }

  /** Makes a database's large transactions give way to a swap or a cut, for about a second. */
  public void makeWay(DatabaseId database) {
    rests.begin(database);
  }

  /** Completes once a transaction may stage more. */
  private CompletableFuture<Void> nextPiece(ShardTransaction transaction) {
    return Objects.requireNonNullElse(drains.pause(), NOTHING)
        .thenCompose(_ -> rests.await(transaction.database()));
  }

  /** Before a commit, moves what a large transaction still has in memory, if anything. */
  public @Nullable CompletableFuture<Void> moveRest(ShardTransaction transaction) {
    return transaction.staging().writes() == null || isAllStaged(transaction)
        ? null
        : move(transaction, NOTHING);
  }

  int sliceCost() {
    return lane.sliceCost();
  }

  /**
   * Logs the piece whose locks a load has claimed, unless that is stopped first. It completes once
   * the piece is proposed, and the transaction is then {@linkplain Staging#moving moving}.
   */
  CompletableFuture<Void> propose(
      ShardTransaction transaction, NewRows piece, BooleanSupplier stopped) {
    var proposed = new CompletableFuture<Void>();
    nextPiece(transaction)
        .thenCompose(_ -> lane.run(() -> proposeNow(transaction, piece, stopped, proposed)))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            proposed.completeExceptionally(failure);
          }
        });
    return term.onLoop(proposed);
  }

  private CompletableFuture<Void> proposeNow(
      ShardTransaction transaction,
      NewRows piece,
      BooleanSupplier stopped,
      CompletableFuture<Void> proposed) {
    if (stopped.getAsBoolean()) {
      return NOTHING;
    }
    Staging staging = transaction.staging();
    StagedWrites earlier = Objects.requireNonNull(staging.writes());
    StagedWrites staged = piece.addedTo(earlier);
    CompletableFuture<Void> room = admit(earlier, staged);
    if (room != null) {
      return room.thenCompose(_ -> proposeNow(transaction, piece, stopped, proposed));
    }
    CompletableFuture<Long> applied = log(transaction, staged, piece.entries());
    var over = new CompletableFuture<Void>();
    staging.proposed(piece);
    staging.moveBegun(over);
    proposed.complete(null);
    return applied
        .thenRun(() -> {
          staging.applied(piece);
          Failpoints.reach("commit.staged");
        })
        .whenComplete((_, _) -> endMove(staging, over));
  }

  /** Undoes the steps after one. Any copy of the transaction must have been saved again first. */
  void undoAfter(ShardTransaction transaction, int step) {
    transaction.staging().dropClaims();
    StagedWrites staged = transaction.staging().writes();
    if (staged != null && step < staged.highestStep()) {
      log(
          transaction,
          step < staged.lowestStep() ? null : staged.undoneAfter(step),
          PackedEntries.NONE);
    }
  }

  /** Makes the staged writes count only as locks, since they are about to be made again. */
  void setAside(ShardTransaction transaction, StagedWrites staged) {
    log(transaction, staged.withWritesSetAside(), PackedEntries.NONE);
  }

  void discard(ShardTransaction transaction) {
    if (transaction.staging().writes() != null) {
      log(transaction, null, PackedEntries.NONE);
    }
  }

  private CompletableFuture<Void> move(
      ShardTransaction transaction, CompletableFuture<Void> start) {
    var over = new CompletableFuture<Void>();
    transaction.staging().moveBegun(over);
    return term.onLoop(start.thenCompose(_ -> lane.run(() -> moveNow(transaction))))
        .whenComplete((_, _) -> endMove(transaction.staging(), over));
  }

  private void endMove(Staging staging, CompletableFuture<Void> over) {
    staging.moveEnded();
    term.later(() -> over.complete(null));
  }

  private CompletableFuture<Void> moveNow(ShardTransaction transaction) {
    // While it waited, it may have been undone, or a swap may have left its rows in an old layout.
    if (isAllStaged(transaction) || !transaction.missedSwaps().isEmpty()) {
      return NOTHING;
    }
    StagedWrites earlier =
        Objects.requireNonNullElseGet(transaction.staging().writes(), () -> begin(transaction));
    Piece piece = pieceOf(transaction, earlier);
    StagedWrites staged = piece.result();
    CompletableFuture<Void> room = admit(earlier, staged);
    if (room != null) {
      return room.thenCompose(_ -> moveNow(transaction));
    }
    transaction.staging().adding(transaction.locks(), transaction.writes());
    return log(transaction, staged, piece.entries())
        .thenRun(() -> {
          transaction.staging().pieceApplied();
          transaction.writes().clearMoved();
          locks.releaseLatest(transaction, 0);
          Failpoints.reach("commit.staged");
        });
  }

  private StagedWrites begin(ShardTransaction transaction) {
    if (stagedLocks.count() >= MAX_STAGED_TRANSACTIONS) {
      throw new SqlException(
          SqlState.INSUFFICIENT_RESOURCES,
          "shard %d has its limit of %d large transactions"
              .formatted(term.shard().shard(), MAX_STAGED_TRANSACTIONS));
    }
    return StagedWrites.empty(transaction.database(), ++lastScratch);
  }

  private Piece pieceOf(ShardTransaction transaction, StagedWrites earlier) {
    Schema schema = term.database(transaction.database()).schema();
    var piece = new Piece(earlier, transaction.staging().rows(earlier, term.shard().store()));
    transaction
        .locksToLog()
        .forEach(
            held -> piece.lock(held.step(), StagedLocks.sectionOf(held.key()), held.key().value()));
    TableRules rules = null;
    for (WriteSet.Write write : transaction.writes().inOrderMade()) {
      TableId table = write.change().table();
      if (rules == null || !rules.table().id().equals(table)) {
        rules = compiler.rules(transaction.database(), schema, table);
      }
      piece.write(write.step(), write.change(), rules);
    }
    return piece;
  }

  /** Fails if a piece passes a limit. Returns what to wait for if only this replica lacks room. */
  private @Nullable CompletableFuture<Void> admit(StagedWrites earlier, StagedWrites staged) {
    requireWithinLimits(staged);
    return DiskRoom.obstacle(
        term, staged.size().bytes() - earlier.size().bytes(), staged.size().onlyDeletes());
  }

  private void requireWithinLimits(StagedWrites staged) {
    long mostBytes = term.shard().role().mostTransactionBytes();
    if (staged.size().writtenBytes() > mostBytes) {
      throw tooLarge("a transaction may write at most " + (mostBytes >> 30) + " GB on one shard");
    }
    if (staged.undoCount() > MAX_ROLLBACKS) {
      throw tooLarge(
          "a large transaction may undo staged writes at most "
              + MAX_ROLLBACKS
              + " times on one shard");
    }
  }

  private static SqlException tooLarge(String message) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        message,
        null,
        "Split the work into several transactions.");
  }

  private CompletableFuture<Long> log(
      ShardTransaction transaction, @Nullable StagedWrites staged, PackedEntries entries) {
    stagedLocks.update(transaction, staged);
    return term.propose(new ShardCommand.Stage(transaction.id(), staged, entries));
  }

  private static boolean isAllStaged(ShardTransaction transaction) {
    return transaction.locks().isEmpty() && transaction.writes().inOrderMade().isEmpty();
  }
}
