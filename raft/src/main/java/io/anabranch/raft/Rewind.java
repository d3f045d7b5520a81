package io.anabranch.raft;

import io.anabranch.base.Futures;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a state machine back to its durable state, for the log to replay the rest. It is a restart
 * of the machine alone, so the replica keeps its vote, and all of a group may do it at once.
 */
final class Rewind {
  private static final Logger LOG = LoggerFactory.getLogger(Rewind.class);

  /** Between two rewinds, in case the disk keeps failing. */
  private static final int REST_TICKS = 3 * Ticks.SECOND;

  private final Replica replica;
  private final StateMachine<?> machine;
  private final Path folder;
  private CompletableFuture<?> work = CompletableFuture.completedFuture(null);
  private boolean wanted;
  private boolean running;
  private int restTicks;

  Rewind(Replica replica, StateMachine<?> machine) {
    this.replica = replica;
    this.machine = machine;
    folder = SnapshotLender.outgoing(replica.config).resolve("salvaged");
  }

  void request(String reason) {
    if (!wanted && !running && !replica.applier.needsSnapshot()) {
      LOG.warn(
          "Group {} takes this replica back to its last flush: {}", replica.config.group(), reason);
      wanted = true;
    }
  }

  /** The state is given up or replaced, so no part of it may come back. */
  void cancel() {
    wanted = false;
  }

  boolean running() {
    return running;
  }

  /** Must not be called while a snapshot is being fetched. */
  void tick() {
    if (running || (restTicks = Math.max(0, restTicks - 1)) > 0 || !wanted) {
      return;
    }
    running = true;
    work =
        replica
            .scheduler
            .offload(() -> {
              SnapshotFetcher.delete(folder);
              return machine.salvage(replica.snapshots.prepare(folder));
            })
            .thenComposeAsync(this::install, replica.strand)
            .handleAsync(
                (_, failure) -> {
                  running = false;
                  restTicks = REST_TICKS;
                  if (failure != null
                      && Futures.cause(failure) instanceof DamagedStateException fault) {
                    replica.inspection.found(String.valueOf(fault.getMessage()));
                  } else if (failure != null) {
                    LOG.warn(
                        "Group {} could not go back, and will try again: {}",
                        replica.config.group(),
                        Futures.cause(failure).toString());
                  }
                  return true;
                },
                replica.strand);
  }

  private CompletableFuture<?> install(long index) {
    if (!wanted || index < replica.log.oldestIndex()) {
      if (wanted) {
        replica.inspection.found("its store has stopped, and its log cannot replay the rest");
      }
      return replica.scheduler.offload(() -> SnapshotFetcher.delete(folder));
    }
    replica.applier.discard();
    replica.resign();
    return replica
        .quiet()
        .thenComposeAsync(
            _ -> replica.applier.install(folder, index, this::installed), replica.strand);
  }

  private void installed() {
    if (wanted) {
      wanted = false;
      replica.commit(replica.commitIndex());
    } else {
      replica.applier.discard();
    }
  }

  /** Completes when the state machine is left alone. */
  CompletableFuture<?> close() {
    cancel();
    return work;
  }
}
