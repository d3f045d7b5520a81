package io.anabranch.raft;

import com.google.common.collect.Iterables;
import io.anabranch.base.Bytes;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.raft.Pacing.Pace;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.RaftLog;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A replica's time as leader in one term: replication, commitment and read barriers. */
final class Leadership {

  /** How often work that waits is looked at, if nothing else happens. */
  private static final Duration WATCH = Duration.ofMillis(10);

  /** With more idle processors than this, batches would only add latency. */
  private static final int FEW_PROCESSORS = 2;

  private final Replica replica;
  private final RaftLog log;
  private final Applier<?> applier;
  private final Map<NodeId, Pipeline> pipelines = new LinkedHashMap<>();

  /** The pipelines that count, which are all but those to learners. */
  private final List<Pipeline> voters = new ArrayList<>();

  private final Reconfiguration reconfiguration;
  private final Handover handover;
  private final Spares spares;
  private final SharedReads sharedReads;
  private final long firstIndex;
  private final List<List<Entry>> heldBack = new ArrayList<>();
  private final Deque<Barrier> unconfirmed = new ArrayDeque<>();
  private Membership members;
  private long nextIndex;
  private long serial;
  private long commitAtLastTick;
  private boolean hasProcessorsToSpare;
  private boolean watching;
  private boolean ended;
  private boolean peerAway = true;

  Leadership(Replica replica, PlacementPolicy policy) {
    this.replica = replica;
    log = replica.log;
    applier = replica.applier;
    firstIndex = log.last().index() + 1;
    nextIndex = firstIndex + 1;
    spares = new Spares(replica.scheduler.nanos());
    sharedReads = new SharedReads(replica);
    members = replica.roster.members();
    connect();
    handover = new Handover(replica, this, Collections.unmodifiableList(voters), policy);
    reconfiguration = new Reconfiguration(replica, this, firstIndex);
  }

  /** Returns the membership by which it counts. A new one comes into force once it is saved. */
  Membership members() {
    return members;
  }

  void replicateTo(Membership next) {
    members = next;
    connect();
    pipelines.values().forEach(Pipeline::heartbeat);
    advance();
  }

  private void connect() {
    pipelines.keySet().retainAll(members.all());
    for (NodeId member : members.all()) {
      if (!member.equals(replica.config.self())) {
        pipelines.computeIfAbsent(member, _ -> new Pipeline(replica, this, member, serial));
      }
    }
    voters.clear();
    members.votersBut(replica.config.self()).forEach(voter -> voters.add(pipeline(voter)));
    spares.choose(voters, members.majority());
  }

  Reconfiguration reconfiguration() {
    return reconfiguration;
  }

  boolean replicatesTo(NodeId peer) {
    return pipelines.containsKey(peer);
  }

  void start() {
    replica.identity.drawIfNone(replica.scheduler.random());
    applier.leadFrom(replica.term(), firstIndex);
    append(List.of(new Entry(replica.term(), Entry.Kind.TERM_START, Bytes.EMPTY)));
  }

  Handover handover() {
    return handover;
  }

  SharedReads sharedReads() {
    return sharedReads;
  }

  void hear(NodeId peer, RaftMessage.ReadQuestion question) {
    if (!deaf()) {
      sharedReads.hear(pipeline(peer), question, voters);
    }
  }

  long nextSerial() {
    return ++serial;
  }

  boolean ended() {
    return ended;
  }

  /** Returns whether the disk holds nothing that this term's log contradicts. */
  boolean firstEntrySynced() {
    return log.syncedIndex() >= firstIndex;
  }

  /** Logs a command's entries and returns the last one's index. */
  long propose(List<Entry> entries) {
    if (handover.underWay()) {
      heldBack.add(entries);
    } else {
      append(entries);
    }
    nextIndex += entries.size();
    return nextIndex - 1;
  }

  void releaseHeldBack() {
    heldBack.forEach(this::append);
    heldBack.clear();
  }

  private void append(List<Entry> entries) {
    long bytes = log.gather(entries);
    pipelines.values().forEach(pipeline -> pipeline.logged(bytes));
    ship();
  }

  void readBarrier(boolean brief, CompletableFuture<Void> passed) {
    replica.delayProbe.noteRead();
    sharedReads.countOwnRead();
    unconfirmed.add(new Barrier(serial, replica.commitIndex(), brief, passed));
    voters.forEach(Pipeline::barrierCame);
    confirmReads();
    ship();
  }

  /** Sends what each follower's pace allows. Entries ask for the barriers before them too. */
  void ship() {
    long now = replica.scheduler.nanos();
    spares.watch(log.writingNanos(now), now);
    for (Pipeline pipeline : pipelines.values()) {
      pipeline.pump(now);
    }
    boolean held = false;
    boolean sent = false;
    for (Pipeline voter : voters) {
      if (!unconfirmed.isEmpty()) {
        voter.ask(now);
      }
      held |= voter.flowing();
      sent |= voter.sentAll();
    }
    // Its own sync is no use before a follower's, so it takes the same batches.
    if (sent || !held) {
      log.write();
    }
    watchLater();
  }

