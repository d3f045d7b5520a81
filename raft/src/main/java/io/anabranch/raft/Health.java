package io.anabranch.raft;

import io.anabranch.base.version.VersionGate;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Condition;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.log.RaftLog;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Says how a replica is doing, to its leader and to operators. For the strand. */
final class Health {
  private static final String LEADERLESS = "has no leader";
  private static final String WITHOUT_DATA =
      "none of its replicas has its data, and it is not started empty. Give one of their nodes the shard's latest folder, which a node that held it earlier may have. Without that folder, restore a backup into a new cluster";
  private static final String ELECTED = "was elected, and is committing and applying its log";

  /** A leader whose disk falls so far behind its followers hands over, which bounds its memory. */
  private static final long MAX_UNSYNCED_BYTES = RaftGroup.MAX_COMMAND_BYTES + (64L << 20);

  private static final int PRESENT_DELAYS_VERSION = 7;

  private final Replica replica;
  private final RaftLog log;
  private final Applier<?> applier;
  private final StateMachine<?> machine;
  private long ticks;
  private boolean diskHung;
  private CompletableFuture<?> warmth = CompletableFuture.completedFuture(null);
  private long changingUntilTick;
  private volatile RaftStatus status;
  private volatile List<NodeId> readers = List.of();

  Health(Replica replica, StateMachine<?> machine) {
    this.replica = replica;
    this.machine = machine;
    log = replica.log;
    applier = replica.applier;
    status =
        new RaftStatus(
            RaftStatus.Role.RECOVERING,
            log.ballot().term(),
            null,
            log.last().index(),
            replica.commitIndex(),
            applier.appliedIndex(),
            /* unappliedBytes= */ 0,
            /* caughtUp= */ false,
            /* changingLeader= */ false,
            "starting",
            null);
  }

  void tick() {
    ticks++;
    publishStatus();
  }

  /** Comes first in a tick, since what follows depends on the replica's fitness. */
  void lookAtDisk() {
    diskHung = log.tickWriting() >= Ticks.DISK_HUNG;
  }

  boolean isCold() {
    return !warmth.isDone();
  }

  /** Any thread. */
  RaftStatus status() {
    return status;
  }

  void coldUntil(CompletableFuture<?> warm) {
    warmth = warm;
  }

  boolean onlyBuilds() {
    return machine.onlyBuilds();
  }

  Condition condition() {
    Delays delays = replica.delays;
    boolean remembers = !replica.leads() && delays.followerMicros() > delays.peakMicros();
    return new Condition(
        fitness(),
        isCold(),
        machine.unfinishedWork(),
        replica.leads() ? delays.leaderMicros() : delays.followerMicros(),
        replica.scheduler.budget().isStarved(),
        remembers && VersionGate.allows(PRESENT_DELAYS_VERSION) ? delays.peakMicros() : null);
  }

  Fitness fitness() {
    if (log.failure() != null || log.unsyncedBytes() > MAX_UNSYNCED_BYTES) {
      return Fitness.CANNOT_WRITE;
    }
    if (replica.wantsSnapshot()) {
      return Fitness.NEEDS_SNAPSHOT;
    }
    if (applier.blocked()) {
      return Fitness.BLOCKED;
    }
    if (applier.stalled()) {
      return Fitness.STALLED;
    }
    if (replica.inspection.damage() != null) {
      return Fitness.DAMAGED;
    }
    if (diskHung) {
      return Fitness.HUNG_DISK;
    }
    return machine.shortOfDisk() ? Fitness.SHORT_OF_DISK : Fitness.READY;
  }

  /** Any thread. */
  List<NodeId> readers() {
    return readers;
  }

  void publishStatus() {
    readers = replica.readers();
    RaftStatus.Role role =
        replica.leads()
            ? RaftStatus.Role.LEADER
            : !replica.admission.isOpen()
                ? RaftStatus.Role.RECOVERING
                : replica.voter.stands() ? RaftStatus.Role.CANDIDATE : RaftStatus.Role.FOLLOWER;
    String waiting = waiting();
    if (waiting == null) {
      changingUntilTick = ticks + Ticks.CHANGE_OF_LEADER;
    }
    status =
        new RaftStatus(
            role,
            replica.term(),
            replica.leads() ? replica.config.self() : replica.liveLeader(),
            log.last().index(),
            replica.commitIndex(),
            applier.appliedIndex(),
            log.bytesAfter(applier.appliedIndex()),
            waiting == null,
            ticks < changingUntilTick && (LEADERLESS.equals(waiting) || ELECTED.equals(waiting)),
            waiting,
            replica.inspection.damage());
  }

  private @Nullable String waiting() {
    Following following = replica.following();
    Optional<String> stranger = replica.identity.problem().or(replica.lineage::problem);
    if (!replica.leads() && replica.liveLeader() == null && stranger.isPresent()) {
      return stranger.get();
    }
    return switch (fitness()) {
      case CANNOT_WRITE ->
          "cannot write its log: "
              + Objects.requireNonNullElse(log.failure(), "the disk is too slow");
      case NEEDS_SNAPSHOT ->
          "needs a snapshot from a peer"
              + (replica.fetcher.lackOfRoom() == null
                  ? ""
                  : ", but " + replica.fetcher.lackOfRoom());
      case HUNG_DISK -> "has waited for seconds for its disk to sync the log";
      case BLOCKED -> "is stuck in one task, perhaps on its disk";
      case STALLED ->
          replica.inspection.damage() != null
              ? "cannot go on until a peer replaces its damaged files: "
                  + replica.inspection.damage()
              : Objects.requireNonNullElse(
                  machine.waiting(),
                  "cannot apply the command after index " + applier.appliedIndex() + " yet");
      case DAMAGED ->
          "has damaged files, and works on until a peer can replace them: "
              + replica.inspection.damage();
      case READY, SHORT_OF_DISK -> {
        if (!replica.admission.isOpen()) {
          yield replica.admission.reason();
        } else if (replica.admission.awaitsData()) {
          yield WITHOUT_DATA;
        } else if (replica.leads()) {
          yield applier.serving() ? null : ELECTED;
        } else if (following == null || replica.liveLeader() == null) {
          yield LEADERLESS;
        }
        yield applier.reached(following.leaderCommit() - Applier.SMALL_BACKLOG)
            ? null
            : "is catching up with the leader";
      }
    };
  }
}
