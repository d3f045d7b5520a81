package io.anabranch.raft;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.raft.Pacing.Pace;
import io.anabranch.raft.RaftMessage.Accepted;
import io.anabranch.raft.RaftMessage.Append;
import io.anabranch.raft.RaftMessage.Condition;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.RaftMessage.Rejected;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.RaftLog;
import java.util.List;
import java.util.Objects;

/** A leader's stream of entries to one follower, and what it knows of that follower. */
final class Pipeline {
  private static final int WINDOW = 8;

  /** A message of this size gains nothing by waiting for more. */
  private static final int FULL_BYTES = 64 << 10;

  /** So many entries or barriers make a packet cheap, and their clients could be at work again. */
  private static final int ENOUGH_WAITING = 16;

  final NodeId peer;
  private final Replica replica;
  private final Leadership leadership;
  private final RaftLog log;

  private final Pacing pacing;

  /** What has been logged since it was last sent everything. A rewind counts as much. */
  private long backlogBytes;

  private long unaskedBarriers;
  private long readsNeed;
  private long sent;
  private long match;
  private long answeredSerial;
  private long rewoundAtSerial;
  private long applied;
  private Condition condition = new Condition(Fitness.NEEDS_SNAPSHOT, false, 0, 0, false, null);
  private Membership.Stamp membership = Membership.Stamp.FOUNDING;
  private boolean recovered;
  private boolean outranked;
  private boolean probing;
  private boolean reading;
  private int silentTicks;
  private int ticksWithoutPortCheck;
  private int idleTicks;
  private boolean idle;

  Pipeline(Replica replica, Leadership leadership, NodeId peer, long serial) {
    // A peer that was a member before may still be answering what it was sent then.
    rewoundAtSerial = serial;
    this.replica = replica;
    this.leadership = leadership;
    this.peer = peer;
    log = replica.log;
    sent = log.last().index();
    pacing = new Pacing(replica.scheduler.nanos());
  }

  Pacing pacing() {
    return pacing;
  }

  boolean wouldLeadAsWellAs(Pipeline other) {
    return recovered
        && !outranked
        && backlogBytes < FULL_BYTES
        && fitness().compareTo(other.fitness()) <= 0
        && (!condition.cold() || other.condition.cold());
  }

  long match() {
    return match;
  }

  long answeredSerial() {
    return answeredSerial;
  }

  Fitness fitness() {
    return condition.fitness();
  }

  boolean hasMembership() {
    return membership.equals(leadership.members().stamp());
  }

  /** Returns whether the follower is up, may vote, and has a state that others could copy. */
  boolean sound() {
    return flowing()
        && recovered
        && (fitness() == Fitness.READY || fitness() == Fitness.SHORT_OF_DISK);
  }

  /** Returns whether it lacks nothing that the leader had at a recent index. */
  boolean caughtUpWith(long index) {
    return sound()
        && fitness() == Fitness.READY
        && match >= index
        && applied >= replica.applier.appliedIndex() - Applier.SMALL_BACKLOG
        && hasNoMoreWork();
  }

  boolean hasNoMoreWork() {
    return condition.unfinishedWork() <= replica.health.condition().unfinishedWork();
  }

  /** A short backlog says little, since one entry may need a whole copy or build. */
  boolean hasApplied(long index) {
    return applied >= index;
  }

  PlacementPolicy.Follower describe() {
    return new PlacementPolicy.Follower(peer, condition, match, applied);
  }

  void outranked(boolean byAnother) {
    outranked = byAnother;
  }

  boolean heardWithin(int ticks) {
    return silentTicks < ticks;
  }

  void portChecked() {
    ticksWithoutPortCheck = 0;
  }

  /** Returns whether the follower has been answering, but cannot connect to this node. */
  boolean shutOut() {
    return ticksWithoutPortCheck >= Ticks.ALIVE;
  }

  /** Returns whether the follower is alive and taking entries. */
  boolean flowing() {
    return !probing && heardWithin(Ticks.ALIVE) && answeredSerial > 0;
  }

  /** Returns the index after which this follower could still use the log. */
  long needsAfter() {
    return heardWithin(Ticks.SNAPSHOT_LEASE) && !probing ? match : Long.MAX_VALUE;
  }

  void tick(boolean beat) {
    // A follower that is silent altogether says nothing of the port.
    ticksWithoutPortCheck += heardWithin(Ticks.HEARTBEAT + 1) ? 1 : 0;
    silentTicks++;
    // Entries are answered only once synced, so a follower with a slow disk needs a heartbeat too.
    boolean due = ++idleTicks >= Ticks.HEARTBEAT || silentTicks == Ticks.HEARTBEAT + 1;
    // An idle group sends one heartbeat early, which brings it into step with the node's others.
    if ((due || (idle && beat)) && !leadership.deaf()) {
      replica.transport.sendUnhurried(peer, replica.config.group(), nextHeartbeat());
      idle = true;
    }
  }

