package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.RaftMessage.NewerTerm;
import io.anabranch.raft.RaftMessage.Round;
import io.anabranch.raft.RaftMessage.Vote;
import io.anabranch.raft.RaftMessage.VoteRequest;
import io.anabranch.raft.log.Position;
import io.anabranch.raft.log.RaftLog;
import org.jspecify.annotations.Nullable;

/** Decides when a replica stands for election, and whom it votes for. For the strand. */
final class Voter {
  private final Replica replica;
  private final RaftLog log;
  private final StateMachine<?> machine;
  private @Nullable Election election;
  private int electionTicks;
  private int patience;
  private boolean coldStart = true;
  private boolean retiring;

  Voter(Replica replica, StateMachine<?> machine) {
    this.replica = replica;
    this.machine = machine;
    log = replica.log;
  }

  boolean stands() {
    return election != null;
  }

  /** Counts a tick in which this replica does not lead. */
  void tick() {
    if (++electionTicks >= patience + reluctance()) {
      stand(false);
      Following following = replica.following();
      if (following != null && following.leaderHasJustEnded()) {
        // The others may not know yet, and still defend it.
        patience = Ticks.HEARTBEAT;
      }
    }
  }

  /** Stands at the next tick, unless it lets a better candidate go first. */
  void losePatience() {
    electionTicks = Math.max(electionTicks, patience);
  }

  void count(NodeId peer, Vote vote) {
    if (election != null) {
      election.count(peer, vote);
    }
  }

  /** The replica has met a leader or stood, so its later terms need not jump. */
  void tookPart() {
    coldStart = false;
  }

  /** Returns the term in which this replica would stand. */
  long nextTerm() {
    long latest = Math.max(replica.term(), replica.roster.members().stamp().term());
    return coldStart ? TermJumps.afterColdStart(latest, replica.scheduler) : latest + 1;
  }

  void considerVote(NodeId candidate, VoteRequest request) {
    replica.hearOf(request.membership());
    replica.admission.heardOfLog(request.last());
    if (replica.roster.members().isAfter(request.membership())) {
      replica.send(candidate, new RaftMessage.NewerMembership(replica.roster.members()));
      return;
    }
    Following followed = replica.following();
    if (followed != null) {
      followed.lookForLeadersEnd();
    }
    boolean defendsLeader = !request.invited() && (replica.leads() || replica.liveLeader() != null);
    if (!replica.admission.participates() || defendsLeader) {
      return;
    }
    boolean preVote = request.round() == Round.PRE_VOTE;
    if (request.term() < replica.term() || (preVote && request.term() == replica.term())) {
      replica.send(candidate, new NewerTerm(replica.term()));
      return;
    }
    if (!preVote && request.term() > replica.term()) {
      replica.enterTerm(request.term(), null);
    }
    Following following = replica.following();
    if (following != null && !request.last().reaches(log.last())) {
      following.rivalIsBehind();
      // A spare cannot win, so the election should not also wait for this one's longer timeout.
      patience = Math.min(patience, Ticks.ELECTION_MIN);
    }
    NodeId votedFor = log.ballot().votedFor();
    boolean worthy =
        request.last().reaches(log.last()) && replica.admission.mayVoteFor(request.last());
    boolean granted =
        switch (request.round()) {
          case PRE_VOTE -> worthy && !winsTie(candidate, request.last());
          case VOTE -> worthy && (votedFor == null || votedFor.equals(candidate));
          case CONFIRM -> candidate.equals(votedFor);
        };
    if (granted) {
      if (preVote) {
        giveWay();
      } else if (request.round() == Round.VOTE) {
        resetTimer();
        abandonElection();
        log.save(log.ballot().withVote(replica.term(), candidate));
      }
      log.whenDurable(() -> replica.send(candidate, new Vote(request.term(), request.round())));
    }
  }

  /** Of two equals that stand at the same moment, one must give way, or they split the vote. */
  private boolean winsTie(NodeId rival, Position rivalLast) {
    return election != null
        && electionTicks < Ticks.HEARTBEAT
        && rivalLast.equals(log.last())
        && replica.roster.voters().indexOf(replica.config.self())
            < replica.roster.voters().indexOf(rival);
  }

  private void giveWay() {
    abandonElection();
    patience = Math.max(patience, electionTicks + Ticks.HEARTBEAT);
  }

  void stand(boolean invited) {
    resetTimer();
    if (!replica.leads() && !retiring && replica.admission.mayStand() && log.failure() == null) {
      abandonElection();
      election = new Election(replica, invited);
      election.start();
    }
  }

  void abandonElection() {
    if (election != null) {
      election.abandon();
      election = null;
    }
  }

  void resetTimer() {
    electionTicks = 0;
    patience = Ticks.ELECTION_MIN + replica.scheduler.random().nextInt(Ticks.ELECTION_SPREAD);
  }

  /**
   * The gate has learned enough. A fit preferred leader gets a head start in the first election.
   */
  void admitted(long highestTerm, boolean mayHaveVoted) {
    long newTerm = Math.max(replica.term(), highestTerm);
    replica.enterTerm(
        newTerm,
        mayHaveVoted
            ? replica.config.self()
            : newTerm == replica.term() ? log.ballot().votedFor() : null);
    resetTimer();
    if (replica.config.self().equals(replica.config.preferredLeader())
        && replica.health.fitness() == Fitness.READY) {
      patience = Ticks.HEARTBEAT + 1;
    }
  }

  /** Returns the ticks for which this replica lets better candidates go first. */
  private int reluctance() {
    Following following = replica.following();
    if (following != null && machine.awaitsFirstCopy()) {
      return Ticks.EMPTY_DELAY;
    }
    if (replica.health.fitness() != Fitness.READY) {
      return Ticks.UNFIT_DELAY;
    }
    if (following != null && following.outranked()) {
      return Ticks.OUTRANKED_DELAY;
    }
    return replica.health.isCold() ? Ticks.COLD_DELAY : 0;
  }

  /** Stands in no more elections. */
  void retire() {
    retiring = true;
    abandonElection();
  }
}
