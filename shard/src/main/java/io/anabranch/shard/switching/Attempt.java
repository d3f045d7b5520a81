package io.anabranch.shard.switching;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Loop;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.TransactionId;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.state.Prepared;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.shard.txn.Carryover;
import io.anabranch.shard.txn.ShardTransaction;
import io.anabranch.shard.txn.Transactions;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt at a switch, as the commits of its database meet it.
 *
 * <p>While CHECKING, a write that does not fit ends the attempt, which has not voted yet. Once
 * ARMED, such a write asks for ABORT and waits for the decision, and so does the attempt itself if
 * it stays armed too long, or if its vote was slow beside production's writes. While SWAPPING,
 * commits wait for one log entry.
 *
 * <p>A reset lets nothing commit in its tables from its first stage on, so that every transaction
 * is discarded on all its shards or on none.
 */
final class Attempt {
  /**
   * How long a write waits for a decision. If COMMIT comes at the last moment, the write still
   * waits for the swap's entry, which gets the rest of the promised 300 ms.
   */
  private static final Duration BLOCK_LIMIT = Duration.ofMillis(170);

  /**
   * The swap's entry cannot be aborted, and holds writes until it is applied. The vote's entry goes
   * the same way just before, so it stands in for it.
   */
  private static final Duration VOTE_LIMIT = Duration.ofMillis(300);

  private static final Duration ARMED_LIMIT = Duration.ofSeconds(2);

  /** A branch's shards search for misfits as they arm, so they arm further apart. */
  private static final Duration BRANCH_ARMED_LIMIT = Duration.ofSeconds(10);

  /**
   * Checking more rows in one task would hold up other writes, so the attempt gives way instead.
   */
  private static final int MAX_CHECKED_ROWS = 10_000;

  /** Others' waits for the rows that it carries are looked at in such steps. */
  private static final Duration CARGO_LOOK = Duration.ofMillis(20);

  private enum Stage {
    CHECKING,
    ARMED,
    SWAPPING,
    OVER
  }

  private final ShardTerm term;
  private final Transactions transactions;
  private final Gates gates;
  private final DatabaseId database;
  private final long switchId;
  private final long number;
  private final long startNanos;
  private final SwitchPlan plan;
  private final boolean resets;
  private final FitCheck check;
  private final CompletableFuture<Void> over = new CompletableFuture<>();

  /** The tables whose rows the swap sets, so that no other write to them fits. */
  private final Set<TableId> guarded;

  private Stage stage = Stage.CHECKING;
  private boolean inherited;
  private boolean objecting;
  private boolean metWrites;

  Attempt(
      ShardTerm term,
      Transactions transactions,
      Gates gates,
      DatabaseId database,
      SwitchRecord record,
      long number) {
    this.term = term;
    this.transactions = transactions;
    this.gates = gates;
    this.database = database;
    this.switchId = record.switchId();
    this.number = number;
    this.startNanos = term.nanos();
    this.plan = record.activePlan();
    this.resets = record.activePlan().resets();
    this.guarded = new HashSet<>(plan.repinned());
    this.check = new FitCheck(term, transactions.locks(), database, record.activePlan());
  }

  boolean is(long id, long attempt) {
    return switchId == id && number == attempt;
  }

  boolean resets() {
    return resets;
  }

  /** One that has outlasted its limit may be waiting for a shard that is down. */
  boolean aboutToSwap() {
    return term.nanos() - startNanos < ARMED_LIMIT.toNanos() && shadowsComplete();
  }

  SwitchKey key() {
    return new SwitchKey(database, switchId);
  }

  /** Completes, in a task of its own, once the attempt has swapped or ended. */
  CompletableFuture<Void> over() {
    return over;
  }

  boolean isOver() {
    return stage == Stage.OVER;
  }

  /**
   * Prepares the rows that it carries, and ends unless they stand. It comes before {@link #arm}.
   */
  CompletableFuture<Void> load(Cargoes cargoes, SwitchRecord record, Cargo cargo) {
    guarded.addAll(cargo.seen().keySet());
    watchCargo(Duration.ZERO);
    return checking()
        .thenCompose(_ ->
            stage == Stage.CHECKING
                ? cargoes.prepare(record, number, cargo)
                : CompletableFuture.completedFuture(false))
        .whenComplete((prepared, failure) -> {
          if (failure != null || !prepared) {
            end();
          }
        })
        .thenRun(() -> Failpoints.reach("switch.loaded"));
  }

