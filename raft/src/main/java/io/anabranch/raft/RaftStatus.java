package io.anabranch.raft;

import io.anabranch.net.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * A replica's view of its group, at most a heartbeat old.
 *
 * @param leader a hint for clients that asked the wrong replica
 * @param unappliedBytes how much log lies after the applied index, in whole segments
 * @param caughtUp whether it votes, knows a leader, and is applying what that leader commits
 * @param changingLeader whether it was caught up a moment ago, and lacks only a leader that serves
 * @param waiting why it is not caught up, in words for an operator
 * @param damage what an {@linkplain RaftGroup#inspect inspection} found, until it is repaired
 */
public record RaftStatus(
    Role role,
    long term,
    @Nullable NodeId leader,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    long unappliedBytes,
    boolean caughtUp,
    boolean changingLeader,
    @Nullable String waiting,
    @Nullable String damage) {
  /** A replica's part in its group. */
  public enum Role {
    /** Restarted, and not yet allowed to vote. */
    RECOVERING,
    FOLLOWER,
    CANDIDATE,
    LEADER
  }
}
