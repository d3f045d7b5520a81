package io.anabranch.raft;

import io.anabranch.base.Bytes;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.RaftLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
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

  /** Barriers that share one round of heartbeats, which are those with a higher serial. */
  private record ReadRound(long serial, long index, List<CompletableFuture<Void>> barriers) {}

  private final Replica replica;
  private final RaftLog log;
  private final Applier<?> applier;
  private final Map<NodeId, Pipeline> pipelines = new LinkedHashMap<>();

  /** The pipelines that count, which are all but those to learners. */
  private final List<Pipeline> voters = new ArrayList<>();

  private final Reconfiguration reconfiguration;
  private final Handover handover;
  private final FollowerPace pace;
  private final long firstIndex;
  private final List<List<Entry>> heldBack = new ArrayList<>();
  private List<CompletableFuture<Void>> unconfirmed = new ArrayList<>();
  private @Nullable ReadRound round;
  private Membership members;
  private long nextIndex;
  private long serial;
  private boolean ended;
  private boolean peerAway = true;

  Leadership(Replica replica, PlacementPolicy policy) {
    this.replica = replica;
    log = replica.log;
    applier = replica.applier;
    firstIndex = log.last().index() + 1;
    nextIndex = firstIndex + 1;
    pace = new FollowerPace(replica.config.tuning().timesInStep());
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
    if (pace.inStep(replica.scheduler.nanos())) {
      log.appendUnhurried(entries);
    } else {
      log.append(entries);
    }
    pipelines.values().forEach(Pipeline::pump);
  }

  void readBarrier(CompletableFuture<Void> barrier) {
    replica.delayProbe.noteRead();
    unconfirmed.add(barrier);
    confirmReads();
  }

  private void confirmReads() {
    while (round != null || !unconfirmed.isEmpty()) {
      if (round == null) {
        round = new ReadRound(serial, replica.commitIndex(), unconfirmed);
        unconfirmed = new ArrayList<>();
        voters.stream()
            .filter(pipeline -> pipeline.heardWithin(Ticks.ALIVE))
            .forEach(Pipeline::heartbeat);
      }
      if (reachedByMajority(Long.MAX_VALUE, Pipeline::answeredSerial) <= round.serial()) {
        return;
      }
      ReadRound confirmed = round;
      round = null;
      applier.completeWhenApplied(confirmed.index(), confirmed.barriers());
    }
  }

  void answered(NodeId peer, Consumer<Pipeline> answer) {
    answer.accept(pipeline(peer));
    long now = replica.scheduler.nanos();
    pace.observe(
        reachedByMajority(Long.MAX_VALUE, Pipeline::match),
        reachedByMajority(0, Pipeline::match),
        now);
    if (!pace.inStep(now)) {
      log.write();
    }
    advance();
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
    boolean beat = Ticks.isBeat(replica.config.self(), replica.scheduler.nanos());
    pipelines.values().forEach(pipeline -> pipeline.tick(beat));
    peerAway = !voters.stream().allMatch(Pipeline::flowing);
    handover.tick();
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
    if (round != null) {
      unconfirmed.addAll(round.barriers());
    }
    applier.stopLeading(log.last().index(), unconfirmed);
  }
}
