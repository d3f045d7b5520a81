package io.anabranch.raft;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.net.History;
import io.anabranch.net.Mark;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * One replica of a replicated log. Any thread may call it. The futures of {@link #propose} and
 * {@link #readBarrier} complete on the state machine's loop, and fail with {@link RaftException}
 * soon after this replica loses its majority, so they need no timeout.
 */
public interface RaftGroup<R> extends AutoCloseable {
  int MAX_COMMAND_BYTES = 256 << 20;

  /**
   * Logs a command if this replica still leads in the term. Commands proposed from one thread are
   * logged in that order, and once one fails, every later one of that term fails too. The proposer
   * bounds how much it keeps in flight. Futures complete in log order, in the same task as the call
   * of {@link StateMachine#apply} that applied them.
   */
  CompletableFuture<R> propose(long term, Bytes command);

  /**
   * Like {@link #propose}, for a command that is {@linkplain Loop#executeBrief brief} to apply,
   * counting whatever its future runs.
   */
  CompletableFuture<R> proposeBrief(long term, Bytes command);

  /**
   * Completes once a majority has confirmed, after this call, that this replica leads in the term,
   * and it has applied all that was committed at the call. Concurrent calls share a round trip.
   */
  CompletableFuture<Void> readBarrier(long term);

  /** Like {@link #readBarrier}, if what its future runs is {@linkplain Loop#executeBrief brief}. */
  default CompletableFuture<Void> readBarrierBrief(long term) {
    return readBarrier(term);
  }

  /** Returns the followers to which this leader's callers should take their reads. Any thread. */
  List<NodeId> readers();

  /**
   * Completes once this follower has applied all that any replica had shown at the call. It gives
   * the leader's term, and an index that the leader has applied. A read may go on, {@linkplain
   * Loop#executeBrief briefly}, if the state is not beyond that. It fails soon if it cannot.
   */
  CompletableFuture<Mark> followerBarrier();

  /**
   * Completes with true only if this replica votes, and no entry that it has logged and not
   * applied, committed or not, is such a command. The test must be quick, and sees no command of
   * many entries.
   */
  CompletableFuture<Boolean> lacks(Predicate<Bytes> sought);

  /** Offers a stalled state machine its commands again. Harmless at any other time. */
  void resume();

  /** Makes a follower apply now what it knows to be committed, since somebody waits for that. */
  void applyNow();

  /** Stops applying, and installs a snapshot of the leader's that is at least as new. */
  void refetch(String reason);

  /**
   * Installs what the state machine {@linkplain StateMachine#salvage salvages}, and applies the log
   * from there, as a restart would. It needs no peer. A leader resigns.
   */
  void rewind(String reason);

  /**
   * Starts to check this replica's files, because a copy of them was damaged. If they are too, its
   * status says so, it hands over to a sound peer, and it fetches a snapshot once one is on offer.
   */
  void inspect();

  /** Like {@link #inspect}, for damage that work has run into, and that so needs no search. */
  void damaged(String finding);

  /**
   * Like {@link #damaged}, for a state that may be wrong though its files are sound. Completes when
   * a peer's has replaced it, or this replica has led for some time for lack of a better one.
   */
  CompletableFuture<Void> doubt(String reason);

  /**
   * Finishes the proposals in flight and passes leadership to the best placed peer. Completes when
   * another replica leads or the attempt has timed out, and at once on a follower.
   */
  CompletableFuture<Void> handOver();

  /**
   * Says that this replica would lead slowly until the future completes. Until then it leads only
   * when no other is as well placed, and a leader that is closing waits for it if it has to.
   */
  void coldUntil(CompletableFuture<?> warm);

  /**
   * The operator's override: lets a restarted replica vote without hearing from the peers that it
   * waits for. Writes that only those peers hold are lost.
   */
  void overrideGate();

  /**
   * Has this leader work towards these voters, for as long as it leads. Each must be running. Ask
   * again, and ask each new leader, until the answer is the membership that has settled. Replicas
   * that it leaves out may then be deleted.
   *
   * @param order higher for each new list of voters
   */
  CompletableFuture<Optional<Membership>> reconfigure(long order, List<NodeId> voters);

  /** Returns the latest membership that this replica knows of. */
  Membership membership();

  RaftStatus status();

  /** Returns how much has come of a snapshot, from its offer until it is installed or given up. */
  OptionalLong snapshotBytes();

  /**
   * Returns what a leader's machine and its majority's add to a write that meets no queue. Any
   * thread.
   */
  default Duration delay() {
    return Duration.ZERO;
  }

  History history();

  /**
   * Hands over if leading, after up to 20 s for a warm successor, and stops. Waits by the
   * scheduler, so it is not for a loop.
   */
  @Override
  void close();
}
