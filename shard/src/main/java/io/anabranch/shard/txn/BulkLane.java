package io.anabranch.shard.txn;

import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.term.StagingLimits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets large transactions log their pieces and slices in turn. A small write then finds one of
 * those ahead of it, or two after a quiet spell, however many large transactions there are.
 */
final class BulkLane {
  /** While the shard is quiet, one is applied while the other is replicated. */
  static final int AT_ONCE = 2;

  /** With no other request for so long, nobody is likely to wait behind a larger slice. */
  private static final long QUIET_NANOS = Duration.ofSeconds(2).toNanos();

  /** That saves three Raft rounds in four, for which the loop would stand idle. */
  private static final int TIMES_LARGER_IF_QUIET = 4;

  private static final long SLOW_TURN_NANOS = Duration.ofMillis(25).toNanos();
  private static final long LONGEST_REST_NANOS = Duration.ofMillis(250).toNanos();

  private final ShardTerm term;
  private final Deque<Runnable> waiting = new ArrayDeque<>();
  private int running;
  private boolean resting;
  private long lastSmallRequestNanos;

  BulkLane(ShardTerm term) {
    this.term = term;
    lastSmallRequestNanos = term.nanos();
  }

  void noteSmallRequest() {
    lastSmallRequestNanos = term.nanos();
  }

  /** Returns the size of the next piece or slice, in the units of {@link StagingLimits}. */
  int sliceCost() {
    StagingLimits limits = term.shard().stagingLimits();
    return isShared()
        ? limits.sliceCost()
        : Math.min(limits.commitCost(), TIMES_LARGER_IF_QUIET * limits.sliceCost());
  }

  private boolean isShared() {
    return term.nanos() - lastSmallRequestNanos < QUIET_NANOS;
  }

  /** Starts the work in a task of its own, once its turn has come. */
  CompletableFuture<Void> run(Supplier<CompletableFuture<Void>> work) {
    var turn = new CompletableFuture<Void>();
    waiting.add(() -> turn.complete(null));
    advance();
    return turn.thenCompose(_ -> {
      long start = term.nanos();
      return turn.thenCompose(_ -> work.get()).whenComplete((_, _) -> ended(term.nanos() - start));
    });
  }

  /** A slow turn shows that small writes are slow too, and they then get as long to themselves. */
  private void ended(long nanos) {
    running--;
    if (nanos > SLOW_TURN_NANOS && isShared() && !resting) {
      resting = true;
      term.schedule(
          Duration.ofNanos(Math.min(nanos, LONGEST_REST_NANOS)),
          () -> {
            resting = false;
            advance();
          });
    }
    advance();
  }

  private void advance() {
    while (!resting && running < (isShared() ? 1 : AT_ONCE) && !waiting.isEmpty()) {
      running++;
      term.later(waiting.remove());
    }
  }
}
