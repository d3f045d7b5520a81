package io.anabranch.raft;

import io.anabranch.net.Message;
import io.anabranch.raft.RaftMessage.Round;

/** Tells the messages of an election apart, for scenarios outside this package. */
public enum Canvass {
  PRE_VOTE_REQUEST,
  VOTE_REQUEST,
  VOTE,
  /** Tells a rival that it has lost. */
  APPEND,
  /** Invites a successor to stand. */
  TAKE_OVER,
  OTHER;

  public static Canvass of(Message message) {
    return switch (message) {
      case RaftMessage.VoteRequest request ->
          request.round() == Round.PRE_VOTE ? PRE_VOTE_REQUEST : VOTE_REQUEST;
      case RaftMessage.Vote vote when vote.round() == Round.VOTE -> VOTE;
      case RaftMessage.Append _ -> APPEND;
      case RaftMessage.TakeOver _ -> TAKE_OVER;
      default -> OTHER;
    };
  }
}