  /** Gives way to whoever has waited for its rows for long, and fails them if no decision comes. */
  private void watchCargo(Duration waited) {
    if (stage != Stage.CHECKING && stage != Stage.ARMED) {
      return;
    }
    ShardTransaction rider = transactions.find(TransactionId.ofCargo(number));
    boolean holdsUp =
        rider != null && (rider.isAwaitedElsewhere() || transactions.locks().isWaitedFor(rider));
    if (rider != null && waited.compareTo(BLOCK_LIMIT) > 0) {
      transactions.locks().waits().stream()
          .filter(wait -> wait.holder().equals(rider.id()))
          .flatMap(wait -> Stream.ofNullable(transactions.find(wait.waiter())))
          .filter(waiter -> waiter.stage() == ShardTransaction.Stage.OPEN)
          .forEach(waiter ->
              transactions.doom(waiter, Carryover.overtaken(StatementRequests.UNDECIDED)));
    }
    if (waited.multipliedBy(2).compareTo(BLOCK_LIMIT) > 0) {
      object();
    }
    term.schedule(CARGO_LOOK, () -> watchCargo(holdsUp ? waited.plus(CARGO_LOOK) : Duration.ZERO));
  }

  /** Votes, if all that was logged unchecked turns out to fit. */
  CompletableFuture<Void> arm(
      long rows, Supplier<CompletableFuture<Optional<Misfit.Listing>>> misfits) {
    Failpoints.reach("switch.arming");
    return checking()
        .thenCompose(_ ->
            stage == Stage.CHECKING
                ? misfits.get()
                : CompletableFuture.completedFuture(Optional.<Misfit.Listing>empty()))
        .thenCompose(listing ->
            stage == Stage.CHECKING && listing.filter(found -> found.count() == 0).isPresent()
                ? vote(rows)
                : CompletableFuture.<Void>completedFuture(null))
        .whenComplete((_, _) -> {
          if (stage == Stage.CHECKING) {
            end();
          }
        });
  }

  /** Makes a trial's search. It never votes, and stays CHECKING for as long as all writes fit. */
  CompletableFuture<Misfit.Listing> search(Supplier<CompletableFuture<Misfit.Listing>> misfits) {
    return checking()
        .thenCompose(_ ->
            stage == Stage.CHECKING
                ? misfits.get()
                : CompletableFuture.completedFuture(Misfit.Listing.NONE));
  }

  /**
   * Completes once the shadows show all that was logged unchecked. The second wait is for checked
   * commits, which may have collided with an unchecked one that the shadows did not show yet.
   */
  private CompletableFuture<Void> checking() {
    // A swap could not translate the line of a row's writers, and no new one forms from here on.
    return transactions
        .earlyReleases()
        .settled()
        .thenCompose(_ -> term.settled())
        .thenCompose(_ -> resets ? preparedEnded() : CompletableFuture.completedFuture(null))
        .thenCompose(_ -> {
          if (stage == Stage.CHECKING && !(shadowsComplete() && preparedFit())) {
            end();
          }
          return term.settled();
        });
  }

  /**
   * A reset cannot carry over a prepared transaction that uses its tables, since that would lose
   * only some of its parts. The others go on committing, so it must not wait for a gap among them.
   */
  private CompletableFuture<Void> preparedEnded() {
    return transactions
        .prepared()
        .awaitAll(database, this::isReset)
        .acceptEither(
            term.after(ARMED_LIMIT),
            _ -> {
              if (prepared().stream().anyMatch(this::isReset)) {
                end();
              }
            });
  }

  private boolean isReset(ShardTransaction transaction) {
    return plan.resetsAny(transaction.tables());
  }

  /** Takes over an attempt that an earlier leader armed. */
  void resume() {
    inherited = true;
    Prepared record = term.state().prepared().get(TransactionId.ofCargo(number));
    if (record != null && record.rider() != null && record.rider().carried() != null) {
      guarded.addAll(record.rider().carried().tables());
    }
    prepared().forEach(transaction -> check.reclaim(transaction, transaction.writes().changes()));
    armed();
    if (record != null) {
      watchCargo(Duration.ZERO);
    }
  }

  /** Returns what a commit must wait for, or null if it may be logged in this task. */
  @Nullable CompletableFuture<Void> obstacle(
      ShardTransaction transaction, List<RowChange> changes) {
    metWrites = true;
    boolean isReset = isReset(transaction);
    if (isReset && !transaction.autocommit()) {
      // It may be prepared on a shard that is waiting for it to end, so it cannot wait here.
      throw Carryover.overtakenByReset();
    }
    if (isReset || stage == Stage.SWAPPING) {
      return blockUntil(over);
    }
    long rows = check.touching(changes);
    // No swap may come between the commit of a large transaction and the end of its drain.
    if (transaction.staging().writes() == null
        && !stopsSwitch(transaction, changes)
        && (rows == 0
            || (rows <= MAX_CHECKED_ROWS
                && shadowsComplete()
                && check.fitsFromMemory(transaction, changes)))) {
      return null;
    }
    if (stage == Stage.CHECKING) {
      end();
      return null;
    }
    object();
    var released = new CompletableFuture<Void>();
    Loop.Timer deadline =
        term.schedule(
            BLOCK_LIMIT,
            () -> {
              if (stage == Stage.ARMED) {
                released.completeExceptionally(Carryover.overtaken(StatementRequests.UNDECIDED));
              }
            });
    over.thenRun(() -> {
      deadline.cancel();
      released.complete(null);
    });
    return blockUntil(released);
  }

