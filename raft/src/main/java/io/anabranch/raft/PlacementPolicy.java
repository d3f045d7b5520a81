package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Condition;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.StateMachine.HandoverCause;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Decides, for one term, whether the lead should move and where to. It sees the group once a tick,
 * and has no clock and no effects.
 *
 * <p>A move that can wait never goes to a replica that a reason would soon move it from, so no two
 * reasons pass the lead back and forth.
 */
final class PlacementPolicy {
  /** Why the lead should move, most urgent first. */
  enum Reason {
    /** The leader cannot apply or write, and a peer can. */
    CANNOT_WORK(HandoverCause.TROUBLE, 1),
    /**
     * By the time that this is acted on, a heartbeat has asked whether the peer's disk is sound.
     */
    BAD_DISK(HandoverCause.TROUBLE, Ticks.HEARTBEAT + 2),
    SLOWNESS(HandoverCause.SLOWNESS, Ticks.SLOW_STEADY),
    /** Replicas that finish within a moment of each other are not worth a handover. */
    UNFINISHED_WORK(HandoverCause.UNFINISHED_WORK, Ticks.HEARTBEAT + 2),
    /**
     * A follower has built what a step waits for, and the leader has not soon followed. Its build
     * goes nearly twice as fast once it no longer leads (journal/leading-in-a-merge.md).
     */
    LATE_BUILD(HandoverCause.UNFINISHED_WORK, Ticks.LATE_BUILD_STEADY),
    /**
     * Work that is needed to serve soon ties the lead to its replica, and a machine that does it
     * for two shards takes twice as long. So a new leader gives way before it is far ahead.
     */
    BALANCE_OF_WORK(HandoverCause.PREFERENCE, Ticks.PREFERRED_STEADY_AT_WORK),
    BALANCE(HandoverCause.PREFERENCE, Ticks.PREFERRED_STEADY),
    /** The policy never finds this reason itself, and only picks the successor. */
    REQUEST(HandoverCause.REQUEST, 1);

    final HandoverCause cause;

    /** For how many ticks the reason must hold. */
    final int steadyTicks;

    Reason(HandoverCause cause, int steadyTicks) {
      this.cause = cause;
      this.steadyTicks = steadyTicks;
    }

    /** Delays are sampled, so one tick that says otherwise does not clear the count. */
    private int count(int held, int most, boolean holds, Leader leader) {
      if (holds && this != REQUEST) {
        return Math.min(held + (this == SLOWNESS ? leader.harm() : 1), most);
      }
      return this == SLOWNESS || this == LATE_BUILD ? Math.max(0, held - 2) : 0;
    }
  }

  /**
   * The leader as it sees itself.
   *
   * @param applying the applied index, counting a batch that is on its way
   * @param lending a peer is copying its snapshot, which a handover would make start over
   * @param onlyBuilds see {@link StateMachine#onlyBuilds}
   * @param canShedWork its node has background work, which rests once writes queue up
   * @param harm for how many ticks of slowness this one counts; see {@link Harm}
   * @param pilesUp see {@link Harm#pilesUp}
   */
  record Leader(
      Condition condition,
      boolean serving,
      long applied,
      long applying,
      long commit,
      long last,
      boolean lending,
      boolean onlyBuilds,
      boolean canShedWork,
      int harm,
      boolean pilesUp) {}

  /** A follower that is alive and taking entries, as it last described itself. */
  record Follower(NodeId id, Condition condition, long match, long applied) {}

  record View(Leader leader, List<Follower> followers) {}

  /** A log may end in entries that only open a term, and that nobody applies. */
  private static final int NEAR_THE_END = 16;

  /** A leader with such a delay holds writes for longer than a cold successor would. */
  private static final int WORSE_THAN_COLD_MICROS = 400_000;

  /** Background work alone gives a leader delays of up to so much. */
  private static final int DELAY_OF_A_FULL_MACHINE_MICROS = 50_000;

  /**
   * A handover holds up writes in proportion to their rate. So above so many a second, a late build
   * is waited for as much longer (journal/backlog-in-a-merge.md).
   */
  private static final int COMMITS_OF_A_CHEAP_HANDOVER = 1000;

  private static final int MOST_TIMES_THE_WAIT = 10;

  private @Nullable NodeId preferred;
  private final boolean needsWorkToServe;
  private final Map<Reason, Integer> heldTicks = new EnumMap<>(Reason.class);
  private int troubledTicks;
  private int restTicks;
  private int ticksLeftAsNew = Ticks.PREFERRED_STEADY;
  private int nextRestTicks = Ticks.AFTER_FAILED_HANDOVER;
  private long commitAtLastTick;
  private double commitsPerTick;
  private int workAtLastTick;

