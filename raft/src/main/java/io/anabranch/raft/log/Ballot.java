package io.anabranch.raft.log;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must remember besides its log.
 *
 * @param stopToken written by a clean stop, and honoured once by the peer that holds its twin
 * @param diverged the state holds commands that the group dropped when an operator overrode the
 *     gate
 * @param snapshot where the last snapshot was taken, saved before it is installed
 * @param stoppedAt where the log ended when the stop token was written
 * @param membership the latest that it has learned, or null if the group has never changed
 * @param notaries those who hold the stop token beside both peers, or null if just one peer does
 */
public record Ballot(
    long term,
    @Nullable NodeId votedFor,
    @Nullable Long stopToken,
    boolean diverged,
    @Nullable Position snapshot,
    @Nullable Position stoppedAt,
    @Nullable GroupId groupId,
    @Nullable Landmarks landmarks,
    @Nullable Membership membership,
    @Nullable List<NodeId> notaries) {
  static final Ballot BLANK = new Ballot(0, null, null, false, null, null, null, null, null, null);

  public Landmarks savedLandmarks() {
    return landmarks == null ? Landmarks.NONE : landmarks;
  }

  public Ballot withVote(long newTerm, @Nullable NodeId vote) {
    return new Ballot(
        newTerm, vote, null, diverged, snapshot, null, groupId, landmarks, membership, null);
  }

  public Ballot withStopToken(long token, Position last, @Nullable List<NodeId> holders) {
    return new Ballot(
        term, votedFor, token, diverged, snapshot, last, groupId, landmarks, membership, holders);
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
        value ? null : landmarks,
        membership,
        notaries);
  }

  public Ballot withSnapshot(Position position) {
    return new Ballot(
        term,
        votedFor,
        stopToken,
        diverged,
        position,
        stoppedAt,
        groupId,
        landmarks,
        membership,
        notaries);
  }

  public Ballot withGroupId(GroupId id) {
    return new Ballot(
        term,
        votedFor,
        stopToken,
        diverged,
        snapshot,
        stoppedAt,
        id,
        landmarks,
        membership,
        notaries);
  }

  public Ballot withLandmarks(Landmarks known) {
    return new Ballot(
        term,
        votedFor,
        stopToken,
        diverged,
        snapshot,
        stoppedAt,
        groupId,
        known,
        membership,
        notaries);
  }

  public Ballot withoutStopToken() {
    return withVote(term, votedFor);
  }

  public Ballot withMembership(Membership next) {
    return new Ballot(
        term, votedFor, stopToken, diverged, snapshot, stoppedAt, groupId, landmarks, next,
        notaries);
  }

  /** Returns the saved membership, unless the given one is later. */
  public Membership membershipOr(Membership given) {
    return membership == null || given.isAfter(membership) ? given : membership;
  }
}