  void heartbeat() {
    if (!leadership.deaf()) {
      send(nextHeartbeat());
    }
  }

  private void send(Append message) {
    unaskedBarriers = 0;
    replica.send(peer, message);
  }

  /** It names the last entry sent, so it also uncovers a lost message or a rolled-back disk. */
  private Append nextHeartbeat() {
    if (sent < log.oldestIndex()) {
      rewind(sent);
    }
    return next(List.of());
  }

  void logged(long bytes) {
    backlogBytes += bytes;
  }

  /** Returns whether it has been sent the whole log. */
  boolean sentAll() {
    return sent >= log.last().index();
  }

  void barrierCame() {
    unaskedBarriers++;
  }

  /** Has it answer for the barriers that came since its last message, if its pace allows. */
  void ask(long nowNanos) {
    if (unaskedBarriers > 0
        && heardWithin(Ticks.ALIVE)
        && isDue(unaskedBarriers, nowNanos)
        && !leadership.deaf()) {
      Append question = nextHeartbeat();
      send(question);
      pacing.sentQuestion(question.serial(), leadership.paceOf(this, nowNanos), nowNanos);
    }
  }

  private boolean isDue(long waiting, long nowNanos) {
    Pace pace = leadership.paceOf(this, nowNanos);
    return (pace != Pace.SPARE && waiting >= ENOUGH_WAITING) || pacing.allows(pace, nowNanos);
  }

  /** Sends the log through an index whatever its pace, since its reads wait for that. */
  void sendThrough(long index) {
    readsNeed = index;
    pump(replica.scheduler.nanos());
  }

  void pump(long nowNanos) {
    while (!probing
        && !reading
        && pacing.unsynced() < WINDOW
        && sent < log.last().index()
        && sent >= log.oldestIndex()
        && (backlogBytes >= FULL_BYTES
            || sent < readsNeed
            || isDue(log.last().index() - sent, nowNanos))
        && !leadership.deaf()) {
      List<Entry> entries = log.cached(sent + 1, log.last().index());
      if (entries.isEmpty()) {
        readAndSend();
      } else {
        send(entries, nowNanos);
      }
    }
  }

  private void readAndSend() {
    long previous = sent;
    reading = true;
    log.read(
        previous + 1,
        entries -> {
          reading = false;
          if (!leadership.ended()) {
            if (!probing && sent == previous && sent >= log.oldestIndex()) {
              send(entries, replica.scheduler.nanos());
            }
            leadership.ship();
          }
        });
  }

  private void send(List<Entry> entries, long nowNanos) {
    send(next(entries));
    if (!entries.isEmpty()) {
      sent += entries.size();
      pacing.sentEntries(sent, leadership.paceOf(this, nowNanos), nowNanos);
      backlogBytes = sentAll() ? 0 : FULL_BYTES;
    }
  }

  private Append next(List<Entry> entries) {
    var message =
        new Append(
            replica.term(),
            leadership.nextSerial(),
            log.terms().at(sent),
            entries,
            replica.commitIndex(),
            sent == log.oldestIndex(),
            outranked,
            leadership.peerAway(),
            Objects.requireNonNull(replica.identity.id()),
            hasMembership() && flowing() ? null : leadership.members());
    idleTicks = 0;
    idle = false;
    return message;
  }

  void accepted(Accepted answer) {
    heard(answer.serial());
    if (answer.serial() <= rewoundAtSerial) {
      return;
    }
    applied = answer.applied();
    condition = answer.condition();
    membership = answer.membership();
    recovered = answer.recovered();
    match = Math.max(match, answer.synced());
    sent = Math.max(sent, answer.held());
    probing = false;
    backlogBytes = sentAll() ? 0 : backlogBytes;
    pacing.answered(answeredSerial, match, replica.scheduler.nanos());
  }

  void rejected(Rejected answer) {
    heard(answer.serial());
    pacing.answered(answeredSerial, 0, replica.scheduler.nanos());
    if (answer.serial() > rewoundAtSerial) {
      long before = sent;
      // The follower may have come back with an old disk, so even what it acknowledged is in doubt.
      match = Math.min(match, answer.hint());
      rewind(Math.min(answer.hint(), sent));
      if (sent < before) {
        heartbeat();
      }
    }
  }

  void left() {
    silentTicks = Math.max(silentTicks, Ticks.ALIVE);
  }

  private void heard(long serial) {
    silentTicks = 0;
    answeredSerial = Math.max(answeredSerial, serial);
  }

  private void rewind(long index) {
    sent = Math.max(index, log.oldestIndex());
    probing = true;
    pacing.forgetEntries();
    backlogBytes = FULL_BYTES;
    rewoundAtSerial = leadership.nextSerial();
  }
}
