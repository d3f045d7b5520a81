package io.anabranch.raft;

import io.anabranch.raft.log.RaftLog;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the log on disk bounded, by trimming it to what the state machine has made durable. */
final class Compaction {
  private static final Logger LOG = LoggerFactory.getLogger(Compaction.class);

  /**
   * A live follower or a snapshot in transit may pin this many times the usual log, or as much as
   * is kept for a peer that is away.
   */
  private static final int PIN_FACTOR = 64;

  private final Replica replica;
  private final StateMachine<?> machine;
  private CompletableFuture<?> flushing = CompletableFuture.completedFuture(null);

  private CompletableFuture<?> measuring = CompletableFuture.completedFuture(null);

  /** Nothing is trimmed for want of it, until it has been measured. */
  private volatile long bytesForAbsentPeer = Long.MAX_VALUE;

  Compaction(Replica replica, StateMachine<?> machine) {
    this.replica = replica;
    this.machine = machine;
  }

  /** Trims what it can, sparing the entries after {@code pinned}. */
  void run(long pinned) {
    RaftLog log = replica.log;
    long retain = replica.config.tuning().retainBytes();
    long applied = Math.min(replica.applier.appliedIndex(), replica.commitIndex());
    long durable = Math.min(machine.durableIndex(), applied);
    if (log.diskBytes() > (replica.peerAway() ? retain : PIN_FACTOR * retain)
        && measuring.isDone()) {
      measuring =
          replica
              .scheduler
              .offload(machine::logBytesForAbsentPeer)
              .exceptionally(_ -> 0L)
              .thenAccept(bytes -> bytesForAbsentPeer = bytes);
    }
    log.trimThrough(
        Math.max(
            log.trimPoint(
                Math.min(durable, pinned),
                replica.peerAway() ? Math.max(retain, bytesForAbsentPeer) : retain),
            log.trimPoint(durable, Math.max(PIN_FACTOR * retain, bytesForAbsentPeer))));
    // Only if what the state machine has not made durable alone fills twice the allowance.
    if (flushing.isDone()
        && log.trimPoint(applied, 2 * retain) > Math.max(durable, log.terms().baseIndex())) {
      flushing =
          replica
              .scheduler
              .offload(() -> {
                machine.flush();
                return true;
              })
              .exceptionally(failure -> {
                LOG.warn(
                    "Group {} could not flush its state, so its log grows",
                    replica.config.group(),
                    failure);
                return false;
              });
    }
  }

  CompletableFuture<?> quiet() {
    return CompletableFuture.allOf(flushing, measuring);
  }
}
