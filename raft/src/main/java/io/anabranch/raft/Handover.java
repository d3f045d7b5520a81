package io.anabranch.raft;

import io.anabranch.base.Failpoints;
import io.anabranch.raft.PlacementPolicy.Follower;
import io.anabranch.raft.PlacementPolicy.Reason;
import io.anabranch.raft.PlacementPolicy.View;
import io.anabranch.raft.RaftMessage.Condition;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.RaftMessage.TakeOver;
import io.anabranch.raft.StateMachine.HandoverCause;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes leadership on, when asked or when the {@link PlacementPolicy} says so. New proposals wait
 * meanwhile, and those in flight finish.
 */
final class Handover {
  private static final Logger LOG = LoggerFactory.getLogger(Handover.class);

  private final Replica replica;
  private final Leadership leadership;
  private final List<Pipeline> pipelines;
  private final PlacementPolicy policy;
  private final Harm harm;
  private @Nullable Pipeline successor;
  private boolean suspectsLoad;
  private int warnings;
  private boolean invited;

  /** A slow leader's last writes are answered sooner by its successor, when they are sent again. */
  private boolean leavesUnapplied;

  private int ticksLeft;

  Handover(
      Replica replica, Leadership leadership, List<Pipeline> pipelines, PlacementPolicy policy) {
    this.replica = replica;
    this.leadership = leadership;
    this.pipelines = pipelines;
    this.policy = policy;
    harm = new Harm(replica.scheduler.nanos());
  }

  boolean underWay() {
    return successor != null;
  }

  /** Hands over if any peer can take over. Runs the task once it has started, or has not. */
  void request(Runnable started) {
    warn(Reason.REQUEST, started);
  }

  boolean possible() {
    return pipelines.stream().anyMatch(Pipeline::flowing);
  }

  /** Returns whether there are fit successors, and all of them are cold. */
  boolean onlyColdSuccessors() {
    List<Condition> fit =
        view().followers().stream()
            .map(Follower::condition)
            .filter(peer -> peer.fitness() == Fitness.READY)
            .toList();
    return !fit.isEmpty() && fit.stream().allMatch(Condition::cold);
  }

  void tick() {
    harm.tick(
        replica.scheduler.nanos(),
        replica.log.last().index(),
        replica.applier::reached,
        replica.applier.backlog(),
        replica.delays.readsSlowly());
    policy.prefer(replica.config.preferredLeader());
    View view = view();
    Reason reason = policy.tick(view).orElse(null);
    pipelines.forEach(peer -> peer.outranked(policy.outranked(peer.describe(), view)));
    if (successor != null) {
      if (--ticksLeft == 0) {
        successor = null;
        policy.failed();
        leadership.releaseHeldBack();
        replica.applier.leaving(false);
      }
    } else if (reason != null && warnings == 0) {
      warn(reason, () -> {});
    } else if (reason != null && reason.cause == HandoverCause.TROUBLE) {
      // A leader in trouble may never answer its warning, so it has had until this tick.
      start(reason);
    }
    advance();
  }

  void advance() {
    long last = replica.log.last().index();
    if (successor != null
        && !invited
        && successor.match() == last
        && (replica.applier.reached(last) || leavesUnapplied || policy.troubled())) {
      invited = true;
      Failpoints.reach("raft.handing-over");
      replica.send(
          successor.peer,
          new TakeOver(replica.term(), suspectsLoad ? replica.delays.peakMicros() : 0));
    }
  }

  /** Starts once the state machine is ready. */
  private void warn(Reason reason, Runnable then) {
    warnings++;
    policy.asked();
    replica.applier.beforeHandOver(
        reason.cause,
        consents -> {
          warnings--;
          if (consents) {
            start(reason);
          }
          then.run();
        });
  }

  private void start(Reason reason) {
    if (successor != null || leadership.ended()) {
      return;
    }
    successor = policy.successor(reason, view()).map(leadership::pipeline).orElse(null);
    if (successor != null) {
      LOG.info(
          "Group {} hands over to {} for {}, from {} to {}",
          replica.config.group(),
          successor.peer,
          reason,
          replica.health.condition(),
          successor.describe().condition());
      if (reason == Reason.SLOWNESS) {
        replica.delays.ledSlowly();
      }
      suspectsLoad = policy.suspectsLoad(reason);
      replica.applier.leaving(true);
      invited = false;
      ticksLeft = Ticks.HANDOVER + (reason == Reason.REQUEST ? ticksForItsDisk(successor) : 0);
      leavesUnapplied = reason == Reason.SLOWNESS;
      // Brings its commit index up to date, so that it has little to apply once elected.
      leadership.ship();
      successor.heartbeat();
      advance();
    }
  }

  /** A slow successor must still sync the last entries and its vote, as every write now waits. */
  private static int ticksForItsDisk(Pipeline peer) {
    long delayNanos = 1000L * peer.describe().condition().delayMicros();
    return (int) Math.min(4 * (delayNanos / Ticks.LENGTH.toNanos()), Ticks.HANDOVER_TO_A_SLOW_DISK);
  }

  private View view() {
    Applier<?> applier = replica.applier;
    return new View(
        new PlacementPolicy.Leader(
            replica.health.condition(),
            applier.serving(),
            applier.appliedIndex(),
            applier.furthestIndex(),
            replica.commitIndex(),
            replica.log.last().index(),
            replica.snapshots.lending(),
            replica.health.onlyBuilds(),
            replica.scheduler.budget().hasWorkToShed(),
            harm.ticks(),
            harm.pilesUp()),
        pipelines.stream().filter(Pipeline::flowing).map(Pipeline::describe).toList());
  }
}
