package io.anabranch.raft;

import io.anabranch.base.Bytes;
import io.anabranch.base.budget.Priority;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a group replicates. It needs no write-ahead log: after a crash it opens at some earlier
 * command and the group replays the rest. Methods run on its own loop unless they say otherwise.
 *
 * @param <R> what applying a command tells its proposer
 */
public interface StateMachine<R> {
  /** A committed command. Indexes rise, with gaps where the log holds entries of its own. */
  record Command(long index, long term, Bytes data) {}

  /** Why a leader hands over. */
  enum HandoverCause {
    /** The preferred leader is back, and can as well take over later. */
    PREFERENCE,
    /** This replica's machine adds much more to a write's time than a peer's would. */
    SLOWNESS,
    /** A peer has less {@linkplain #unfinishedWork unfinished work}. */
    UNFINISHED_WORK,
    /** {@link RaftGroup#handOver} was called, as at a clean stop. */
    REQUEST,
    /** This replica cannot apply or write, or soon will not. It waits a tick at most. */
    TROUBLE;

    /** Returns whether the state machine may decline. It is then asked again a little later. */
    public boolean canWait() {
      return this != REQUEST && this != TROUBLE;
    }
  }

  /** Where the disk has room for a snapshot. */
  enum Room {
    BESIDE_THE_STATE,
    IN_PLACE_OF_THE_STATE,
    NONE
  }

  /** Returns the index of the last command applied, or 0. Read at open and after an install. */
  long appliedIndex();

  /**
   * Applies commands in order and returns one result for each that it applied. The rest are offered
   * again in a later task. Returning none stalls the replica until {@link RaftGroup#resume}. A
   * stalled replica still logs and votes. A leader that stays stalled hands over.
   */
  List<R> apply(List<Command> commands);

  /**
   * May start brief work off the loop for the next commands, which are committed, and return its
   * end. They are then offered again, first here. The replica does not count as stalled meanwhile.
   */
  default @Nullable CompletableFuture<?> workAhead(List<Command> next) {
    return null;
  }

  /** Returns for how long its oldest read has been waiting for the disk. Any thread, and often. */
  default long readDelayNanos() {
    return 0;
  }

  /**
   * What waits for a leader's loop, its log or a majority.
   *
   * @param entered how many waits have begun in its term
   */
  record Backlog(long entered, int waiting) {
    public static final Backlog NONE = new Backlog(0, 0);
  }

  /** Returns whether its reads go to the disk just now. Any thread. */
  default boolean isCold() {
    return false;
  }

  /** Any thread, and often. */
  default Backlog backlog() {
    return Backlog.NONE;
  }

  /** This replica leads, and has applied every command that earlier leaders committed. */
  void startLeading(long term);

  /**
   * Warns a leader that it is about to hand over, which false calls off. What it proposes until the
   * future completes reaches its successor. If the handover then fails, it goes on leading.
   */
  default CompletableFuture<Boolean> beforeHandOver(HandoverCause cause) {
    return CompletableFuture.completedFuture(true);
  }

  /** Follows each {@link #startLeading}, before the proposals still in flight fail. */
  void stopLeading();

  /** Returns an applied index that a crash cannot undo; the log is trimmed to it. Any thread. */
  long durableIndex();

  /** Returns whether followers may answer reads for this leader now. Any thread. */
  default boolean allowsSharedReads() {
    return true;
  }

  /** Returns whether a peer with more room should lead, if there is one. Any thread, and often. */
  default boolean shortOfDisk() {
    return false;
  }

  /**
   * Counts the pieces of background work, such as a build or a copy, that clients wait for and that
   * this replica has yet to finish. The lead goes to a replica with fewer. A piece should count
   * from the moment that the command which asks for it is applied. Any thread, and often.
   */
  default int unfinishedWork() {
    return 0;
  }

  /**
   * Returns whether all {@linkplain #unfinishedWork unfinished work} is builds for a step that has
   * yet to be logged. They only delay that step, so the lead is in no hurry to move. Any thread.
   */
  default boolean onlyBuilds() {
    return false;
  }

  /**
   * Returns whether clients get no answers from a leader with {@linkplain #unfinishedWork
   * unfinished work}. The work then places the lead, however slow a replica is. Any thread.
   */
  default boolean needsWorkToServe() {
    return false;
  }

  /**
   * Returns whether this replica could answer nobody as leader, until it has copied its data. It
   * then gives a silent leader longer, since an election would only throw that one's copy away. Any
   * thread, and often.
   */
  default boolean awaitsFirstCopy() {
    return false;
  }

  /**
   * Returns whether the leader's state should replace this one. Unlike {@link RaftGroup#refetch} it
   * gives nothing up until the snapshot is here, so the answer may change. Any thread, and often.
   */
  default boolean wantsSnapshot() {
    return false;
  }

  /** Says who waits for the snapshot that it {@linkplain #wantsSnapshot wants}. Any thread. */
  default Priority snapshotPriority() {
    return Priority.AWAITED;
  }

  /** Says in an operator's words why it has stalled, if it knows. Any thread, and often. */
  default @Nullable String waiting() {
    return null;
  }

  /** Makes what is applied durable, because the log has grown. Runs off the loop and may block. */
  void flush();

  /**
   * Writes or links a consistent copy of the state into a folder that does not exist yet, and
   * returns the copy's applied index. Runs off the loop and may block.
   *
   * @throws DamagedStateException if damage to the state prevents it
   */
  long checkpoint(Path folder);

  /**
   * Like {@link #checkpoint}, but of the state that a crash would leave, for {@link
   * RaftGroup#rewind}.
   */
  default long salvage(Path folder) {
    return checkpoint(folder);
  }

  /**
   * Reads the whole of any replica's checkpoint, and changes nothing. Runs off the loop, may block,
   * and may outlast the group. A machine that writes each checkpoint from memory, and checks it at
   * the install, has nothing to do.
   *
   * @throws DamagedStateException if any of it is damaged
   */
  default void verify(Path checkpoint, Supplier<Priority> priority) {}

  /**
   * Replaces the state, atomically and durably, with a checkpoint. The folder is synced, lies under
   * the group's own, and may be moved away. Nothing is applied until the future completes, and an
   * earlier stall is forgotten.
   */
  CompletableFuture<Void> install(Path folder);

  /**
   * Returns how much log is worth keeping for a peer that is away, to spare it a snapshot. Runs off
   * the loop and may block.
   */
  default long logBytesForAbsentPeer() {
    return 0;
  }

  /** Says how so many more bytes of a snapshot would fit. Runs off the loop and may block. */
  default Room roomFor(long bytes) {
    return Room.BESIDE_THE_STATE;
  }

  /**
   * Replaces the state with an empty one, to free its disk, as {@link #install} would. It follows
   * only {@link Room#IN_PLACE_OF_THE_STATE}.
   */
  default CompletableFuture<Void> clear() {
    throw new UnsupportedOperationException("this state always leaves room for a snapshot");
  }
}
