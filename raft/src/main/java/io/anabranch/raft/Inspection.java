package io.anabranch.raft;

import com.google.common.hash.Hashing;
import io.anabranch.base.Futures;
import io.anabranch.base.budget.Priority;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether this replica's files are damaged, when a copy of them was, and every few days.
 * The copier's word is not enough, since its own disk may be at fault. A replica that is damaged
 * goes on working until a peer offers it another state, so a group never loses its last one to an
 * inspection.
 */
final class Inspection {
  private static final Logger LOG = LoggerFactory.getLogger(Inspection.class);

  private static final int FIRST_REST_TICKS = 10 * Ticks.SECOND;
  private static final int LONGEST_REST_TICKS = 3600 * Ticks.SECOND;

  private final Replica replica;
  private final StateMachine<?> machine;
  private CompletableFuture<?> checkpointing = CompletableFuture.completedFuture(null);
  private volatile Priority priority = Priority.AWAITED;
  private boolean wanted;
  private boolean running;
  private int installs;
  private int restTicks = FIRST_REST_TICKS;
  private int ticksUntilNext = FIRST_REST_TICKS;
  private @Nullable String damage;
  private long ticksUntilRoutine;
  private @Nullable CompletableFuture<Void> doubt;

  Inspection(Replica replica, StateMachine<?> machine) {
    this.replica = replica;
    this.machine = machine;
    // Replicas that start together take turns, and a node that restarts often still has some.
    int phase =
        Hashing.murmur3_32_fixed()
            .hashUnencodedChars(replica.config.self().name() + replica.config.group())
            .asInt();
    ticksUntilRoutine = routineTicks() / 10 + Math.floorMod(phase, routineTicks());
  }

  private long routineTicks() {
    return replica.config.tuning().betweenInspections().dividedBy(Ticks.LENGTH);
  }

  void start() {
    if (damage == null) {
      inspect(Priority.AWAITED);
    }
  }

  /** For a check that nothing has failed yet, and that can wait out any other trouble. */
  void startWhenFit() {
    wanted = true;
  }

  /** A read error may pass, so damage that no peer repairs is looked at again, ever less often. */
  void tick(boolean fit) {
    if (wanted && fit) {
      wanted = false;
      start();
    }
    if (--ticksUntilRoutine <= 0 && fit && damage == null) {
      ticksUntilRoutine = routineTicks();
      inspect(Priority.BEHIND);
    }
    // No inspection can tell a wrong state, so a doubt stands for as long as a peer may lend one.
    if (damage == null || (doubt != null && !replica.leads())) {
      ticksUntilNext = restTicks;
    } else if (!running && --ticksUntilNext <= 0) {
      restTicks = Math.min(2 * restTicks, LONGEST_REST_TICKS);
      ticksUntilNext = restTicks;
      inspect(Priority.AWAITED);
    }
  }

  private void inspect(Priority least) {
    priority = running && least == Priority.BEHIND ? priority : least;
    if (running || replica.applier.needsSnapshot()) {
      return;
    }
    running = true;
    int inspected = installs;
    Path folder =
        SnapshotLender.outgoing(replica.config)
            .resolve(Long.toHexString(replica.scheduler.random().nextLong()));
    checkpointing =
        replica.scheduler.offload(() -> machine.checkpoint(replica.snapshots.prepare(folder)));
    checkpointing
        .thenCompose(_ -> verify(folder, () -> priority))
        .whenCompleteAsync(
            (_, failure) -> {
              running = false;
              replica.scheduler.offload(() -> SnapshotFetcher.delete(folder));
              if (inspected == installs) {
                conclude(failure == null ? null : Futures.cause(failure));
              }
            },
            replica.strand);
  }

  /** Fails with a {@link DamagedStateException} if a checkpoint, of any replica, is damaged. */
  CompletableFuture<?> verify(Path checkpoint, Supplier<Priority> priority) {
    return replica.scheduler.offload(() -> {
      machine.verify(checkpoint, priority);
      return true;
    });
  }

  private void conclude(@Nullable Throwable failure) {
    int group = replica.config.group();
    switch (failure) {
      case null -> {
        LOG.info("Group {} found this replica's files sound", group);
        clear();
      }
      case DamagedStateException fault -> found(String.valueOf(fault.getMessage()));
      default -> LOG.warn("Group {} could not inspect this replica's files", group, failure);
    }
  }

  void found(String finding) {
    if (damage == null && !replica.applier.needsSnapshot()) {
      damage = finding;
      LOG.warn("Group {} found this replica's files damaged: {}", replica.config.group(), finding);
    }
  }

  void doubt(String reason, CompletableFuture<Void> ended) {
    doubt = ended;
    found(reason);
  }

  boolean running() {
    return running;
  }

  @Nullable String damage() {
    return damage;
  }

  void installed() {
    installs++;
    wanted = false;
    clear();
  }

  private void clear() {
    restTicks = FIRST_REST_TICKS;
    damage = null;
    if (doubt != null) {
      doubt.complete(null);
      doubt = null;
    }
  }

  /** Completes when no checkpoint is being taken. */
  CompletableFuture<?> quiet() {
    return checkpointing.exceptionally(_ -> null);
  }
}