  /** Asks for ABORT, and carries out whatever has been decided. */
  void object() {
    if (stage == Stage.CHECKING) {
      end();
    } else if (stage == Stage.ARMED && !objecting) {
      objecting = true;
      Failpoints.reach("switch.objecting");
      term.call(
              SwitchRequests.DECISION_SHARD,
              new SwitchRequests.Decide(database, switchId, number, Outcome.ABORT),
              Router.PATIENCE)
          .whenComplete((outcome, failure) -> {
            objecting = false;
            if (failure == null) {
              finish(outcome);
            } else {
              term.schedule(ShardTerm.TICK, this::object);
            }
          });
    }
  }

  /**
   * A newer schema on another shard proves COMMIT to the leader that voted. A vote that was read
   * from the disk may be of any age, and the newer schema that of a later switch.
   */
  void sawNewerSchema() {
    if (inherited) {
      object();
    } else {
      finish(Outcome.COMMIT);
    }
  }

  void finish(Outcome outcome) {
    if (outcome == Outcome.COMMIT && stage == Stage.ARMED) {
      swap();
    } else if (outcome == Outcome.ABORT && (stage == Stage.ARMED || stage == Stage.CHECKING)) {
      Failpoints.reach("switch.disarming");
      // Whatever is let go now follows this entry in the log, so it need not wait for it.
      term.propose(
          new ShardCommand.Disarm(database, switchId, number, gates.longestBlockMicros(key())));
      end();
    }
  }

  void end() {
    if (stage != Stage.OVER) {
      stage = Stage.OVER;
      gates.remove(database, this);
      ShardTransaction rider = transactions.find(TransactionId.ofCargo(number));
      if (rider != null && rider.stage() != ShardTransaction.Stage.LOGGED) {
        transactions.doom(rider, Carryover.overtaken("Its attempt has ended."));
      }
      term.later(() -> over.complete(null));
    }
  }

  private CompletableFuture<Void> vote(long rows) {
    armed();
    long since = term.nanos();
    return term.propose(new ShardCommand.Arm(database, switchId, number, rows))
        .thenRun(() -> {
          if (term.state().switchOf(database, switchId).armedFor(number)) {
            Failpoints.reach("switch.armed");
          } else if (stage == Stage.ARMED) {
            end();
          }
        })
        .thenCompose(_ -> abortIfSlow(term.nanos() - since));
  }

  /** The vote is answered only after the decision, so no COMMIT can overtake the objection. */
  private CompletableFuture<Void> abortIfSlow(long voteNanos) {
    if (voteNanos <= VOTE_LIMIT.toNanos()
        || !metWrites
        || !database.equals(DatabaseId.PRODUCTION)) {
      return CompletableFuture.completedFuture(null);
    }
    object();
    return over.thenCompose(_ -> term.settled());
  }

  private void armed() {
    stage = Stage.ARMED;
    term.schedule(
        database.equals(DatabaseId.PRODUCTION) ? ARMED_LIMIT : BRANCH_ARMED_LIMIT, this::object);
  }

  private void swap() {
    stage = Stage.SWAPPING;
    Failpoints.reach("switch.swapping");
    term.propose(
            new ShardCommand.Swap(
                database,
                switchId,
                number,
                gates.longestBlockMicros(key()),
                term.epochMillis(),
                true))
        .thenRun(() -> {
          if (term.shard().role().database(database) != null
              && term.state().switchesOf(database).history().switchId() == switchId) {
            new Carryover(term, transactions).swapped(database, plan.change());
            Failpoints.reach("switch.swapped");
          }
          end();
        });
  }

  private CompletableFuture<Void> blockUntil(CompletableFuture<Void> released) {
    long since = term.nanos();
    return released.whenComplete((_, _) -> gates.blocked(key(), term.nanos() - since));
  }

  private boolean preparedFit() {
    return prepared().stream()
                .filter(transaction -> !transaction.id().equals(TransactionId.ofCargo(number)))
                .mapToLong(transaction -> check.touching(transaction.writes().changes()))
                .sum()
            <= MAX_CHECKED_ROWS
        && prepared().stream()
            .allMatch(transaction ->
                !stopsSwitch(transaction, transaction.writes().changes())
                    && check.fits(transaction, transaction.writes().changes()));
  }

  private boolean stopsSwitch(ShardTransaction transaction, List<RowChange> changes) {
    return (!guarded.isEmpty()
            && !transaction.id().equals(TransactionId.ofCargo(number))
            && changes.stream().anyMatch(change -> guarded.contains(change.table())))
        || term.database(database).stopsSwitch(changes, term.shard().store());
  }

  private List<ShardTransaction> prepared() {
    return transactions.prepared().all().stream()
        .filter(transaction -> transaction.database().equals(database))
        .toList();
  }

  private boolean shadowsComplete() {
    Database present = term.shard().role().database(database);
    return present != null
        && present.switchPlanned()
        && Trees.complete(term.shard().store(), present.switchTrees(plan));
  }
}
