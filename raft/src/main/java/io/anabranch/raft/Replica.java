package io.anabranch.raft;

import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Priority;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.raft.RaftMessage.Accepted;
import io.anabranch.raft.RaftMessage.Append;
import io.anabranch.raft.RaftMessage.Condition;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.RaftMessage.Goodbye;
import io.anabranch.raft.RaftMessage.HoldToken;
import io.anabranch.raft.RaftMessage.InTerm;
import io.anabranch.raft.RaftMessage.NewerTerm;
import io.anabranch.raft.RaftMessage.PortCheck;
import io.anabranch.raft.RaftMessage.Probe;
import io.anabranch.raft.RaftMessage.Rejected;
import io.anabranch.raft.RaftMessage.Report;
import io.anabranch.raft.RaftMessage.Round;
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
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One member of a group: its term, its vote and its role. All of it runs on the strand. */
final class Replica {
  private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
  private static final String LEADERLESS = "has no leader";
  private static final String ELECTED = "was elected, and is committing and applying its log";

  /** A leader whose disk falls so far behind its followers hands over, which bounds its memory. */
  private static final long MAX_UNSYNCED_BYTES = RaftGroup.MAX_COMMAND_BYTES + (64L << 20);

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
  final Delays delays;
  final DelayProbe delayProbe;
  private final StateMachine<?> machine;
  private final SnapshotFetcher fetcher;
  private final Compaction compaction;
  private final List<CompletableFuture<Void>> awaitingSuccessor = new ArrayList<>();
  private @Nullable Leadership leadership;
  private @Nullable Following following;
  private @Nullable Election election;
  private long commitIndex;
  private long ticks;
  private int electionTicks;
  private int patience;
  private int inviterDelayMicros;
  private CompletableFuture<?> warmth = CompletableFuture.completedFuture(null);
  private boolean coldStart = true;
  private boolean peerAway = true;
  private boolean diskHung;
  private boolean retiring;
  private boolean withdrawn;
  private long changingUntilTick;
  private volatile RaftStatus status;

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
    status =
        new RaftStatus(
            RaftStatus.Role.RECOVERING,
            log.ballot().term(),
            null,
            log.last().index(),
            commitIndex,
            applier.appliedIndex(),
            /* unappliedBytes= */ 0,
            /* caughtUp= */ false,
            /* changingLeader= */ false,
            "starting",
            null);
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
        leadership.handover().advance();
      }
    });
    if (log.ballot().diverged()) {
      applier.discard();
    }
    if (roster.peers().isEmpty()) {
      stand(false);
    }
    tick();
  }

  long term() {
    return log.ballot().term();
  }

  /** Returns the term in which this replica would stand. */
  long nextTerm() {
    long latest = Math.max(term(), roster.members().stamp().term());
    return coldStart ? TermJumps.afterColdStart(latest, scheduler) : latest + 1;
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

  /** Returns the leader that this replica follows, if it has been heard from lately. */
  @Nullable NodeId liveLeader() {
    return following != null && following.leaderIsAlive() ? following.leader : null;
  }

  /** Any thread. */
  RaftStatus status() {
    return status;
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
      case TokenHeld held -> admission.held(held);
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
      case VoteRequest request -> considerVote(peer, request);
      case RaftMessage.NewerMembership newer -> hearOf(newer.membership());
      case Vote vote -> {
        if (election != null) {
          election.count(peer, vote);
        }
      }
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
      case Goodbye _ when leadership != null -> leadership.answered(peer, Pipeline::left);
      case TakeOver invitation -> {
        inviterDelayMicros = invitation.delayMicros();
        applyNow();
        stand(true);
      }
      default -> {}
    }
  }

  private void follow(NodeId leader, Append append) {
    resetTimer();
    abandonElection();
    identity.adopt(append.groupId());
    peerAway = append.peerAway();
    if (following != null) {
      following.append(append);
      return;
    }
    LOG.info("{} follows {} in group {}, term {}", config.self(), leader, config.group(), term());
    coldStart = false;
    lineage.joined();
    following = new Following(this, leader);
    following.append(append);
    publishStatus();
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
    abandonElection();
    roster.save(next);
    admission.membershipChanged();
  }

  private void considerVote(NodeId candidate, VoteRequest request) {
    hearOf(request.membership());
    if (roster.members().isAfter(request.membership())) {
      send(candidate, new RaftMessage.NewerMembership(roster.members()));
      return;
    }
    boolean defendsLeader = !request.invited() && (leadership != null || liveLeader() != null);
    if (!admission.participates() || defendsLeader) {
      return;
    }
    boolean preVote = request.round() == Round.PRE_VOTE;
    if (request.term() < term() || (preVote && request.term() == term())) {
      send(candidate, new NewerTerm(term()));
      return;
    }
    if (!preVote && request.term() > term()) {
      enterTerm(request.term(), null);
    }
    if (following != null && !request.last().reaches(log.last())) {
      following.rivalIsBehind();
      // A spare cannot win, so the election should not also wait for this one's longer timeout.
      patience = Math.min(patience, Ticks.ELECTION_MIN);
    }
    NodeId votedFor = log.ballot().votedFor();
    boolean worthy = request.last().reaches(log.last()) && admission.mayVoteFor(request.last());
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
        log.save(log.ballot().withVote(term(), candidate));
      }
      log.whenDurable(() -> send(candidate, new Vote(request.term(), request.round())));
    }
  }

  /** Of two equals that stand at the same moment, one must give way, or they split the vote. */
  private boolean winsTie(NodeId rival, Position rivalLast) {
    return election != null
        && electionTicks < Ticks.HEARTBEAT
        && rivalLast.equals(log.last())
        && roster.voters().indexOf(config.self()) < roster.voters().indexOf(rival);
  }

  private void giveWay() {
    abandonElection();
    patience = Math.max(patience, electionTicks + Ticks.HEARTBEAT);
  }

  /** Leaves any role, and records the term and this replica's vote in it. */
  void enterTerm(long newTerm, @Nullable NodeId vote) {
    abandonElection();
    following = null;
    log.save(log.ballot().withVote(newTerm, vote));
    resign();
  }

  private void stand(boolean invited) {
    resetTimer();
    if (leadership == null && !retiring && admission.mayStand() && log.failure() == null) {
      abandonElection();
      election = new Election(this, invited);
      election.start();
    }
  }

  void voteForSelf(long newTerm) {
    coldStart = false;
    resetTimer();
    following = null;
    log.save(log.ballot().withVote(newTerm, config.self()));
  }

  void lead(boolean invited) {
    LOG.info("{} leads group {} in term {}", config.self(), config.group(), term());
    abandonElection();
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
    publishStatus();
  }

  private void abandonElection() {
    if (election != null) {
      election.abandon();
      election = null;
    }
  }

  void resign() {
    Leadership ending = leadership;
    if (ending != null) {
      LOG.info("{} no longer leads group {}", config.self(), config.group());
      leadership = null;
      resetTimer();
      publishStatus();
      ending.end();
    }
  }

  private void resetTimer() {
    electionTicks = 0;
    patience = Ticks.ELECTION_MIN + scheduler.random().nextInt(Ticks.ELECTION_SPREAD);
  }

  /**
   * The gate has learned enough. A fit preferred leader gets a head start in the first election.
   */
  void admitted(long highestTerm, boolean mayHaveVoted) {
    long newTerm = Math.max(term(), highestTerm);
    enterTerm(
        newTerm, mayHaveVoted ? config.self() : newTerm == term() ? log.ballot().votedFor() : null);
    resetTimer();
    if (config.self().equals(config.preferredLeader()) && fitness() == Fitness.READY) {
      patience = Ticks.HEARTBEAT + 1;
    }
  }

  private void tick() {
    if (withdrawn) {
      return;
    }
    strand.schedule(Ticks.untilNext(config.self(), scheduler.nanos()), this::tick);
    applier.tick();
    diskHung = log.tickWriting() >= Ticks.DISK_HUNG;
    delayProbe.tick();
    if (following != null) {
      following.tick();
    }
    if (leadership == null) {
      if (++electionTicks >= patience + reluctance()) {
        stand(false);
      }
    } else if (!leadership.tick()) {
      resign();
    }
    admission.tick();
    lineage.tick();
    snapshots.tick();
    if (!rewind.running()) {
      inspection.tick(!fetcher.running() && fitness() == Fitness.READY);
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
    publishStatus();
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
        && fitness() == Fitness.READY
        && leadership.handover().onlyColdSuccessors();
  }

  void coldUntil(CompletableFuture<?> warm) {
    warmth = warm;
  }

  Condition condition() {
    return new Condition(
        fitness(),
        !warmth.isDone(),
        machine.unfinishedWork(),
        leads() ? delays.leaderMicros() : delays.followerMicros());
  }

  /** Returns the ticks for which this replica lets better candidates go first. */
  private int reluctance() {
    if (following != null && machine.awaitsFirstCopy()) {
      return Ticks.EMPTY_DELAY;
    }
    if (fitness() != Fitness.READY) {
      return Ticks.UNFIT_DELAY;
    }
    if (following != null && following.outranked()) {
      return Ticks.OUTRANKED_DELAY;
    }
    return warmth.isDone() ? 0 : Ticks.COLD_DELAY;
  }

  private void successorSettled() {
    var waiting = List.copyOf(awaitingSuccessor);
    awaitingSuccessor.clear();
    waiting.forEach(done -> done.complete(null));
  }

  /** Stands in no more elections. */
  void retire() {
    retiring = true;
    abandonElection();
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
    following = null;
    applier.discard();
    successorSettled();
    return CompletableFuture.allOf(
        admission.leave(holder), fetcher.close(), rewind.close(), quiet());
  }

  /** Completes when no flush or checkpoint is touching the state machine. */
  CompletableFuture<?> quiet() {
    return CompletableFuture.allOf(compaction.quiet(), snapshots.quiet(), inspection.quiet());
  }

  Fitness fitness() {
    if (log.failure() != null || log.unsyncedBytes() > MAX_UNSYNCED_BYTES) {
      return Fitness.CANNOT_WRITE;
    }
    if (wantsSnapshot()) {
      return Fitness.NEEDS_SNAPSHOT;
    }
    if (applier.blocked()) {
      return Fitness.BLOCKED;
    }
    if (applier.stalled()) {
      return Fitness.STALLED;
    }
    if (inspection.damage() != null) {
      return Fitness.DAMAGED;
    }
    if (diskHung) {
      return Fitness.HUNG_DISK;
    }
    return machine.shortOfDisk() ? Fitness.SHORT_OF_DISK : Fitness.READY;
  }

  private void publishStatus() {
    RaftStatus.Role role =
        leadership != null
            ? RaftStatus.Role.LEADER
            : !admission.isOpen()
                ? RaftStatus.Role.RECOVERING
                : election != null ? RaftStatus.Role.CANDIDATE : RaftStatus.Role.FOLLOWER;
    String waiting = waiting();
    if (waiting == null) {
      changingUntilTick = ticks + Ticks.CHANGE_OF_LEADER;
    }
    status =
        new RaftStatus(
            role,
            term(),
            leadership != null ? config.self() : liveLeader(),
            log.last().index(),
            commitIndex,
            applier.appliedIndex(),
            log.bytesAfter(applier.appliedIndex()),
            waiting == null,
            ticks < changingUntilTick && (LEADERLESS.equals(waiting) || ELECTED.equals(waiting)),
            waiting,
            inspection.damage());
  }

  private @Nullable String waiting() {
    Optional<String> stranger = identity.problem().or(lineage::problem);
    if (leadership == null && liveLeader() == null && stranger.isPresent()) {
      return stranger.get();
    }
    return switch (fitness()) {
      case CANNOT_WRITE ->
          "cannot write its log: "
              + Objects.requireNonNullElse(log.failure(), "the disk is too slow");
      case NEEDS_SNAPSHOT ->
          "needs a snapshot from a peer"
              + (fetcher.lackOfRoom() == null ? "" : ", but " + fetcher.lackOfRoom());
      case HUNG_DISK -> "has waited for seconds for its disk to sync the log";
      case BLOCKED -> "is stuck in one task, perhaps on its disk";
      case STALLED ->
          inspection.damage() != null
              ? "cannot go on until a peer replaces its damaged files: " + inspection.damage()
              : Objects.requireNonNullElse(
                  machine.waiting(),
                  "cannot apply the command after index " + applier.appliedIndex() + " yet");
      case DAMAGED ->
          "has damaged files, and works on until a peer can replace them: " + inspection.damage();
      case READY, SHORT_OF_DISK -> {
        if (!admission.isOpen()) {
          yield admission.reason();
        } else if (leadership != null) {
          yield applier.serving() ? null : ELECTED;
        } else if (following == null || liveLeader() == null) {
          yield LEADERLESS;
        }
        yield applier.reached(following.leaderCommit() - Applier.SMALL_BACKLOG)
            ? null
            : "is catching up with the leader";
      }
    };
  }
}
