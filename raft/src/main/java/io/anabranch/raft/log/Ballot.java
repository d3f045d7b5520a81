package io.anabranch.raft.log;

import io.anabranch.net.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must remember besides its log.
 *
 * @param stopToken written by a clean stop, and honoured once by the peer that holds its twin
 * @param diverged the state holds commands that the group dropped when an operator overrode the
 *     gate
 * @param snapshot where the last snapshot was taken, saved before it is installed
 * @param stoppedAt where the log ended when the stop token was written
 */
public record Ballot(
    long term,
    @Nullable NodeId votedFor,
    @Nullable Long stopToken,
    boolean diverged,
    @Nullable Position snapshot,
    @Nullable Position stoppedAt,
    @Nullable GroupId groupId,
    @Nullable Landmarks landmarks) {
  static final Ballot BLANK = new Ballot(0, null, null, false, null, null, null, null);

  public Landmarks savedLandmarks() {
    return landmarks == null ? Landmarks.NONE : landmarks;
  }

  public Ballot withVote(long newTerm, @Nullable NodeId vote) {
    return new Ballot(newTerm, vote, null, diverged, snapshot, null, groupId, landmarks);
  }

  public Ballot withStopToken(long token, Position last) {
    return new Ballot(term, votedFor, token, diverged, snapshot, last, groupId, landmarks);
  }

  /** Returns the stop token, unless the log that ends here has lost entries since the stop. */
  public @Nullable Long stopTokenFor(Position last) {
    return stoppedAt != null && last.reaches(stoppedAt) ? stopToken : null;
  }

  /**
   * Diverging forgets the last snapshot and the landmarks, which belong to the history that is
   * given up.
   */
  public Ballot withDiverged(boolean value) {
    return new Ballot(
        term,
        votedFor,
        stopToken,
        value,
        value ? null : snapshot,
        stoppedAt,
        groupId,
        value ? null : landmarks);
  }

  public Ballot withSnapshot(Position position) {
    return new Ballot(term, votedFor, stopToken, diverged, position, stoppedAt, groupId, landmarks);
  }

  public Ballot withGroupId(GroupId id) {
    return new Ballot(term, votedFor, stopToken, diverged, snapshot, stoppedAt, id, landmarks);
  }

  public Ballot withLandmarks(Landmarks known) {
    return new Ballot(term, votedFor, stopToken, diverged, snapshot, stoppedAt, groupId, known);
  }
}