  /** For how long the preferred replica has warmed up since it was last unsound. */
  private int warmingTicks;

  /** A follower that has not applied this far has not heard of the leader's newest work. */
  private long workKnownAt;

  /**
   * The delay of the leader that handed over, until this one has shown that it can be quick. If it
   * is as slow, the load is the cause, and a third replica would do no better.
   */
  private int inheritedDelayMicros;

  private int quickTicks;
  private int ticks;

  PlacementPolicy(@Nullable NodeId preferred, boolean needsWorkToServe, int inheritedDelayMicros) {
    this.preferred = preferred;
    this.needsWorkToServe = needsWorkToServe;
    this.inheritedDelayMicros = inheritedDelayMicros;
  }

  void prefer(@Nullable NodeId replica) {
    preferred = replica;
  }

  /** Returns the reason for which to start a handover now, if there is one. */
  Optional<Reason> tick(View view) {
    Leader leader = view.leader();
    troubledTicks =
        applies(leader.condition().fitness()) && leader.serving() ? 0 : troubledTicks + 1;
    restTicks = Math.max(0, restTicks - 1);
    ticksLeftAsNew = Math.max(0, ticksLeftAsNew - 1);
    if (leader.condition().unfinishedWork() > workAtLastTick) {
      workKnownAt = leader.applying();
    }
    workAtLastTick = leader.condition().unfinishedWork();
    if (commitAtLastTick > 0) {
      commitsPerTick += (leader.commit() - commitAtLastTick - commitsPerTick) / Ticks.SECOND;
    }
    judgeLoad(view);
    watchWarmUp(view);
    Reason due = null;
    for (Reason reason : Reason.values()) {
      int most = Math.max(reason.steadyTicks, steadyTicks(reason));
      int held = reason.count(heldTicks.getOrDefault(reason, 0), most, holds(reason, view), leader);
      heldTicks.put(reason, held);
      if (due == null && held >= steadyTicks(reason) && isDue(reason, view)) {
        due = reason;
      }
    }
    commitAtLastTick = leader.commit();
    return Optional.ofNullable(due);
  }

  /** Returns the best of the followers that the reason allows. */
  Optional<NodeId> successor(Reason reason, View view) {
    Leader leader = view.leader();
    return view.followers().stream()
        .filter(peer -> favours(reason, view, peer) && !waitsForWarmth(reason, leader, peer))
        .filter(peer -> !waitsForRoom(reason, leader, peer))
        .min(
            Comparator.<Follower, Fitness>comparing(peer -> peer.condition().fitness())
                .thenComparing(peer -> !keepsUp(leader, peer))
                .thenComparing(peer -> peer.condition().cold())
                .thenComparingInt(peer -> peer.condition().unfinishedWork())
                .thenComparing(peer -> peer.condition().starved())
                .thenComparing(peer -> hasQuickerPeer(peer.condition(), view))
                .thenComparing(peer -> !peer.id().equals(preferred))
                .thenComparingLong(peer -> -peer.match()))
        .map(Follower::id);
  }

  /** Returns whether a follower should let another stand first, if the leader is lost. */
  boolean outranked(Follower follower, View view) {
    return view.followers().stream()
        .anyMatch(other ->
            isSound(view.leader(), other)
                && !other.condition().cold()
                && other.applied() >= workKnownAt
                && (hasLessWork(other.condition(), follower.condition())
                    || isQuicker(other.condition(), follower.condition())));
  }

  /** Returns whether the leader has been unable to serve for too long to wait for its applying. */
  boolean troubled() {
    return troubledTicks >= Ticks.STALL;
  }

  /** Returns whether a successor that is as slow as this leader should blame the load, and stay. */
  boolean suspectsLoad(Reason leavingFor) {
    return leavingFor == Reason.SLOWNESS || inheritedDelayMicros > 0;
  }

  /** Says that the state machine is being asked. If it declines, it is soon asked again. */
  void asked() {
    restTicks = Math.max(restTicks, Ticks.AFTER_DECLINED_HANDOVER);
    heldTicks.remove(Reason.BALANCE);
  }

  /** Says that a successor did not take over. Writes waited for it, so the next try can wait. */
  void failed() {
    restTicks = nextRestTicks;
    nextRestTicks = Math.min(2 * nextRestTicks, Ticks.AFTER_MANY_FAILED_HANDOVERS);
    heldTicks.remove(Reason.BAD_DISK);
  }

