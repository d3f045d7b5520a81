package io.anabranch.shard.commit;

import io.anabranch.base.Failpoints;
import io.anabranch.protocol.CutRequests;
import io.anabranch.protocol.CutRequests.Marked;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** This shard's part in cuts: the hold on its votes in commits across shards, and the markers. */
public final class Cuts {
  /** Timers run late, and the promise is 100 ms. */
  private static final Duration WAIT_LIMIT = Duration.ofMillis(90);

  /** A hold that nobody waits for harms nobody, so it outlasts the catalog's slowest cut. */
  private static final Duration IDLE_LIMIT = Duration.ofSeconds(3);

  private record OpenCut(long cutId, CompletableFuture<Void> released) {}

  private final ShardTerm term;
  private @Nullable OpenCut hold;
  private long newestHeld;
  private long newestWaitedFor;
  private long newestSettled;
  private long newestMarked;

  public Cuts(ShardTerm term) {
    this.term = term;
    this.newestMarked = term.state().marker().cutId();
  }

  public StatementRequests.Seen seen() {
    return new StatementRequests.Seen(
        newestMarked, term.shard().store().appliedIndex(), term.stamps().current());
  }

  /** Returns the end of the hold that stands, or null if none does. */
  public @Nullable CompletableFuture<Void> hold() {
    return hold == null ? null : hold.released();
  }

  /** Returns what a vote or a swap must wait for, or null. The first to wait limits the hold. */
  public @Nullable CompletableFuture<Void> obstacle() {
    long cutId = heldId();
    if (cutId > newestWaitedFor) {
      newestWaitedFor = cutId;
      term.schedule(WAIT_LIMIT, () -> giveUp(cutId));
    }
    return hold();
  }

  /**
   * Voids the cut with a marker. News of that travels with whoever waited here, and ends the holds
   * that it meets on other shards, so that the waits do not add up.
   */
  private void giveUp(long cutId) {
    if (stands(cutId)) {
      release();
      observe(cutId);
    }
  }

  /** Returns the id of the hold that stands, or 0. */
  long heldId() {
    return hold == null ? 0 : hold.cutId();
  }

  public boolean stands(long cutId) {
    return hold != null && hold.cutId() == cutId;
  }

  /**
   * Notes that a hold has nothing left to wait for, and returns whether it stands. No marker counts
   * before that, since a late copy of the request may start a hold that another leader answered.
   */
  public boolean settleHold(long cutId) {
    if (!stands(cutId)) {
      return false;
    }
    newestSettled = cutId;
    return true;
  }

  /** Starts a hold, once for each id. It replaces an earlier one, whose waiters go first. */
  public CompletableFuture<Void> startHold(long cutId, BooleanSupplier allowed) {
    if (cutId <= Math.max(newestHeld, newestMarked)) {
      return CompletableFuture.completedFuture(null);
    }
    newestHeld = cutId;
    release();
    var started = new CompletableFuture<Void>();
    term.later(() -> {
      if (newestHeld == cutId && cutId > newestMarked && allowed.getAsBoolean()) {
        hold = new OpenCut(cutId, new CompletableFuture<>());
        term.schedule(
            IDLE_LIMIT,
            () -> {
              if (stands(cutId)) {
                release();
              }
            });
        Failpoints.reach("cut.held");
      }
      started.complete(null);
    });
    return started;
  }

  /** Makes whatever is logged next come after all that a gateway has seen. */
  public void observe(StatementRequests.Seen seen) {
    observe(seen.cutId());
    term.stamps().raiseTo(seen.stamp());
  }

  /** Logs a cut's marker if it is newer than any here, so that it precedes whatever comes next. */
  public void observe(long cutId) {
    if (cutId > newestMarked) {
      newestMarked = cutId;
      boolean valid = stands(cutId) && newestSettled == cutId;
      term.propose(new ShardCommand.Mark(cutId, valid, term.epochMillis()))
          .thenRun(() -> Failpoints.reach("cut.marked"));
      if (hold != null && hold.cutId() <= cutId) {
        release();
      }
    }
  }

  public CompletableFuture<Marked> mark(CutRequests.Mark request) {
    observe(request.cutId());
    return term.settled()
        .thenApply(_ -> {
          ShardState.Marker marker = term.state().marker();
          return marker.cutId() == request.cutId()
              ? new Marked(marker.valid(), marker.position())
              : new Marked(false, 0);
        });
  }

  private void release() {
    OpenCut released = hold;
    if (released != null) {
      hold = null;
      term.later(() -> released.released().complete(null));
    }
  }
}
