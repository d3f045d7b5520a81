package io.anabranch.raft;

import io.anabranch.base.Bytes;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.RaftLog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
  private final List<NodeId> peers;
  private final List<Pipeline> pipelines;
  private final Handover handover;
  private final FollowerPace pace;
  private final long firstIndex;
  private final List<List<Entry>> heldBack = new ArrayList<>();
  private List<CompletableFuture<Void>> unconfirmed = new ArrayList<>();
  private @Nullable ReadRound round;
  private long nextIndex;
  private long serial;
  private boolean ended;

  Leadership(Replica replica, PlacementPolicy policy) {
    this.replica = replica;
    log = replica.log;
    applier = replica.applier;
    firstIndex = log.last().index() + 1;
    nextIndex = firstIndex + 1;
    pace = new FollowerPace(replica.config.tuning().timesInStep());
    peers = replica.config.peers();
    pipelines = peers.stream().map(peer -> new Pipeline(replica, this, peer)).toList();
    handover = new Handover(replica, this, pipelines, policy);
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
    pipelines.forEach(Pipeline::pump);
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
        pipelines.stream()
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
    return pipelines.get(peers.indexOf(peer));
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
    var values = new long[pipelines.size() + 1];
    Arrays.setAll(values, i -> i == 0 ? own : measure.applyAsLong(pipelines.get(i - 1)));
    Arrays.sort(values);
    return values[values.length - replica.config.majority()];
  }

  /**
   * Returns whether no majority has answered lately, or a majority cannot connect to this node. The
   * leader then sends nothing more, so that followers which still hear it elect another. Those that
   * were only slow answer, and it goes on.
   */
  boolean deaf() {
    int heard = 1;
    int shutOut = 0;
    for (Pipeline pipeline : pipelines) {
      heard += pipeline.heardWithin(Ticks.ALIVE) ? 1 : 0;
      shutOut += pipeline.shutOut() ? 1 : 0;
    }
    return heard < replica.config.majority() || shutOut >= replica.config.majority();
  }

  /** Returns whether a majority that can write has been heard from lately. */
  boolean tick() {
    boolean beat = Ticks.isBeat(replica.config.self(), replica.scheduler.nanos());
    pipelines.forEach(pipeline -> pipeline.tick(beat));
    handover.tick();
    long able =
        pipelines.stream()
            .filter(pipeline ->
                pipeline.heardWithin(Ticks.QUORUM_LOST)
                    && pipeline.fitness() != Fitness.CANNOT_WRITE)
            .count();
    return able + (log.failure() == null ? 1 : 0) >= replica.config.majority();
  }

  @Nullable NodeId closestFollower() {
    return pipelines.stream()
        .filter(Pipeline::flowing)
        .findFirst()
        .map(pipeline -> pipeline.peer)
        .orElse(null);
  }

  long followersNeedAfter() {
    return pipelines.stream().mapToLong(Pipeline::needsAfter).min().orElse(Long.MAX_VALUE);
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
