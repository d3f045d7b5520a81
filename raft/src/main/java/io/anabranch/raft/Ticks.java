package io.anabranch.raft;

import com.google.common.hash.Hashing;
import io.anabranch.net.NodeId;
import java.time.Duration;

/**
 * The protocol's timeouts. They count ticks, not time, so a replica whose own process was starved
 * or paused does not blame its peers for the silence.
 */
final class Ticks {
  static final Duration LENGTH = Duration.ofMillis(50);
  static final int SECOND = 20;
  static final int HEARTBEAT = 2;

  /** A peer that was heard this recently is alive: a follower defends it, a leader may pick it. */
  static final int ALIVE = 5;

  static final int ELECTION_MIN = 7;
  static final int ELECTION_SPREAD = 3;

  /** Lets every fit replica time out before one that could only hand over. */
  static final int UNFIT_DELAY = 6;

  /** Outlasts the pause of a cold process that starts a copy, and is little beside that copy. */
  static final int EMPTY_DELAY = 2 * SECOND;

  /** Lets a better follower time out first, wherever in the spread the two fall. */
  static final int OUTRANKED_DELAY = ELECTION_SPREAD + 1;

  /** Short, since both followers may be cold. */
  static final int COLD_DELAY = 2;

  static final int QUORUM_LOST = SECOND;

  /** A handover or an election that ends within this is no trouble to report. */
  static final int CHANGE_OF_LEADER = SECOND;

  /** Proposals wait during a handover, so it must end well inside the 300 ms promised to writes. */
  static final int HANDOVER = 4;

  /** How much longer one that was asked for may wait for a successor with a slow disk. */
  static final int HANDOVER_TO_A_SLOW_DISK = 2 * SECOND;

  /** The wait after a first failed handover that was not urgent. It doubles with each failure. */
  static final int AFTER_FAILED_HANDOVER = SECOND / 2;

  static final int AFTER_MANY_FAILED_HANDOVERS = 30 * SECOND;

  /** The wait before a state machine that has declined a handover is asked again. */
  static final int AFTER_DECLINED_HANDOVER = 4;

  /** How long a leader may be unable to apply before it hands over. */
  static final int STALL = 2;

  /** The same, where a successor would have to repeat the leader's work before it could serve. */
  static final int STALL_AT_WORK = 3 * SECOND;

  /** With a first look and {@link #STALL}, a blocked loop gets as long as a silent process. */
  static final int BLOCKED = 6;

  /** How long a leader's delays must be clearly worse than a peer's. */
  static final int SLOW_STEADY = 2 * SECOND;

  /** How long a new leader must be as quick as its peers to show that the load is not too much. */
  static final int QUICK_STEADY = 3 * SECOND;

  /** After so long, a leader that has been slow ever since it took over lets another try. */
  static final int OVERLOAD_PATIENCE = 600 * SECOND;

  /** How long a leader builds on after a follower has finished (journal/leading-in-a-merge.md). */
  static final int LATE_BUILD_STEADY = 3 * SECOND;

  static final int PREFERRED_STEADY = 10 * SECOND;

  /** The wait for one that has been sound for that long while it warmed up. */
  static final int PREFERRED_STEADY_ONCE_WARM = SECOND / 2;

  /** The wait for the preferred replica while each moment of a leader's work would be wasted. */
  static final int PREFERRED_STEADY_AT_WORK = SECOND / 2;

  /** Far longer than a busy disk takes to sync, so that only one that has hung is reported. */
  static final int DISK_HUNG = 5 * SECOND;

  static final int SNAPSHOT_LEASE = 30 * SECOND;

  private Ticks() {}

  /**
   * Returns the time to a node's next tick. All its groups tick together, so that they share one
   * wake-up, and their heartbeats one packet. Nodes that share a clock do not, or their elections
   * would tie.
   */
  static Duration untilNext(NodeId node, long nowNanos) {
    return LENGTH.minusNanos(Math.floorMod(nowNanos + phase(node), LENGTH.toNanos()));
  }

  /**
   * Returns whether this is one of the ticks at which all the node's idle groups send heartbeats.
   */
  static boolean isBeat(NodeId node, long nowNanos) {
    return Math.floorDiv(nowNanos + phase(node), LENGTH.toNanos()) % HEARTBEAT == 0;
  }

  private static long phase(NodeId node) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(node.name()).asInt();
  }
}
