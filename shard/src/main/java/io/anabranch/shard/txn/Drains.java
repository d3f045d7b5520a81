package io.anabranch.shard.txn;

import io.anabranch.base.Failpoints;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.staging.StagedWrites;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.term.StagingLimits;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves the rows of large transactions that have committed into their tables, a slice at a time.
 *
 * <p>While any is draining, the shard cannot arm, cuts are void and branches stand still. So a
 * spell of drains must end: once its first is over, no more is staged until the others are too.
 */
public final class Drains {
  private final ShardTerm term;
  private final BulkLane lane;
  private final Map<TransactionId, CompletableFuture<Void>> draining = new LinkedHashMap<>();
  private @Nullable TransactionId firstOfSpell;
  private @Nullable CompletableFuture<Void> pause;

  Drains(ShardTerm term, BulkLane lane) {
    this.term = term;
    this.lane = lane;
  }

  /**
   * Drains a committed transaction, and then runs what frees its locks.
   *
   * @param computing what its rows cost besides their writes
   */
  void start(TransactionId id, RowCosts computing, Runnable drained) {
    if (draining.isEmpty()) {
      firstOfSpell = id;
    }
    var done = new CompletableFuture<Void>();
    draining.put(id, done);
    Runnable finish =
        () -> {
          if (!done.isDone()) {
            drained.run();
            ended(id);
            done.complete(null);
          }
        };
    // A slice is whatever comes next, so one can be logged while another is applied.
    for (int turn = 0; turn < BulkLane.AT_ONCE; turn++) {
      drain(id, computing, finish);
    }
  }

  public boolean includes(TransactionId id) {
    return draining.containsKey(id);
  }

  /** Waits for the end of a transaction's drain, and returns whether that came in time. */
  public CompletableFuture<Boolean> awaitAtMost(TransactionId id, Duration limit) {
    CompletableFuture<Void> drained = draining.get(id);
    return drained == null
        ? CompletableFuture.completedFuture(true)
        : drained.applyToEither(term.after(limit), _ -> drained.isDone());
  }

  /** Returns what a statement must wait for before it stages more, or null. */
  @Nullable CompletableFuture<Void> pause() {
    return pause;
  }

  private void drain(TransactionId id, RowCosts computing, Runnable drained) {
    StagedWrites staged = term.state().staged().get(id);
    if (staged == null) {
      drained.run();
      return;
    }
    lane.run(() ->
            term.propose(slice(id, staged, computing))
                .thenRun(() -> Failpoints.reach("commit.draining")))
        .thenRun(() -> term.later(() -> drain(id, computing, drained)));
  }

  private ShardCommand slice(TransactionId id, StagedWrites staged, RowCosts computing) {
    Database database = term.shard().role().database(staged.database());
    int trees =
        database == null ? 1 : staged.tables().stream().mapToInt(database::rowCost).max().orElse(1);
    int cost = lane.sliceCost();
    return new ShardCommand.Drain(
        id,
        computing.rowsInSlice(cost, trees),
        (long) cost * StagingLimits.BYTES_PER_UNIT,
        term.epochMillis());
  }

  private void ended(TransactionId id) {
    draining.remove(id);
    if (pause == null && !draining.isEmpty() && id.equals(firstOfSpell)) {
      pause = new CompletableFuture<>();
    }
    if (draining.isEmpty() && pause != null) {
      term.later(this::endPause);
    }
  }

  private void endPause() {
    CompletableFuture<Void> ending = pause;
    pause = null;
    if (ending != null) {
      ending.complete(null);
    }
  }
}