  private void watchWarmUp(View view) {
    warmingTicks =
        view.followers().stream()
            .filter(peer -> peer.id().equals(preferred) && isSound(view.leader(), peer))
            .mapToInt(peer -> warmingTicks + (peer.condition().cold() ? 1 : 0))
            .findAny()
            .orElse(0);
  }

  private int steadyTicks(Reason reason) {
    if (reason == Reason.LATE_BUILD) {
      double times = commitsPerTick * Ticks.SECOND / COMMITS_OF_A_CHEAP_HANDOVER;
      return (int) (reason.steadyTicks * Math.clamp(times, 1, MOST_TIMES_THE_WAIT));
    }
    // A warm-up makes its replica look slow, and has already shown whether it stays up.
    return reason == Reason.BALANCE && warmingTicks >= Ticks.PREFERRED_STEADY
        ? Ticks.PREFERRED_STEADY_ONCE_WARM
        : reason.steadyTicks;
  }

  private void judgeLoad(View view) {
    if (inheritedDelayMicros > 0) {
      Leader leader = view.leader();
      boolean slow =
          view.followers().stream()
              .anyMatch(peer ->
                  isSound(leader, peer)
                      && isSlower(leader.condition(), peer.condition().present()));
      quickTicks = slow ? 0 : quickTicks + 1;
      if (quickTicks >= Ticks.QUICK_STEADY || ++ticks >= Ticks.OVERLOAD_PATIENCE) {
        inheritedDelayMicros = 0;
      }
    }
  }

  private boolean holds(Reason reason, View view) {
    return view.followers().stream().anyMatch(peer -> favours(reason, view, peer));
  }

  /** A move that ends a step's wait is worth a slower leader, short of a sick one. */
  private boolean endsTheWait(View view, Follower peer) {
    return !isSick(peer.condition()) && onlyLeaderIsAwaited(view);
  }

  private boolean onlyLeaderIsAwaited(View view) {
    long sound = view.followers().stream().filter(peer -> isSound(view.leader(), peer)).count();
    long ahead = view.followers().stream().filter(peer -> isAhead(view.leader(), peer)).count();
    return ahead == sound || 2 * ahead > sound + 1;
  }

  private boolean isDue(Reason reason, View view) {
    boolean mayWait = reason.cause.canWait();
    return !(mayWait && restTicks > 0)
        && !(reason.cause == HandoverCause.PREFERENCE && view.leader().lending())
        && successor(reason, view).isPresent();
  }

  private boolean favours(Reason reason, View view, Follower peer) {
    Leader leader = view.leader();
    Condition own = leader.condition();
    Condition other = peer.condition();
    return switch (reason) {
      case CANNOT_WORK -> troubledTicks >= patience(own, other) && doesBetter(leader, peer);
      case BAD_DISK ->
          own.fitness() != Fitness.READY && applies(own.fitness()) && isSound(leader, peer);
      // A follower may have led slowly in a bad spell of its host, which is worth a try to find
      // out.
      case SLOWNESS ->
          isSound(leader, peer)
              && isQuicker(leader.pilesUp() ? other.present() : other, own)
              && (isSick(own) || !leader.canShedWork())
              && Delays.clearlyWorse(own.delayMicros(), inheritedDelayMicros);
      case UNFINISHED_WORK -> !leader.onlyBuilds() && isAhead(leader, peer) && suits(other, own);
      case LATE_BUILD ->
          leader.onlyBuilds()
              && isAhead(leader, peer)
              && (suits(other.present(), own) || endsTheWait(view, peer));
      case BALANCE_OF_WORK ->
          needsWorkToServe
              && ticksLeftAsNew > 0
              && mayReturnTo(leader, peer)
              && own.unfinishedWork() > 0
              && other.unfinishedWork() == own.unfinishedWork();
      // Work may go faster on a leader, so equal counts do not make two replicas equal.
      case BALANCE ->
          mayReturnTo(leader, peer) && own.unfinishedWork() == 0 && other.unfinishedWork() == 0;
      case REQUEST -> true;
    };
  }

  /**
   * Work that is needed to serve fills its machine, so a leader at it is often late with one task,
   * or with its first commit. A peer that would have to do that work anew is no quick cure.
   */
  private int patience(Condition own, Condition other) {
    boolean onlyLate = own.fitness() == Fitness.READY || own.fitness() == Fitness.BLOCKED;
    boolean wastesWork =
        needsWorkToServe && other.unfinishedWork() >= Math.max(1, own.unfinishedWork());
    return onlyLate && wastesWork ? Ticks.STALL_AT_WORK : Ticks.STALL;
  }

