package io.anabranch.raft;

import io.anabranch.base.WireTag;
import io.anabranch.net.Lane;
import io.anabranch.net.Membership;
import io.anabranch.net.Message;
import io.anabranch.raft.log.Entry;
import io.anabranch.raft.log.GroupId;
import io.anabranch.raft.log.Landmarks;
import io.anabranch.raft.log.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What the replicas of a group tell each other. Any of it may be lost, late or repeated. */
sealed interface RaftMessage extends Message {
  /**
   * One lane for all, so that the probes of a restart open the connections that a new leader needs.
   */
  @Override
  default Lane lane() {
    return Lane.REPLICATION;
  }

  /** A message of Raft proper, which moves its receiver to the sender's term. */
  sealed interface InTerm extends RaftMessage {
    long term();
  }

  /** How able a replica is to lead, from best to worst. */
  enum Fitness {
    @WireTag(0x066f91)
    READY,
    @WireTag(0xdb31b0)
    SHORT_OF_DISK,
    /** A write to the log has not returned for seconds. */
    @WireTag(0x3d91a7)
    HUNG_DISK,
    /** Some of the state's files are damaged, which no work has run into yet. */
    @WireTag(0x4a04d8)
    DAMAGED,
    @WireTag(0x506b9d)
    STALLED,
    /** The state machine's loop is stuck in one task. */
    @WireTag(0xbee587)
    BLOCKED,
    @WireTag(0x7770c9)
    NEEDS_SNAPSHOT,
    @WireTag(0x6f6be1)
    CANNOT_WRITE
  }

  /**
   * What a replica says of itself, from which the lead is placed.
   *
   * @param cold it is still {@linkplain RaftGroup#coldUntil getting ready} to lead at full speed
   * @param unfinishedWork see {@link StateMachine#unfinishedWork}
   * @param delayMicros see {@link Delays}
   * @param starved its machine has no room for one more leader
   * @param presentMicros its delay as a follower, if the other is one that it has led with
   */
  record Condition(
      Fitness fitness,
      boolean cold,
      int unfinishedWork,
      int delayMicros,
      boolean starved,
      @Nullable Integer presentMicros) {
    /** Leaves out how it has led. */
    Condition present() {
      return presentMicros == null
          ? this
          : new Condition(fitness, cold, unfinishedWork, presentMicros, starved, null);
    }
  }

  /** The rounds of an election. */
  enum Round {
    /** Would you vote for me? Changes nobody's term. */
    @WireTag(0x2338e7)
    PRE_VOTE,
    @WireTag(0x6c0f2c)
    VOTE,
    /** Do you still remember your vote? */
    @WireTag(0x21c56b)
    CONFIRM
  }

  /**
   * Entries, or with none a heartbeat.
   *
   * @param serial rises with each message, so that an answer shows how recent it is
   * @param oldest the leader has no entries before these, so a mismatch calls for a snapshot
   * @param outranked another follower would make a better leader, and should stand first
   * @param peerAway a voter is not answering, so the log should be kept for it
   * @param membership the leader's, unless the follower is known to have it
   */
  record Append(
      long term,
      long serial,
      Position previous,
      List<Entry> entries,
      long commit,
      boolean oldest,
      boolean outranked,
      boolean peerAway,
      GroupId groupId,
      @Nullable Membership membership)
      implements InTerm {}

  /**
   * The follower's log matches the leader's through {@code held}, and durably through {@code
   * synced}.
   *
   * @param membership the latest that it has saved
   * @param recovered its restart gate is open
   */
  record Accepted(
      long term,
      long serial,
      long held,
      long synced,
      long applied,
      Condition condition,
      Membership.Stamp membership,
      boolean recovered)
      implements InTerm {}

  /** The follower lacks the previous entry. Its log may match through {@code hint}. */
  record Rejected(long term, long serial, long hint) implements InTerm {}

  /**
   * @param invited the leader asked for this election, so its followers need not defend it
   */
  record VoteRequest(
      long term,
      Round round,
      Position last,
      boolean invited,
      @Nullable GroupId groupId,
      Landmarks landmarks,
      Membership membership)
      implements RaftMessage {}

  record Vote(long term, Round round) implements RaftMessage {}

  /** Tells a candidate why it gets no vote. */
  record NewerMembership(Membership membership) implements RaftMessage {}

  /** Tells a replica that is behind which term it is. */
  record NewerTerm(long term) implements InTerm {}

  /**
   * The leader asks a follower that holds its whole log to stand for election now.
   *
   * @param delayMicros the leader's own {@link Delays}, which the load may pass on with the lead
   */
  record TakeOver(long term, int delayMicros) implements InTerm {}

  /**
   * Lets any two replicas time their round trip, each by its own clock.
   *
   * @param echoNanos the last time that the receiver sent, plus how long the sender has held it
   */
  record Timing(long sentNanos, @Nullable Long echoNanos) implements RaftMessage {}

  /**
   * Shows a leader that its port is open, as gateways need it to be. A follower's answers cannot,
   * since they travel on the connection that the leader opened.
   */
  record PortCheck(long term) implements InTerm {}

  /**
   * A follower asks what its reads must show. It is still in the term, so where the two make a
   * majority, no other replica led when those reads came.
   *
   * @param reads how many wait for the answer
   */
  record ReadQuestion(long term, long nonce, int reads) implements InTerm {}

  /**
   * Answers such a question.
   *
   * @param index the leader has applied the log through it, and had committed no more when the
   *     question came; null if the reads must go to the leader
   */
  record ReadAnswer(long term, long nonce, @Nullable Long index) implements InTerm {}

  /** A follower is stopping, so it is no use as a successor. */
  record Goodbye(long term) implements InTerm {}

  /** A restarted replica asks where a peer stands. */
  record Probe(long nonce, @Nullable Long stopToken) implements RaftMessage {}

  /**
   * Answers a probe.
   *
   * @param life changes when the sender restarts
   * @param trusted the sender's term is at least any that it was in before it restarted
   * @param vouches the probe's token is the one that its sender left at its last stop
   */
  record Report(
      long nonce,
      long life,
      long term,
      Position last,
      boolean trusted,
      boolean leads,
      boolean vouches,
      @Nullable GroupId groupId,
      Landmarks landmarks,
      Membership membership)
      implements RaftMessage {}

  record HoldToken(long token) implements RaftMessage {}

  record TokenHeld(long token) implements RaftMessage {}

  /** The sender is checking the checkpoint that it borrowed, and will need the log after it. */
  record SnapshotInUse() implements RaftMessage {}

  /** The sender has no more use for the checkpoint that it borrowed. */
  record SnapshotDone() implements RaftMessage {}

  /** The sender's copy of the checkpoint that it borrowed is damaged. */
  record SnapshotDamaged() implements RaftMessage {}

  /** The sender lost its disk, and has been filled by another peer than the receiver. */
  record Refilled() implements RaftMessage {}
}
