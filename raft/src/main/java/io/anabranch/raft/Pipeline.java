package io.anabranch.raft;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftMessage.Accepted;
import io.anabranch.raft.RaftMessage.Append;
import io.anabranch.raft.RaftMessage.Condition;
import io.anabranch.raft.RaftMessage.Fitness;
import io.anabranch.raft.RaftMessage.Rejected;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.RaftLog;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;

/** A leader's stream of entries to one follower, and what it knows of that follower. */
final class Pipeline {
  private static final int WINDOW = 8;

  final NodeId peer;
  private final Replica replica;
  private final Leadership leadership;
  private final RaftLog log;

  /** The last index of each message that is not yet synced there. */
  private final Deque<Long> inFlight = new ArrayDeque<>();

  private long sent;
  private long match;
  private long answeredSerial;
  private long rewoundAtSerial;
  private long applied;
  private Condition condition = new Condition(Fitness.NEEDS_SNAPSHOT, false, 0, 0);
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
        && condition.unfinishedWork() <= replica.condition().unfinishedWork();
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
      replica.send(peer, nextHeartbeat());
    }
  }

  /** It names the last entry sent, so it also uncovers a lost message or a rolled-back disk. */
  private Append nextHeartbeat() {
    if (sent < log.oldestIndex()) {
      rewind(sent);
    }
    return next(List.of());
  }

  void pump() {
    while (!probing
        && !reading
        && inFlight.size() < WINDOW
        && sent < log.last().index()
        && sent >= log.oldestIndex()
        && !leadership.deaf()) {
      List<Entry> entries = log.cached(sent + 1, log.last().index());
      if (entries.isEmpty()) {
        readAndSend();
      } else {
        send(entries);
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
              send(entries);
            }
            pump();
          }
        });
  }

  private void send(List<Entry> entries) {
    replica.send(peer, next(entries));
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
    if (!entries.isEmpty()) {
      sent += entries.size();
      inFlight.add(sent);
    }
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
    while (!inFlight.isEmpty() && inFlight.element() <= match) {
      inFlight.remove();
    }
    pump();
  }

  void rejected(Rejected answer) {
    heard(answer.serial());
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
    inFlight.clear();
    rewoundAtSerial = leadership.nextSerial();
  }
}
