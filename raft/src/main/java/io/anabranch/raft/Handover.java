package io.anabranch.raft;

import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.RaftMessage.TakeOver;
import io.anabranch.raft.StateMachine.HandoverCause;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Passes leadership on: when asked, when this leader cannot apply or write and a peer can, and when
 * the preferred leader has been steady and is warm. New proposals wait meanwhile, and those in
 * flight finish.
 */
final class Handover {
  /** A log may end in entries that only open a term, and that nobody applies. */
  private static final int NEAR_THE_END = 16;

  private final Replica replica;
  private final Leadership leadership;
  private final List<Pipeline> pipelines;
  private @Nullable Pipeline successor;
  private int warnings;
  private boolean invited;
  private int ticksLeft;
  private int troubledTicks;
  private int betterPeerTicks;
  private long commitAtLastTick;

  Handover(Replica replica, Leadership leadership, List<Pipeline> pipelines) {
    this.replica = replica;
    this.leadership = leadership;
    this.pipelines = pipelines;
  }

  boolean underWay() {
    return successor != null;
  }

  /** Hands over if any peer can take over. Runs the task once it has started, or has not. */
  void request(Runnable started) {
    volunteer(HandoverCause.REQUEST, _ -> true, started);
  }

  boolean possible() {
    return pipelines.stream().anyMatch(Pipeline::flowing);
  }

  /** Returns whether there are fit successors, and all of them are cold. */
  boolean onlyColdSuccessors() {
    List<Pipeline> fit =
        pipelines.stream()
            .filter(peer -> peer.flowing() && peer.fitness() == Fitness.READY)
            .toList();
    return !fit.isEmpty() && fit.stream().allMatch(Pipeline::cold);
  }

  /** Starts once the state machine is ready. */
  private void volunteer(HandoverCause cause, Predicate<Pipeline> allowed, Runnable then) {
    warnings++;
    betterPeerTicks = 0;
    replica.applier.beforeHandOver(
        cause,
        consents -> {
          warnings--;
          if (consents) {
            start(allowed);
          }
          then.run();
        });
  }

  /** A leader in trouble may never answer its warning, so it gets until the next tick. */
  private void escape(Predicate<Pipeline> allowed) {
    if (warnings > 0) {
      start(allowed);
    } else if (pipelines.stream().filter(Pipeline::flowing).anyMatch(allowed)) {
      volunteer(HandoverCause.TROUBLE, allowed, () -> {});
    }
  }

  /** Starts with the best placed peer that the filter allows. */
  private void start(Predicate<Pipeline> allowed) {
    if (successor == null && !leadership.ended()) {
      successor =
          pipelines.stream()
              .filter(Pipeline::flowing)
              .filter(allowed)
              .min(
                  Comparator.comparing(Pipeline::fitness)
                      .thenComparing(peer -> !keepsUp(peer))
                      .thenComparing(Pipeline::cold)
                      .thenComparing(peer -> !isPreferred(peer))
                      .thenComparingLong(peer -> -peer.match()))
              .orElse(null);
      invited = false;
      ticksLeft = Ticks.HANDOVER;
      if (successor != null) {
        // Brings its commit index up to date, so that it has little to apply once elected.
        successor.heartbeat();
        advance();
      }
    }
  }

  void advance() {
    long last = replica.log.last().index();
    if (successor != null
        && !invited
        && successor.match() == last
        && (replica.applier.reached(last) || troubledTicks >= Ticks.STALL)) {
      invited = true;
      replica.send(successor.peer, new TakeOver(replica.term()));
    }
  }

  void tick() {
    Fitness own = replica.fitness();
    boolean troubled = !applies(own) || !replica.applier.serving();
    troubledTicks = troubled ? troubledTicks + 1 : 0;
    boolean cramped = own == Fitness.SHORT_OF_DISK || own == Fitness.DAMAGED;
    Predicate<Pipeline> better =
        peer -> (cramped || isPreferred(peer)) && keepsUp(peer) && peer.fitness() == Fitness.READY;
    boolean steady = pipelines.stream().anyMatch(better);
    betterPeerTicks = steady ? betterPeerTicks + 1 : 0;
    if (successor != null) {
      if (--ticksLeft == 0) {
        successor = null;
        betterPeerTicks = 0;
        leadership.releaseHeldBack();
      }
    } else if (troubledTicks >= Ticks.STALL) {
      escape(this::doesBetter);
    } else if (cramped && betterPeerTicks > Ticks.HEARTBEAT + 1) {
      // By now the peer has said, in answer to a heartbeat, whether its own disk filled as well.
      escape(better);
    } else if (betterPeerTicks >= Ticks.PREFERRED_STEADY
        && warnings == 0
        && pipelines.stream().filter(better).noneMatch(Pipeline::cold)
        && !replica.snapshots.lending()) {
      volunteer(HandoverCause.PREFERENCE, better, () -> {});
    }
    advance();
    commitAtLastTick = replica.commitIndex();
  }

  /**
   * A peer that is not stalled may just not have reached the command that stalls this leader. One
   * that is less fit, such as a predecessor with a full disk, would only hand over again. So would
   * one that is replaying the same backlog, and is only a little further.
   */
  private boolean doesBetter(Pipeline peer) {
    Fitness own = replica.fitness();
    if (own.compareTo(Fitness.STALLED) > 0) {
      return peer.fitness().compareTo(own) < 0;
    }
    return applies(peer.fitness())
        && peer.fitness().compareTo(own) <= 0
        && peer.applied() > replica.applier.appliedIndex()
        && (own == Fitness.STALLED || peer.applied() >= replica.log.last().index() - NEAR_THE_END);
  }

  private static boolean applies(Fitness fitness) {
    return fitness.compareTo(Fitness.STALLED) < 0;
  }

  private boolean keepsUp(Pipeline peer) {
    return peer.flowing()
        && peer.match() >= commitAtLastTick - Applier.SMALL_BACKLOG
        && peer.applied() >= replica.applier.appliedIndex() - Applier.SMALL_BACKLOG;
  }

  private boolean isPreferred(Pipeline peer) {
    return peer.peer.equals(replica.config.preferredLeader());
  }
}
