package io.anabranch.raft.log;

import io.anabranch.net.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * What a replica must remember besides its log.
 *
 * @param stopToken written by a clean stop, and honoured once by the peer that holds its twin
 * @param diverged the state holds commands that the group dropped when an operator overrode the
 *     gate
 */
public record Ballot(
    long term, @Nullable NodeId votedFor, @Nullable Long stopToken, boolean diverged) {
  static final Ballot BLANK = new Ballot(0, null, null, false);

  public Ballot withVote(long newTerm, @Nullable NodeId vote) {
    return new Ballot(newTerm, vote, null, diverged);
  }

  public Ballot withStopToken(long token) {
    return new Ballot(term, votedFor, token, diverged);
  }

  public Ballot withDiverged(boolean value) {
    return new Ballot(term, votedFor, stopToken, value);
  }
}
