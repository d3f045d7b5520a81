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
 */
public record Ballot(
    long term,
    @Nullable NodeId votedFor,
    @Nullable Long stopToken,
    boolean diverged,
    @Nullable Position snapshot) {
  static final Ballot BLANK = new Ballot(0, null, null, false, null);

  public Ballot withVote(long newTerm, @Nullable NodeId vote) {
    return new Ballot(newTerm, vote, null, diverged, snapshot);
  }

  public Ballot withStopToken(long token) {
    return new Ballot(term, votedFor, token, diverged, snapshot);
  }

  public Ballot withDiverged(boolean value) {
    return new Ballot(term, votedFor, stopToken, value, snapshot);
  }

  public Ballot withSnapshot(Position position) {
    return new Ballot(term, votedFor, stopToken, diverged, position);
  }
}