  Pace paceOf(Pipeline pipeline, long nowNanos) {
    if (hasProcessorsToSpare) {
      return Pace.PROMPT;
    }
    return spares.includes(pipeline, nowNanos) && !handover.underWay() ? Pace.SPARE : Pace.BATCHED;
  }

  private void watchLater() {
    boolean waits =
        !unconfirmed.isEmpty()
            || (replica.commitIndex() < log.last().index()
                && !Iterables.all(voters, Pipeline::sentAll));
    if (waits && !watching) {
      watching = true;
      Barrier oldest = unconfirmed.peek();
      replica.strand.schedule(WATCH, () -> watch(oldest));
    }
  }

  private void watch(@Nullable Barrier waiting) {
    watching = false;
    if (!ended) {
      if (waiting != null && waiting.equals(unconfirmed.peek())) {
        // Entries are answered only once synced, and a read need not wait for slow disks.
        voters.stream()
            .filter(voter -> voter.flowing() && voter.pacing().unsynced() > 0)
            .forEach(Pipeline::heartbeat);
      }
      ship();
    }
  }

  private void confirmReads() {
    if (unconfirmed.isEmpty()) {
      return;
    }
    long answered = reachedByMajority(Long.MAX_VALUE, Pipeline::answeredSerial);
    var confirmed = new ArrayList<Barrier>();
    while (!unconfirmed.isEmpty() && unconfirmed.element().serial() < answered) {
      confirmed.add(unconfirmed.remove());
    }
    if (!confirmed.isEmpty()) {
      applier.passWhenApplied(confirmed);
    }
  }

  void answered(NodeId peer, Consumer<Pipeline> answer) {
    answer.accept(pipeline(peer));
    advance();
    ship();
  }

  Pipeline pipeline(NodeId peer) {
    return Objects.requireNonNull(pipelines.get(peer));
  }

  void advance() {
    long replicated = reachedByMajority(log.syncedIndex(), Pipeline::match);
    // An earlier term's entry can be overwritten even from a majority, until one of this term
    // follows it.
    if (replicated >= firstIndex) {
      replica.identity.settle();
      replica.history.committed(
          replica.term(), replicated, () -> replica.lineage.landmarksThrough(replicated));
      replica.commit(replicated);
    }
    // Commits then never wait for a read from this disk, which may be why the lead should move.
    log.keepCachedAfter(applier.appliedIndex());
    confirmReads();
    handover.advance();
  }

  private long reachedByMajority(long own, ToLongFunction<Pipeline> measure) {
    var values = new long[voters.size() + 1];
    Arrays.setAll(values, i -> i == 0 ? own : measure.applyAsLong(voters.get(i - 1)));
    Arrays.sort(values);
    return values[values.length - members.majority()];
  }

  /**
   * Returns whether no majority has answered lately, or a majority cannot connect to this node. The
   * leader then sends nothing more, so that followers which still hear it elect another. Those that
   * were only slow answer, and it goes on.
   */
  boolean deaf() {
    int heard = 1;
    int shutOut = 0;
    for (Pipeline pipeline : voters) {
      heard += pipeline.heardWithin(Ticks.ALIVE) ? 1 : 0;
      shutOut += pipeline.shutOut() ? 1 : 0;
    }
    return heard < members.majority() || shutOut >= members.majority();
  }

  /** Returns whether a majority that can write has been heard from lately. */
  boolean tick() {
    hasProcessorsToSpare = replica.scheduler.budget().idleProcessors() > FEW_PROCESSORS;
    boolean beat = Ticks.isBeat(replica.config.self(), replica.scheduler.nanos());
    ship();
    log.write();
    pipelines.values().forEach(pipeline -> pipeline.tick(beat));
    // One that is back needs the log until it has caught up, whichever replica leads by then.
    long needed = peerAway ? commitAtLastTick : 0;
    peerAway = !voters.stream().allMatch(voter -> voter.flowing() && voter.match() >= needed);
    commitAtLastTick = replica.commitIndex();
    replica.delays.majorityReports(
        voters.stream()
            .filter(Pipeline::flowing)
            .mapToInt(voter -> voter.describe().condition().delayMicros())
            .sorted()
            .limit(members.majority() - 1)
            .max()
            .orElse(0));
    handover.tick();
    sharedReads.tick(voters, hasProcessorsToSpare);
    spares.choose(voters, members.majority());
    reconfiguration.tick();
    long able =
        voters.stream()
            .filter(pipeline ->
                pipeline.heardWithin(Ticks.QUORUM_LOST)
                    && pipeline.fitness() != Fitness.CANNOT_WRITE)
            .count();
    return able + (log.failure() == null ? 1 : 0) >= members.majority();
  }

  @Nullable NodeId closestFollower() {
    return voters.stream()
        .filter(Pipeline::flowing)
        .findFirst()
        .map(pipeline -> pipeline.peer)
        .orElse(null);
  }

  boolean peerAway() {
    return peerAway;
  }

  long followersNeedAfter() {
    return pipelines.values().stream().mapToLong(Pipeline::needsAfter).min().orElse(Long.MAX_VALUE);
  }

  void end() {
    ended = true;
    replica.history.stopLeading();
    log.keepCachedAfter(Long.MAX_VALUE);
    applier.stopLeading(log.last().index(), unconfirmed);
  }
}
