package io.anabranch.raft;

import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.raft.RaftMessage.Accepted;
import io.anabranch.raft.RaftMessage.Append;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.RaftMessage.Goodbye;
import io.anabranch.raft.RaftMessage.HoldToken;
import io.anabranch.raft.RaftMessage.InTerm;
import io.anabranch.raft.RaftMessage.NewerTerm;
import io.anabranch.raft.RaftMessage.PortCheck;
import io.anabranch.raft.RaftMessage.Probe;
import io.anabranch.raft.RaftMessage.Rejected;
import io.anabranch.raft.RaftMessage.Report;
import io.anabranch.raft.RaftMessage.SnapshotDamaged;
import io.anabranch.raft.RaftMessage.SnapshotDone;
import io.anabranch.raft.RaftMessage.SnapshotInUse;
import io.anabranch.raft.RaftMessage.TakeOver;
import io.anabranch.raft.RaftMessage.Timing;
import io.anabranch.raft.RaftMessage.TokenHeld;
import io.anabranch.raft.RaftMessage.Vote;
import io.anabranch.raft.RaftMessage.VoteRequest;
import io.anabranch.raft.log.Landmarks;
import io.anabranch.raft.log.Position;
import io.anabranch.raft.log.RaftLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a group: its term and its role. All of it runs on the strand. */
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);

  final RaftConfig config;
  final Scheduler scheduler;
  final Transport transport;
  final Strand strand;
  final RaftLog log;
  final Applier<?> applier;
  final SnapshotLender snapshots;
  final Inspection inspection;
  final Rewind rewind;
  final Roster roster;
  final GroupIdentity identity;
  final Lineage lineage;
  final LeadersHistory history;
  final Admission admission;
  final Voter voter;
  final Health health;
  final SnapshotFetcher fetcher;
  final Delays delays;
  final DelayProbe delayProbe;
  private final StateMachine<?> machine;
  private final Compaction compaction;
  private final List<CompletableFuture<Void>> awaitingSuccessor = new ArrayList<>();
  private @Nullable Leadership leadership;
  private @Nullable Following following;
  private long commitIndex;
  private long ticks;
  private int inviterDelayMicros;
  private boolean peerAway = true;
  private boolean withdrawn;

  Replica(
      RaftConfig config,
      Transport transport,
      Scheduler scheduler,
      Strand strand,
      RaftLog log,
      Applier<?> applier,
      StateMachine<?> machine,
      FileTransfer files,
      LeadersHistory history) {
    this.history = history;
    this.config = config;
    this.transport = transport;
    this.scheduler = scheduler;
    this.strand = strand;
    this.log = log;
    this.applier = applier;
    this.machine = machine;
    commitIndex = log.terms().baseIndex();
    health = new Health(this, machine);
    voter = new Voter(this, machine);
    roster = new Roster(config, log);
    identity = new GroupIdentity(log, roster);
    lineage = new Lineage(this);
    admission = new Admission(this);
    snapshots = new SnapshotLender(this, machine);
    inspection = new Inspection(this, machine);
    rewind = new Rewind(this, machine);
    fetcher = new SnapshotFetcher(this, machine, files);
    compaction = new Compaction(this, machine);
    delays = new Delays(roster.majority() - 1);
    delayProbe = new DelayProbe(this, delays);
  }

  void start() {
    log.onSynced(this::synced);
    applier.onProgress(() -> {
      if (leadership != null) {
        leadership.sharedReads().applied();
        leadership.handover().advance();
      } else if (following != null) {
        following.reads.pass();
      }
    });
    if (log.ballot().diverged()) {
      applier.discard();
    }
    if (roster.peers().isEmpty()) {
      voter.stand(false);
    }
    tick();
  }

  long term() {
    return log.ballot().term();
  }

  long commitIndex() {
    return commitIndex;
  }

  /** Returns whether a voter was away, when this replica last knew. */
  boolean peerAway() {
    return leadership == null ? peerAway : leadership.peerAway();
  }

  boolean leads() {
    return leadership != null;
  }

  @Nullable Following following() {
    return following;
  }

  /** Returns the leader that this replica follows, if it has been heard from lately. */
  @Nullable NodeId liveLeader() {
    return following != null && following.leaderIsAlive() ? following.leader : null;
  }

  void send(NodeId peer, RaftMessage message) {
    transport.send(peer, config.group(), message);
  }

  /** Sends to the leader that this replica follows, on that one's own connection. */
  void answer(NodeId leader, RaftMessage message) {
    transport.sendBack(leader, config.group(), message);
  }

  void receive(NodeId peer, RaftMessage message) {
    switch (message) {
      case Probe probe -> admission.answer(peer, probe);
      case Report report -> admission.hear(peer, report);
      case HoldToken hold -> admission.hold(peer, hold);
      case TokenHeld held -> admission.held(peer, held);
      case Timing timing -> delayProbe.hear(peer, timing);
      case SnapshotInUse _ -> snapshots.renew(peer);
      case SnapshotDone _ -> snapshots.release(peer);
      case SnapshotDamaged _ -> {
        snapshots.release(peer);
        inspection.start();
      }
      case RaftMessage.Refilled _ -> inspection.startWhenFit();
      case VoteRequest request when !identity.hear(peer, request.groupId()) -> {}
      case VoteRequest request when !lineage.hear(peer, request.landmarks()) -> {}
      case Append append when !identity.mayFollow(peer, append.groupId()) -> {}
      case VoteRequest request -> voter.considerVote(peer, request);
      case RaftMessage.NewerMembership newer -> hearOf(newer.membership());
      case Vote vote -> voter.count(peer, vote);
      case InTerm inTerm -> receiveInTerm(peer, inTerm);
    }
  }

  private void receiveInTerm(NodeId peer, InTerm message) {
    if (message instanceof Append append && append.membership() != null) {
      hearOf(append.membership());
    }
    if (!admission.participates()) {
      return;
    }
    if (message.term() < term()) {
      if (message instanceof Append) {
        send(peer, new NewerTerm(term()));
      }
      return;
    }
    if (message.term() > term()) {
      enterTerm(message.term(), null);
    }
    switch (message) {
      case Append append -> follow(peer, append);
      case InTerm _ when leadership != null && !leadership.replicatesTo(peer) -> {}
      case Accepted answer when leadership != null ->
          leadership.answered(peer, pipeline -> pipeline.accepted(answer));
      case Rejected answer when leadership != null ->
          leadership.answered(peer, pipeline -> pipeline.rejected(answer));
      case PortCheck _ when leadership != null -> leadership.pipeline(peer).portChecked();
      case RaftMessage.ReadQuestion question when leadership != null ->
          leadership.hear(peer, question);
      case RaftMessage.ReadAnswer answer when following != null -> following.hear(answer);
      case Goodbye _ when leadership != null -> leadership.answered(peer, Pipeline::left);
      case TakeOver invitation -> {
        inviterDelayMicros = invitation.delayMicros();
        applyNow();
        voter.stand(true);
      }
      default -> {}
    }
  }

  private void follow(NodeId leader, Append append) {
    voter.resetTimer();
    voter.abandonElection();
    identity.adopt(append.groupId());
    peerAway = append.peerAway();
    admission.heardOfLog(append.previous());
    if (following != null) {
      following.append(append);
      return;
    }
    LOG.info("{} follows {} in group {}, term {}", config.self(), leader, config.group(), term());
    voter.tookPart();
    lineage.joined();
    following = new Following(this, leader);
    following.append(append);
    health.publishStatus();
    successorSettled();
  }

  /** A leader's own membership outranks those of all earlier leaders. */
  void hearOf(Membership theirs) {
    if (theirs.isAfter(roster.members())
        && (leadership == null || theirs.stamp().term() > term())) {
      resign();
      takeMembership(theirs);
    }
  }

  void takeMembership(Membership next) {
    voter.abandonElection();
    boolean sameVoters = next.hasVotersOf(roster.members());
    roster.save(next);
    if (!sameVoters) {
      admission.membershipChanged();
    }
  }

  /** Leaves any role, and records the term and this replica's vote in it. */
  void enterTerm(long newTerm, @Nullable NodeId vote) {
    voter.abandonElection();
    stopFollowing();
    log.save(log.ballot().withVote(newTerm, vote));
    resign();
  }

  private void stopFollowing() {
    if (following != null) {
      following.reads.refuseAll();
      following = null;
    }
  }

  /** Returns the followers that share this leader's reads. */
  List<NodeId> readers() {
    return leadership == null ? List.of() : leadership.sharedReads().readers();
  }

  void voteForSelf(long newTerm) {
    voter.tookPart();
    voter.resetTimer();
    stopFollowing();
    log.save(log.ballot().withVote(newTerm, config.self()));
  }

  void lead(boolean invited) {
    LOG.info("{} leads group {} in term {}", config.self(), config.group(), term());
    voter.abandonElection();
    lineage.joined();
    if (knownCommitted() > log.last().index()) {
      // Only an override lets it stand without these entries. The state is the best that is left.
      log.startAfter(new Position(term(), knownCommitted()));
    }
    leadership =
        new Leadership(
            this,
            new PlacementPolicy(
                config.preferredLeader(),
                machine.needsWorkToServe(),
                invited ? inviterDelayMicros : 0));
    leadership.start();
    health.publishStatus();
  }

  void resign() {
    Leadership ending = leadership;
    if (ending != null) {
      LOG.info("{} no longer leads group {}", config.self(), config.group());
      leadership = null;
      voter.resetTimer();
      health.publishStatus();
      ending.end();
    }
  }

  private void tick() {
    if (withdrawn) {
      return;
    }
    strand.schedule(Ticks.untilNext(config.self(), scheduler.nanos()), this::tick);
    applier.tick();
    health.lookAtDisk();
    delayProbe.tick();
    if (following != null) {
      following.tick();
    }
    if (leadership == null) {
      voter.tick();
    } else if (!leadership.tick()) {
      resign();
    }
    admission.tick();
    lineage.tick();
    snapshots.tick();
    if (!rewind.running()) {
      inspection.tick(!fetcher.running() && health.fitness() == Fitness.READY);
    }
    if (!fetcher.running()) {
      rewind.tick();
    }
    if (!rewind.running()) {
      fetcher.tick(liveLeader());
    }
    if (++ticks % Ticks.SECOND == 0 && !applier.needsSnapshot()) {
      compaction.run(
          Math.min(
              snapshots.pinned(),
              leadership == null ? Long.MAX_VALUE : leadership.followersNeedAfter()));
    }
    health.tick();
  }

  private void synced() {
    commit(commitIndex);
    if (leadership != null) {
      leadership.advance();
    } else if (following != null) {
      following.synced();
    }
  }

  void applyNow() {
    if (following != null) {
      following.commit();
    }
  }

  /**
   * A leader applies what its followers have synced without waiting for its own disk. Anyone else
   * waits, so that no crash leaves a state that the log on disk contradicts.
   */
  void commit(long index) {
    commitIndex = Math.max(commitIndex, index);
    applier.applyThrough(
        leadership != null && leadership.firstEntrySynced()
            ? commitIndex
            : Math.min(commitIndex, log.syncedIndex()));
  }

  /** Returns the highest index that this replica's log or state shows to be committed. */
  long knownCommitted() {
    return Math.max(
        Math.max(commitIndex, log.terms().baseIndex()),
        log.ballot().diverged() ? 0 : applier.appliedIndex());
  }

  /** Gives up the state, and the log from an index at which the group has another entry. */
  void divergeAt(long index) {
    LOG.error(
        "Group {} went on without commands that this replica applied; its state will be replaced",
        config.group());
    giveUpFrom(index);
  }

  /** Gives up the state and the log, if there are any, since they may be another cluster's. */
  void disown() {
    if (log.last().index() > 0 || applier.appliedIndex() > 0) {
      LOG.warn("This replica's data does not name group {}, and will be replaced", config.group());
      giveUpFrom(0);
    }
  }

  private void giveUpFrom(long index) {
    log.save(log.ballot().withDiverged(true));
    log.startAfter(
        index <= log.terms().baseIndex()
            ? Position.START
            : log.terms().at(Math.min(index - 1, log.last().index())));
    commitIndex = log.terms().baseIndex();
    rewind.cancel();
    applier.discard();
  }

  void refetch(String reason) {
    LOG.warn("Group {} gives up this replica's state: {}", config.group(), reason);
    rewind.cancel();
    applier.discard();
    resign();
  }

  boolean wantsSnapshot() {
    return needsSnapshot() || machine.wantsSnapshot();
  }

  boolean needsSnapshot() {
    return applier.needsSnapshot() || (following != null && following.beyondLog());
  }

  /** Unless only the state machine asks for it, the group is short of a replica until it comes. */
  Priority snapshotPriority() {
    return needsSnapshot() ? Priority.AWAITED : machine.snapshotPriority();
  }

  void installed(Position position, Landmarks landmarks) {
    inspection.installed();
    rewind.cancel();
    if (!log.terms().contains(position)) {
      log.startAfter(position);
    }
    log.save(log.ballot().withDiverged(false).withLandmarks(landmarks));
    if (following != null) {
      following.installed();
    }
    commit(position.index());
  }

  /** Returns the leadership of a term whose state machine has been told of it. */
  Optional<Leadership> serving(long inTerm) {
    return inTerm == term() && applier.serving()
        ? Optional.ofNullable(leadership)
        : Optional.empty();
  }

  void handOver(CompletableFuture<Void> done) {
    if (leadership != null && leadership.handover().possible()) {
      awaitingSuccessor.add(done);
      leadership
          .handover()
          .request(() ->
              strand.schedule(
                  Ticks.LENGTH.multipliedBy(2L * Ticks.HANDOVER), this::successorSettled));
    } else {
      done.complete(null);
    }
  }

  /** Returns whether this replica leads well, and a better successor is worth waiting for. */
  boolean awaitsWarmSuccessor() {
    return leadership != null
        && health.fitness() == Fitness.READY
        && leadership.handover().onlyColdSuccessors();
  }

  private void successorSettled() {
    var waiting = List.copyOf(awaitingSuccessor);
    awaitingSuccessor.clear();
    waiting.forEach(done -> done.complete(null));
  }

  /**
   * Leaves the protocol for good, and returns the work that is still touching the state machine.
   */
  CompletableFuture<?> withdraw() {
    NodeId holder = leadership == null ? liveLeader() : leadership.closestFollower();
    if (following != null) {
      answer(following.leader, new Goodbye(term()));
    }
    withdrawn = true;
    resign();
    stopFollowing();
    applier.discard();
    successorSettled();
    return CompletableFuture.allOf(
        admission.leave(holder), fetcher.close(), rewind.close(), quiet());
  }

  /** Completes when no flush or checkpoint is touching the state machine. */
  CompletableFuture<?> quiet() {
    return CompletableFuture.allOf(compaction.quiet(), snapshots.quiet(), inspection.quiet());
  }
}
