package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Round;
import io.anabranch.raft.RaftMessage.Vote;
import io.anabranch.raft.RaftMessage.VoteRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * One attempt to become leader.
 *
 * <p>In a group of more than three, a voter could vote, lose its disk, and pass the restart gate on
 * the word of a majority that has not heard of this election yet. So the voters are asked a second
 * time: if each still remembers its vote, any later restart meets one of them.
 */
final class Election {
  private final Replica replica;
  private final long term;
  private final boolean invited;
  private final Set<NodeId> granted = new HashSet<>();
  private List<NodeId> asked;
  private Round round = Round.PRE_VOTE;
  private boolean abandoned;

  Election(Replica replica, boolean invited) {
    this.replica = replica;
    this.invited = invited;
    term = replica.voter.nextTerm();
    asked = replica.roster.peers();
  }

  void start() {
    if (invited) {
      advance();
    } else {
      ask(Round.PRE_VOTE);
    }
  }

  void abandon() {
    abandoned = true;
  }

  private void ask(Round next) {
    round = next;
    granted.clear();
    replica.log.whenDurable(() -> {
      if (!abandoned) {
        asked.forEach(peer ->
            replica.send(
                peer,
                new VoteRequest(
                    term,
                    next,
                    replica.log.last(),
                    invited,
                    replica.identity.id(),
                    replica.lineage.landmarks(),
                    replica.roster.members())));
        count(replica.config.self(), new Vote(term, next));
      }
    });
  }

  void count(NodeId voter, Vote vote) {
    boolean expected = asked.contains(voter) || voter.equals(replica.config.self());
    if (expected
        && vote.term() == term
        && vote.round() == round
        && granted.add(voter)
        && granted.size() == replica.roster.majority()) {
      advance();
    }
  }

  private void advance() {
    if (round == Round.PRE_VOTE) {
      replica.voteForSelf(term);
      ask(Round.VOTE);
    } else if (round == Round.VOTE && replica.roster.voters().size() > 3) {
      asked = asked.stream().filter(granted::contains).toList();
      ask(Round.CONFIRM);
    } else {
      replica.lead(invited);
    }
  }
}
