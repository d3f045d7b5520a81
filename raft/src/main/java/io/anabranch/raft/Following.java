package io.anabranch.raft;

import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Accepted;
import io.anabranch.raft.RaftMessage.Append;
import io.anabranch.raft.RaftMessage.PortCheck;
import io.anabranch.raft.RaftMessage.Rejected;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.Position;
import io.anabranch.raft.log.RaftLog;
import java.util.List;

/** A replica's time as the follower of one leader in one term. */
final class Following {
  /**
   * No client waits for a follower to apply, so it lets this many entries gather, or a tick pass.
   * They then share one wake-up of the state machine and one write to its store.
   */
  private static final int APPLY_BATCH = 256;

  final NodeId leader;
  final FollowerReads reads;
  private final Replica replica;
  private final RaftLog log;
  private long serial;
  private long held;
  private long reported;
  private long leaderCommit;
  private boolean beyondLog;
  private boolean outranked;
  private boolean leaderEnded;
  private int silentTicks;
  private int ticksSincePortCheck;

  Following(Replica replica, NodeId leader) {
    this.replica = replica;
    this.leader = leader;
    log = replica.log;
    reads = new FollowerReads(replica, leader);
  }

  /** Returns whether the entries that this replica lacks are gone from the leader's log. */
  boolean beyondLog() {
    return beyondLog;
  }

  /** Returns whether the leader knows of a follower that would make a better successor. */
  boolean outranked() {
    return outranked;
  }

  /** Says that a rival has stood with a shorter log, so waiting for it is no use. */
  void rivalIsBehind() {
    outranked = false;
  }

  long leaderCommit() {
    return leaderCommit;
  }

  void tick() {
    silentTicks++;
    lookForLeadersEnd();
    boolean due =
        ++ticksSincePortCheck >= Ticks.HEARTBEAT
            || Ticks.isBeat(replica.config.self(), replica.scheduler.nanos());
    if (due && silentTicks < Ticks.QUORUM_LOST) {
      ticksSincePortCheck = 0;
      replica.transport.sendUnhurried(
          leader, replica.config.group(), new PortCheck(replica.term()));
    }
    reads.tick();
    commitForReads();
  }

  /** A leader whose process has ended is not waited for, as one that pauses is. */
  void lookForLeadersEnd() {
    if (leaderIsAlive() && replica.transport.isDown(leader, Lane.REPLICATION)) {
      silentTicks = Ticks.ALIVE;
      leaderEnded = true;
      replica.voter.losePatience();
    }
  }

  boolean leaderHasJustEnded() {
    return leaderEnded && silentTicks < Ticks.QUORUM_LOST;
  }

  void commit() {
    replica.commit(Math.min(leaderCommit, held));
  }

  private void commitForReads() {
    replica.commit(Math.min(reads.limit(leaderCommit), held));
    reads.pass();
  }

  void hear(RaftMessage.ReadAnswer answer) {
    reads.hear(answer);
    commitForReads();
  }

  boolean leaderIsAlive() {
    return silentTicks < Ticks.ALIVE;
  }

  void append(Append message) {
    silentTicks = 0;
    leaderEnded = false;
    outranked = message.outranked();
    serial = Math.max(serial, message.serial());
    leaderCommit = Math.max(leaderCommit, message.commit());
    Position previous = message.previous();
    giveUpWhatContradicts(previous, message.entries());
    if (message.oldest()
        && previous.index() > log.last().index()
        && replica.applier.reached(previous.index())) {
      // Only the log lost these entries. The state has them, so no snapshot is needed.
      log.startAfter(previous);
    }
    // What was trimmed was committed, and nothing has contradicted it, so it matches.
    boolean matches = previous.index() < log.terms().baseIndex() || log.terms().contains(previous);
    beyondLog = !matches && message.oldest();
    if (!matches) {
      replica.answer(
          leader, new Rejected(message.term(), message.serial(), hint(previous.index())));
      return;
    }
    boolean written = store(previous.index(), message.entries());
    held = Math.max(held, previous.index() + message.entries().size());
    if (reads.awaitEntries()
        || Math.min(leaderCommit, held) - replica.commitIndex() >= APPLY_BATCH) {
      commitForReads();
    }
    if (!written) {
      acknowledge();
    }
  }

  /** After an operator's override, the group may lack what this replica knows as committed. */
  private void giveUpWhatContradicts(Position previous, List<Entry> entries) {
    long committed = replica.knownCommitted();
    for (int i = 0; i <= entries.size() && previous.index() + i <= committed; i++) {
      var theirs =
          i == 0 ? previous : new Position(entries.get(i - 1).term(), previous.index() + i);
      if (contradicts(theirs)) {
        replica.divergeAt(theirs.index());
        held = Math.min(held, log.last().index());
        reported = Math.min(reported, held);
        return;
      }
    }
  }

  /** Returns whether the leader's entry differs from the one committed here at its index. */
  private boolean contradicts(Position theirs) {
    long base = log.terms().baseIndex();
    if (theirs.index() < base) {
      return theirs.term() > log.terms().at(base).term();
    }
    if (theirs.index() > log.last().index()) {
      // Only the state has that entry, and it does not know its term.
      return TermJumps.overrideLiesBetween(log.last().term(), theirs.term());
    }
    return !log.terms().contains(theirs);
  }

  /** Skips the whole of a conflicting term, but none of what is known to be committed. */
  private long hint(long mismatch) {
    if (mismatch > log.last().index()) {
      return log.last().index();
    }
    long committed = replica.knownCommitted();
    long beforeTerm = log.terms().termStart(mismatch) - 1;
    return committed < mismatch ? Math.max(beforeTerm, committed) : beforeTerm;
  }

  private boolean store(long previous, List<Entry> entries) {
    for (int i = 0; i < entries.size(); i++) {
      long index = previous + 1 + i;
      if (index > log.terms().baseIndex()
          && !log.terms().contains(new Position(entries.get(i).term(), index))) {
        if (index <= log.last().index()) {
          log.startAfter(log.terms().at(index - 1));
        }
        log.append(entries.subList(i, entries.size()));
        return true;
      }
    }
    return false;
  }

  void synced() {
    reads.pass();
    if (Math.min(held, log.syncedIndex()) > reported) {
      acknowledge();
    }
  }

  void installed() {
    beyondLog = false;
  }

  private void acknowledge() {
    reported = Math.min(held, log.syncedIndex());
    replica.answer(
        leader,
        new Accepted(
            replica.term(),
            serial,
            held,
            reported,
            replica.applier.appliedIndex(),
            replica.health.condition(),
            replica.roster.durable(),
            replica.admission.isOpen()));
  }
}
