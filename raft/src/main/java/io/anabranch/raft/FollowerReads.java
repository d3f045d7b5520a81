package io.anabranch.raft;

import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.RaftMessage.ReadAnswer;
import io.anabranch.raft.RaftMessage.ReadQuestion;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A follower's half of reads on followers. One question is on its way at a time, for all the reads
 * that came before it. They pass once the state holds all that the answer names, and nothing that
 * no answer has named.
 */
final class FollowerReads {
  /** On a quick network each read would otherwise cost the leader a question of its own. */
  private static final long QUESTION_GAP_NANOS = Duration.ofMillis(1).toNanos();

  /** Reads that get nowhere for so long are sent to the leader. */
  private static final int PATIENCE_TICKS = 2;

  private static final int MOST_WAITING = 1024;

  private record Answered(long index, List<CompletableFuture<Mark>> reads) {}

  private final Replica replica;
  private final NodeId leader;
  private final long term;
  private final Deque<Answered> answered = new ArrayDeque<>();
  private List<CompletableFuture<Mark>> unasked = new ArrayList<>();
  private List<CompletableFuture<Mark>> asked = List.of();
  private long nonce;
  private long nextQuestionNanos;
  private boolean pausing;
  private long named;
  private int stuckTicks;
  private int ticksSinceAnswer = PATIENCE_TICKS + 1;

  FollowerReads(Replica replica, NodeId leader) {
    this.replica = replica;
    this.leader = leader;
    term = replica.term();
    nextQuestionNanos = replica.scheduler.nanos();
  }

  void add(CompletableFuture<Mark> read) {
    if (unasked.size() < MOST_WAITING && isFit()) {
      unasked.add(read);
      ask();
    } else {
      refuse(List.of(read));
    }
  }

  private boolean isFit() {
    Fitness fitness = replica.health.fitness();
    return (fitness == Fitness.READY || fitness == Fitness.SHORT_OF_DISK)
        && replica.admission.isOpen()
        && replica.liveLeader() != null;
  }

  private void ask() {
    if (unasked.isEmpty() || !asked.isEmpty() || pausing) {
      return;
    }
    long now = replica.scheduler.nanos();
    if (now - nextQuestionNanos < 0) {
      pausing = true;
      replica.strand.schedule(
          Duration.ofNanos(nextQuestionNanos - now),
          () -> {
            pausing = false;
            ask();
          });
      return;
    }
    nextQuestionNanos = now + QUESTION_GAP_NANOS;
    asked = unasked;
    unasked = new ArrayList<>();
    // An answer to an earlier life's question may still be on its way, so counting would not do.
    nonce = nonce == 0 ? replica.scheduler.random().nextLong() : nonce + 1;
    replica.answer(leader, new ReadQuestion(term, nonce, asked.size()));
  }

  void hear(ReadAnswer answer) {
    if (answer.nonce() != nonce || asked.isEmpty()) {
      return;
    }
    Long index = answer.index();
    if (index == null) {
      refuse(asked);
    } else {
      named = Math.max(named, index);
      ticksSinceAnswer = 0;
      answered.add(new Answered(index, asked));
    }
    asked = List.of();
    ask();
  }

  /** Returns how far to apply. While reads come, running ahead would make them ask again. */
  long limit(long leaderCommit) {
    return ticksSinceAnswer <= PATIENCE_TICKS ? named : Math.max(named, leaderCommit);
  }

  boolean awaitEntries() {
    return !answered.isEmpty();
  }

  void pass() {
    Applier<?> applier = replica.applier;
    while (!answered.isEmpty() && applier.reached(answered.element().index())) {
      List<CompletableFuture<Mark>> reads = answered.remove().reads();
      if (applier.furthestIndex() > named) {
        unasked.addAll(reads);
        ask();
      } else {
        stuckTicks = 0;
        var mark = new Mark(term, named);
        applier.inOrder(reads.size(), () -> reads.forEach(read -> read.complete(mark)));
      }
    }
  }

  void tick() {
    ticksSinceAnswer = Math.min(ticksSinceAnswer, PATIENCE_TICKS) + 1;
    stuckTicks = unasked.isEmpty() && asked.isEmpty() && answered.isEmpty() ? 0 : stuckTicks + 1;
    if (stuckTicks > PATIENCE_TICKS) {
      refuseAll();
    }
  }

  void refuseAll() {
    answered.forEach(batch -> refuse(batch.reads()));
    refuse(asked);
    refuse(unasked);
    answered.clear();
    asked = List.of();
    unasked = new ArrayList<>();
    stuckTicks = 0;
  }

  private void refuse(List<CompletableFuture<Mark>> reads) {
    if (!reads.isEmpty()) {
      var refusal = new RaftException(RaftException.Reason.NOT_LEADER, "the leader must serve it");
      replica.applier.inOrder(
          reads.size(), () -> reads.forEach(read -> read.completeExceptionally(refusal)));
    }
  }
}
