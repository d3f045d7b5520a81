package io.anabranch.shard.term;

import io.anabranch.base.Bytes;
import io.anabranch.base.Futures;
import io.anabranch.base.Loop;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.Wire;
import io.anabranch.base.budget.Priority;
import io.anabranch.base.budget.Turns;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState;
import io.anabranch.store.rocks.LoopReads;
import io.anabranch.store.rocks.Miss;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One spell of leadership, and the only way that a leader's parts reach the log and the loop. Once
 * it has ended none of their tasks runs again, so whatever they held in memory dies with it.
 */
public final class ShardTerm {
  /**
   * How often a leader does its periodic work. Timeouts count ticks, so a pause expires nothing.
   */
  public static final Duration TICK = Duration.ofMillis(100);

  private static final Logger LOG = LoggerFactory.getLogger(ShardTerm.class);
  private static final int BRIEF_COMMAND_BYTES = 2048;
  private static final int LARGE_BYTES = 64 << 10;

  private final long number;
  private final LocalShard shard;
  private CompletableFuture<Long> lastProposal = CompletableFuture.completedFuture(0L);

  private final Stamps stamps = new Stamps(this);
  private final Agreement agreement = new Agreement(this);
  private final Intake intake;
  private final HoldUps holdUps;
  private final AtomicLong bytesInFlight = new AtomicLong();
  private volatile boolean swapping;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();

  public ShardTerm(long number, LocalShard shard) {
    this.number = number;
    this.shard = shard;
    this.intake = new Intake(this);
    this.holdUps =
        new HoldUps(
            shard.scheduler(),
            this::obstacle,
            why -> LOG.info("A write on shard {} waited {}", shard.shard(), why));
  }

  public long number() {
    return number;
  }

  public LocalShard shard() {
    return shard;
  }

  public ShardState state() {
    return shard.state();
  }

  public Stamps stamps() {
    return stamps;
  }

  public Agreement agreement() {
    return agreement;
  }

  public Intake intake() {
    return intake;
  }

  public HoldUps holdUps() {
    return holdUps;
  }

  /** Hears whether an attempt at a switch may be holding writes. */
  public void swapping(boolean mayHold) {
    swapping = mayHold;
  }

  private Optional<String> obstacle() {
    Optional<String> task = shard.loop().longTask();
    if (task.isPresent()) {
      return Optional.of("a task in " + task.get());
    }
    if (intake.isQueueing()) {
      return Optional.of("other requests");
    }
    if (bytesInFlight() == 0) {
      return swapping ? Optional.of("a swap's decision") : Optional.empty();
    }
    RaftStatus log = shard.raft().status();
    String stage =
        log.commitIndex() > log.appliedIndex()
            ? "applying the log"
            : "a majority's disks and network";
    return Optional.of(
        stage
            + (bytesInFlight() > LARGE_BYTES ? " with large entries" : "")
            + (swapping ? " in a swap" : ""));
  }

  public long nanos() {
    return shard.scheduler().nanos();
  }

  public long epochMillis() {
    return shard.scheduler().epochMillis();
  }

  /** Returns a database that exists, or fails with 3D000. */
  public Database database(DatabaseId id) {
    return shard.database(id);
  }

  public static SqlException missingDatabase() {
    return new SqlException(SqlState.INVALID_CATALOG_NAME, "the branch does not exist");
  }

  /** Logs a command. Commands apply in this order, and if one fails then all later ones do. */
  public CompletableFuture<Long> propose(ShardCommand command) {
    return propose(command, false);
  }

