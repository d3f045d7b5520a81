package io.anabranch.raft;

import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.HoldToken;
import io.anabranch.raft.RaftMessage.Probe;
import io.anabranch.raft.RaftMessage.Report;
import io.anabranch.raft.RaftMessage.TokenHeld;
import io.anabranch.raft.log.Position;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How a replica joins and leaves its group: the messages of the restart gate and of stop tokens.
 */
final class Admission {
  private final Replica replica;
  private final RestartGate gate;
  private final StopTokens tokens = new StopTokens();

  /**
   * Those that have asked since the last probe. They may know of members that replaced its peers.
   */
  private final Set<NodeId> askers = new LinkedHashSet<>();

  private final long life;
  private final Departure departure;
  private final Redemption redemption;
  private boolean admitted;
  private boolean left;
  private boolean mayOverride;
  private int leaderlessTicks;

  Admission(Replica replica) {
    this.replica = replica;
    gate = new RestartGate(replica.roster, replica.scheduler.random());
    life = replica.scheduler.random().nextLong();
    departure = new Departure(replica);
    redemption = new Redemption(replica, life);
    admitted = gate.informed();
  }

  /** Returns whether the replica may answer Raft's own messages. */
  boolean participates() {
    return admitted && !left;
  }

  boolean isOpen() {
    return gate.isOpen(replica.log.last(), replica.knownCommitted());
  }

  boolean mayVoteFor(Position candidate) {
    return isOpen() || gate.vouchesFor(candidate, replica.knownCommitted());
  }

  /** An empty replica stands only in a new group, where every member is known to be as empty. */
  boolean mayStand() {
    return replica.roster.isVoter()
        && isOpen()
        && (!isEmpty() || (gate.heardAll() && !replica.log.ballot().diverged() && !awaitsData()));
  }

  /** Returns whether every voter is empty, in a group that is not new. */
  boolean awaitsData() {
    return isEmpty() && isOpen() && !mayOverride && replica.config.founded().getAsBoolean();
  }

  /** Once the data has turned up, a part of it must not pass for the whole. */
  void heardOfLog(Position last) {
    if (awaitsData() && last.index() > 0) {
      gate.closeUntil(last);
    }
  }

  private boolean isEmpty() {
    return replica.log.last().index() == 0 && replica.knownCommitted() == 0;
  }

  String reason() {
    return gate.reason(replica.knownCommitted());
  }

  void tick() {
    if (isOpen() || left || replica.liveLeader() != null) {
      leaderlessTicks = 0;
      return;
    }
    if (++leaderlessTicks % Ticks.SECOND == 0) {
      if (mayOverride && replica.lineage.problem().isEmpty()) {
        openByForce();
        return;
      }
      gate.askAgain();
    }
    probe();
  }

  private void probe() {
    var probe = new Probe(gate.nonce(), admitted ? null : redemption.token());
    if (!admitted) {
      redemption.askNotaries(this::admitOnToken);
    }
    gate.unheard().forEach(peer -> replica.send(peer, probe));
    askers.forEach(stranger -> replica.send(stranger, probe));
    askers.clear();
  }

  void membershipChanged() {
    tokens.forgetAll();
    gate.askAgain();
    // It may have become the only voter, and have nobody left to ask.
    admit(true);
  }

  void answer(NodeId peer, Probe probe) {
    if (!replica.roster.peers().contains(peer)) {
      askers.add(peer);
    }
    replica.send(
        peer,
        new Report(
            probe.nonce(),
            life,
            replica.term(),
            replica.log.last(),
            admitted,
            replica.leads(),
            tokens.redeem(peer, probe.stopToken()),
            replica.identity.id(),
            replica.lineage.landmarks(),
            replica.roster.members()));
  }

  void hear(NodeId peer, Report report) {
    if (!replica.identity.hear(peer, report.groupId())) {
      return;
    }
    long nonce = gate.nonce();
    if (report.nonce() != nonce || !replica.lineage.hear(peer, report, !admitted)) {
      return;
    }
    replica.hearOf(report.membership());
    gate.hear(peer, report);
    redemption.hear(peer, report);
    if (admitOnToken()) {
      return;
    }
    if (gate.nonce() != nonce) {
      probe();
    }
    admit(true);
  }

  private boolean admitOnToken() {
    boolean vouched = !admitted && redemption.isComplete();
    if (vouched) {
      gate.vouched();
      admit(false);
    }
    return vouched;
  }

  /** The peers get a second to answer first, since an override that is not needed can only lose. */
  void override() {
    mayOverride = true;
  }

  private void openByForce() {
    gate.override();
    admitted = true;
    replica.identity.adoptFromPeers();
    replica.voter.admitted(
        TermJumps.afterOverride(Math.max(replica.term(), gate.highestTerm()), replica.scheduler),
        true);
  }

  private void admit(boolean mayHaveVoted) {
    if (!admitted && !left && gate.informed()) {
      admitted = true;
      if (replica.identity.isAnonymous()) {
        replica.disown();
      }
      replica.identity.adoptFromPeers();
      replica.voter.admitted(gate.highestTerm(), mayHaveVoted);
    }
  }

  /**
   * Stops taking part, and leaves a stop token with a peer if it can. Completes within a few ticks.
   */
  CompletableFuture<Void> leave(@Nullable NodeId holder) {
    left = true;
    if (replica.roster.peers().isEmpty()) {
      return departure.alone();
    }
    if (holder == null
        || !isOpen()
        || !replica.roster.isVoter()
        || replica.roster.voters().size() != StopTokens.GROUP_SIZE) {
      return CompletableFuture.completedFuture(null);
    }
    return departure.from(holder);
  }

  void hold(NodeId peer, HoldToken request) {
    tokens.hold(peer, request.token());
    replica.send(peer, new TokenHeld(request.token()));
  }

  void held(NodeId peer, TokenHeld answer) {
    departure.held(peer, answer.token());
  }
}
