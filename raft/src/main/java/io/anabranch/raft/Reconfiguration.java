package io.anabranch.raft;

import io.anabranch.base.Failpoints;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's changes of membership. A move adds a learner, makes it a voter once it has caught up,
 * and then removes another voter.
 *
 * <p>Each step changes one voter at most, so the majorities before and after it overlap. A step
 * waits until the last is <i>settled</i>: a majority of its voters has saved it under this leader's
 * term, and holds all that was committed before it. No earlier membership can then elect a leader,
 * since nobody votes for a candidate whose membership is older than their own.
 */
final class Reconfiguration {
  private static final Logger LOG = LoggerFactory.getLogger(Reconfiguration.class);

  private record Goal(long order, List<NodeId> voters) {}

  private final Replica replica;
  private final Leadership leadership;
  private final NodeId self;
  private @Nullable Goal goal;
  private long settledByIndex;
  private long committedAtLastTick;
  private int ticksUntilHandover;
  private long appliedAtRequest;

  /** A learner counts its unfinished work a moment after the entry that brings it. */
  private int ticksCaughtUp;

  Reconfiguration(Replica replica, Leadership leadership, long firstIndex) {
    this.replica = replica;
    this.leadership = leadership;
    self = replica.config.self();
    settledByIndex = firstIndex;
    committedAtLastTick = firstIndex;
  }

  /** See {@link RaftGroup#reconfigure}. */
  Optional<Membership> request(long order, List<NodeId> voters) {
    Membership now = leadership.members();
    if (order >= now.order() && (goal == null || order > goal.order)) {
      goal = new Goal(order, voters);
      appliedAtRequest = replica.applier.appliedIndex();
    }
    return isReached(new Goal(order, voters)) && settled() ? Optional.of(now) : Optional.empty();
  }

  void tick() {
    ticksUntilHandover = Math.max(0, ticksUntilHandover - 1);
    Membership now = leadership.members();
    ticksCaughtUp =
        now.learners().stream()
                .anyMatch(learner -> leadership.pipeline(learner).hasApplied(appliedAtRequest))
            ? ticksCaughtUp + 1
            : 0;
    if (goal != null && now.equals(replica.roster.members()) && !leadership.handover().underWay()) {
      if (now.stamp().term() != replica.term()) {
        // This voids any step that an earlier leader left with a minority.
        issue(now.order(), now.voters(), now.learners());
      } else if (!isReached(goal) && settled()) {
        step(now, goal);
      }
    }
    committedAtLastTick = replica.commitIndex();
  }

  private boolean isReached(Goal wanted) {
    Membership now = leadership.members();
    return now.order() == wanted.order
        && Set.copyOf(now.voters()).equals(Set.copyOf(wanted.voters))
        && now.learners().isEmpty();
  }

  private boolean settled() {
    Membership now = leadership.members();
    return now.stamp().term() == replica.term()
        && replica.commitIndex() >= settledByIndex
        && now.voters().stream().filter(this::hasSettled).count() >= now.majority();
  }

  private boolean hasSettled(NodeId member) {
    return member.equals(self)
        ? replica.log.syncedIndex() >= settledByIndex
        : leadership.pipeline(member).hasMembership()
            && leadership.pipeline(member).match() >= settledByIndex;
  }

  private boolean isSound(NodeId member) {
    return hasSettled(member) && (member.equals(self) || leadership.pipeline(member).sound());
  }

  private void step(Membership now, Goal wanted) {
    List<NodeId> joining =
        wanted.voters.stream().filter(node -> !now.voters().contains(node)).limit(1).toList();
    // One that is in trouble goes first, and the leader last.
    Optional<NodeId> leaving =
        now.voters().stream()
            .filter(node -> !wanted.voters.contains(node))
            .min(Comparator.comparing(this::isSound).thenComparing(self::equals));
    List<NodeId> staying = leaving.map(now::votersBut).orElse(now.voters());
    if (now.voters().size() > wanted.voters.size()) {
      if (canCarryOn(staying, now.voters().size()) && !handsOver(staying)) {
        Failpoints.reach("move.removing");
        issue(wanted.order, staying, List.of());
      }
    } else if (joining.isEmpty()) {
      issue(wanted.order, wanted.voters, List.of());
    } else if (!now.learners().equals(joining)) {
      Failpoints.reach("move.adding");
      issue(wanted.order, now.voters(), joining);
    } else if (ticksCaughtUp > Ticks.ALIVE
        && leadership.pipeline(joining.getFirst()).caughtUpWith(committedAtLastTick)
        && canCarryOn(concat(staying, joining), now.voters().size() + 1)
        && (staying.isEmpty() || (hasHeirIn(staying) && !handsOver(staying)))) {
      Failpoints.reach("move.promoting");
      issue(wanted.order, concat(now.voters(), joining), List.of());
    }
  }

  /**
   * Returns whether those that stay are a majority even before the other leaves. Of three, that is
   * all, so none of them is away with a stop token that only the leaver would honour.
   */
  private boolean canCarryOn(List<NodeId> staying, int votersBefore) {
    return staying.stream().filter(this::isSound).count()
        >= Math.min(votersBefore / 2 + 1, staying.size());
  }

  /** Returns whether one that stays lacks nothing that the leader has, such as an open snapshot. */
  private boolean hasHeirIn(List<NodeId> staying) {
    return staying.contains(self)
        || staying.stream().anyMatch(node -> leadership.pipeline(node).hasNoMoreWork());
  }

  /** A leader never removes itself. Its successor is asked to. */
  private boolean handsOver(List<NodeId> staying) {
    if (staying.contains(self)) {
      return false;
    }
    if (ticksUntilHandover == 0) {
      ticksUntilHandover = Ticks.SECOND;
      leadership.handover().request(() -> {});
    }
    return true;
  }

  private void issue(long order, List<NodeId> voters, List<NodeId> learners) {
    var stamp = new Membership.Stamp(replica.term(), leadership.members().stamp().version() + 1);
    var next = new Membership(stamp, order, voters, learners);
    LOG.info(
        "Group {} now has the voters {} and learners {}", replica.config.group(), voters, learners);
    replica.takeMembership(next);
    replica.log.whenDurable(() -> {
      if (!leadership.ended()) {
        settledByIndex = Math.max(settledByIndex, replica.commitIndex());
        ticksCaughtUp = 0;
        leadership.replicateTo(next);
      }
    });
  }

  private static List<NodeId> concat(List<NodeId> some, List<NodeId> more) {
    return Stream.concat(some.stream(), more.stream()).toList();
  }
}