  /**
   * Logs a command.
   *
   * @param fewRows whether it and its future touch only a few rows and locks
   */
  public CompletableFuture<Long> propose(ShardCommand command, boolean fewRows) {
    Bytes encoded = Wire.encode(ShardCommand.class, command);
    if (encoded.length() > RaftGroup.MAX_COMMAND_BYTES) {
      // Raft would refuse this one alone, and later commands count on all earlier ones.
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "the change is too large for a shard's log");
    }
    bytesInFlight.addAndGet(encoded.length());
    shard.proposing(encoded, command);
    boolean brief = fewRows && encoded.length() <= BRIEF_COMMAND_BYTES;
    lastProposal =
        brief ? shard.raft().proposeBrief(number, encoded) : shard.raft().propose(number, encoded);
    intake.waits();
    return lastProposal.whenComplete((_, _) -> {
      bytesInFlight.addAndGet(-encoded.length());
      intake.answered();
    });
  }

  /** Logs one of the role's own commands. */
  public CompletableFuture<Long> proposeForRole(Bytes command) {
    return propose(new ShardCommand.ForRole(command));
  }

  public long bytesInFlight() {
    return bytesInFlight.get();
  }

  /** Completes once all that has been proposed is applied, and its proposers have been told. */
  public CompletableFuture<Void> settled() {
    return lastProposal.isDone()
        ? lastProposal.thenApply(_ -> null)
        : onLoop(lastProposal).thenApply(_ -> null);
  }

  /** Completes once it is certain that no other replica led at the call. */
  public CompletableFuture<Void> confirm() {
    return counted(shard.raft().readBarrier(number));
  }

  /** Like {@link #confirm}, if what waits for it is {@linkplain Loop#executeBrief brief}. */
  public CompletableFuture<Void> confirmBrief() {
    return counted(shard.raft().readBarrierBrief(number));
  }

  private CompletableFuture<Void> counted(CompletableFuture<Void> barrier) {
    intake.waits();
    return barrier.whenComplete((_, _) -> intake.answered());
  }

  /** Runs a task after the present one, so that it never sees a step half done. */
  public void later(Runnable task) {
    shard.loop().execute(() -> run(task));
  }

  /** Like {@link #later}, for a task that is {@linkplain Loop#executeBrief brief}. */
  public void laterBrief(Runnable task) {
    shard.loop().executeBrief(() -> run(task));
  }

  public Loop.Timer schedule(Duration delay, Runnable task) {
    return shard.loop().schedule(delay, () -> run(task));
  }

  public CompletableFuture<Void> after(Duration delay) {
    var passed = new CompletableFuture<Void>();
    schedule(delay, () -> passed.complete(null));
    return passed;
  }

  /** Returns a future that follows another in a task of its own, unless the term has ended. */
  public <T> CompletableFuture<T> onLoop(CompletableFuture<T> elsewhere) {
    var here = new CompletableFuture<T>();
    elsewhere.whenComplete((value, failure) ->
        later(() -> {
          if (failure == null) {
            here.complete(value);
          } else {
            here.completeExceptionally(Futures.cause(failure));
          }
        }));
    return here;
  }

  /** Returns what has work on the loop read only from memory, for one caller. */
  public LoopReads.Tries tries() {
    return shard.store().reads().tries();
  }

  /** Completes on the loop when the work that has missed should start afresh. */
  public CompletableFuture<Void> fetch(List<Miss> misses) {
    return onLoop(shard.store().reads().fetch(misses));
  }

  /** Sends a request to the leader of a shard of this cluster. */
  public <R> CompletableFuture<R> call(int to, Request<R> request, Duration patience) {

    return onLoop(shard.router().call(to, request, patience));
  }

  boolean hasEnded() {
    return ended.isDone();
  }

  public void whenEnded(Runnable cleanUp) {
    ended.thenRun(cleanUp);
  }

  public void end() {
    ended.complete(null);
  }

  /**
   * Runs a step that many of the node's leaders may have at the same moment, in one of its {@link
   * Turns}. The turn lasts until the step's result or the end of the term.
   */
  public <T> CompletableFuture<T> inTurn(Duration patience, Supplier<CompletableFuture<T>> step) {
    var admitted = new CompletableFuture<Void>();
    CompletableFuture<T> result = admitted.thenCompose(_ -> step.get());
    Turns turns = shard.scheduler().budget().turns();
    turns.take(
        () -> Priority.AWAITED,
        patience,
        () -> {
          later(() -> admitted.complete(null));
          return CompletableFuture.anyOf(result, ended);
        });
    return result;
  }

  private void run(Runnable task) {
    if (!ended.isDone()) {
      task.run();
    }
  }
}