  private boolean mayReturnTo(Leader leader, Follower peer) {
    return peer.id().equals(preferred)
        && isSound(leader, peer)
        && isAsQuick(peer.condition(), leader.condition());
  }

  private boolean isAhead(Leader leader, Follower peer) {
    return isSound(leader, peer)
        && peer.applied() >= workKnownAt
        && peer.condition().unfinishedWork() < leader.condition().unfinishedWork();
  }

  private boolean hasLessWork(Condition one, Condition than) {
    return one.unfinishedWork() < than.unfinishedWork() && suits(one, than);
  }

  /** Returns whether a replica is quick enough to get the lead for its work. */
  private boolean suits(Condition one, Condition inPlaceOf) {
    return needsWorkToServe || isAsQuick(one, inPlaceOf);
  }

  /** Work that is needed to serve makes its replica look slow, and a move would waste it. */
  private boolean isQuicker(Condition one, Condition than) {
    return isSlower(than, one)
        && one.unfinishedWork() <= than.unfinishedWork()
        && !(needsWorkToServe && than.unfinishedWork() > 0);
  }

  private boolean hasQuickerPeer(Condition condition, View view) {
    return view.followers().stream()
        .anyMatch(peer -> isSound(view.leader(), peer) && isSlower(condition, peer.condition()));
  }

  /** A replica with no delay is not sampling, so nothing is known of it. */
  private static boolean isSlower(Condition first, Condition second) {
    return second.delayMicros() > 0
        && Delays.clearlyWorse(first.delayMicros(), second.delayMicros());
  }

  /** A follower that is slower already would be slower still under a leader's load. */
  private static boolean isAsQuick(Condition one, Condition as) {
    return as.delayMicros() == 0 || !Delays.somewhatWorse(one.delayMicros(), as.delayMicros());
  }

  private static boolean isSick(Condition condition) {
    return condition.delayMicros() >= DELAY_OF_A_FULL_MACHINE_MICROS;
  }

  /** A starved replica is quick only for as long as it does not lead. */
  private boolean waitsForRoom(Reason reason, Leader leader, Follower peer) {
    if (needsWorkToServe || !reason.cause.canWait() || !peer.condition().starved()) {
      return false;
    }
    return reason == Reason.SLOWNESS ? !isSick(leader.condition()) : !leader.condition().starved();
  }

  /** A cold replica would hold writes for longer than is promised, and it is soon warm. */
  private static boolean waitsForWarmth(Reason reason, Leader leader, Follower peer) {
    if (reason == Reason.SLOWNESS && leader.condition().delayMicros() >= WORSE_THAN_COLD_MICROS) {
      return false;
    }
    return reason.cause.canWait()
        && peer.condition().cold()
        && (reason.cause == HandoverCause.PREFERENCE || !leader.condition().cold());
  }

  /**
   * A peer that is not stalled may just not have reached the command that stalls this leader. One
   * that is less fit, such as a predecessor with a full disk, would only hand over again. So would
   * one that is replaying the same backlog, and is only a little further.
   */
  private static boolean doesBetter(Leader leader, Follower peer) {
    Fitness own = leader.condition().fitness();
    Fitness other = peer.condition().fitness();
    if (own.compareTo(Fitness.STALLED) > 0) {
      return other.compareTo(own) < 0;
    }
    // A new leader that only waits for its first commit would undo the move that brought it.
    boolean hasMoreWork =
        leader.applied() >= leader.commit()
            && peer.condition().unfinishedWork() > leader.condition().unfinishedWork();
    return applies(other)
        && (own == Fitness.STALLED || !hasMoreWork)
        && other.compareTo(own) <= 0
        && peer.applied() > leader.applied()
        && (own == Fitness.STALLED || peer.applied() >= leader.last() - NEAR_THE_END);
  }

  private static boolean applies(Fitness fitness) {
    return fitness.compareTo(Fitness.STALLED) < 0;
  }

  private boolean isSound(Leader leader, Follower peer) {
    return peer.condition().fitness() == Fitness.READY && keepsUp(leader, peer);
  }

  private boolean keepsUp(Leader leader, Follower peer) {
    return peer.match() >= commitAtLastTick - Applier.SMALL_BACKLOG
        && peer.applied() >= leader.applied() - Applier.SMALL_BACKLOG;
  }
}
