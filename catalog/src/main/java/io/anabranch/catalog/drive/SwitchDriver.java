package io.anabranch.catalog.drive;

import com.google.common.collect.Iterables;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.ShardRequests.ReadCatalogMarks;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.SwitchRequests.Outcome;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a task's logged {@link Switch} through build, arm, decide and swap. Merges, DDL and rebases
 * all go this way.
 *
 * <p>It keeps nothing that matters in memory. After any fault it is run again from the top, and
 * first learns how the open attempt ended by proposing ABORT, which the decision record takes only
 * if it is still empty.
 */
final class SwitchDriver {
  /** What differs between the users of a switch. */
  interface Owner {
    /**
     * Says whether to try the swap now. If not, it is asked again.
     *
     * @param build waits until every shard has built and verified its shadows
     * @throws Stopped to abandon the switch
     */
    boolean clearToSwap(Supplier<Built> build);

    /** Returns whether the shards should leave off building. */
    default boolean wantsPause(CatalogState state) {
      return false;
    }

    /** Hears that every shard has left off, and where. */
    default void paused(SwitchReport report) {}

    /**
     * Checks the plan once more, after other switches of the database have swapped.
     *
     * @throws Stopped if it is no longer the right one
     */
    default void recheck(CatalogState state, Switch change) {}

    /** Returns whether it waits for a command, so that nothing need give way to it. */
    default boolean isParked(CatalogState state) {
      return false;
    }

    /**
     * Hears that the shadows are built, and that no moment for the swap has come in a long time, or
     * that a rule refuses its cargo.
     *
     * @throws Stopped unless it is parked from here on
     */
    default void starved(Failure failure, SwitchReport report) {
      throw new Stopped(failure);
    }

    /** Ends the task, or gives it another switch, once every shard has cancelled this one. */
    default void cancelled(CatalogTerm term, Task task, Failure failure) {
      term.update(draft -> draft.fail(task, failure));
    }

    /**
     * Returns, by shard, the rows that must commit with the attempt that is about to open, if any.
     * No other swap comes in between.
     *
     * @throws Stopped if production has come to contradict them
     */
    default List<Cargo> cargo() {
      return List.of();
    }

    /** Runs once every shard has swapped, and before another switch can. It may run again. */
    default void committed() {}

    /** Records the swap and ends the task, in the update that forgets the switch. */
    void swapped(Draft draft, Switch change, SwitchReport report);
  }

  /** The state of shadows that are complete. */
  record Built(SwitchReport report, List<Misfit.Listing> misfits) {
    long misfitCount() {
      return misfits.stream().mapToLong(Misfit.Listing::count).sum();
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(SwitchDriver.class);

  static final Failure RIDER_LOST =
      Failure.of(
          new SqlException(
              SqlState.SERIALIZATION_FAILURE,
              "the transaction was rolled back because its commit took too long",
              "Its rows and its schema change waited in vain for each other, since a node failed.",
              "Run the transaction again."));

  /** A shard that has voted gives the attempt up after about this long anyway. */
  private static final Duration ARM_PATIENCE = Duration.ofSeconds(2);

  /** How often the shards of a paused switch are looked at. */
  private static final Duration PAUSED_CHECK = Duration.ofSeconds(1);

  private final Leader leader;
  private final CatalogTerm term;
  private final CutGuard cuts;
  private final Task task;
  private final DatabaseId database;
  private final Shards shards;
  private final Forecast forecast = new Forecast();
  private final Patience patience;
  private final Laps laps;

  /** The version of production's schema at which every shard last said that it was ready. */
  private long readyAtVersion;

  /** Whether the switch is planned in this run, so that no shard need be asked if it knows it. */
  private boolean unsent;

  /** Whether the shadows may have waited for a command since the shards last read their files. */
  private boolean hasStood;

  SwitchDriver(Leader leader, CutGuard cuts, Task task) {
    this.leader = leader;
    this.term = leader.term();
    this.cuts = cuts;
    this.task = task;
    this.database = task.database();
    this.shards = leader.shardsOf(database);
    this.patience = new Patience(leader.scheduler(), Patience.LIMIT);
    this.laps = new Laps(leader.scheduler());
    this.unsent = term.state().findSwitch(task).isEmpty();
    this.hasStood = !unsent;
  }

  /** Runs the switch to its end. That ends the task, unless the owner gives it another switch. */
  void run(Owner owner) {
    if (current().openAttempt() != 0 && conclude(Outcome.ABORT, owner) == Outcome.COMMIT) {
      return;
    }
    Failure failure = current().failure();
    if (failure == null) {
      try {
        swap(owner);
        return;
      } catch (Stopped stopped) {
        failure = stopped.failure();
        term.update(draft -> draft.put(task, current().failed(stopped.failure())));
      }
    }
    cancelOnShards();

    owner.cancelled(term, task, failure);
  }

  private void swap(Owner owner) {
    laps.ended("plan");
    Failpoints.reach("catalog.switch.planned");
    while (true) {
      if (owner.clearToSwap(() -> build(owner))) {
        laps.ended("build");
        Failpoints.reach("catalog.switch.built");
        Optional<Outcome> outcome =
            database.equals(DatabaseId.PRODUCTION)
                ? cuts.inTurn(
                    () -> stillReady(owner) ? Optional.of(attempt(owner)) : Optional.empty())
                : Optional.of(attempt(owner));
        if (outcome.equals(Optional.of(Outcome.COMMIT))) {
          LOG.info("A switch of {} took, in ms, {}", task.databaseName(), laps);
          return;
        }
        leader.backOff(task, current().attempts());
      } else {
        hasStood = true;
      }
    }
  }

  private Built build(Owner owner) {
    while (true) {
      leader.checkCancelled(task);
      readyAtVersion = term.state().production().current().version();
      boolean pause = owner.wantsPause(term.state());
      List<Progress> reports = look(pause, pause ? 0 : Shards.POLL_MILLIS);
      SwitchReport report = show(reports);
      if (owner.isParked(term.state()) || any(reports, Phase.BUILDING)) {
        patience.renew();
      }
      if (pause) {
        if (all(reports, Phase.PAUSED)) {
          owner.paused(report);
        }
        term.awaitUntil(state -> !owner.wantsPause(state) || state.isCancelled(task), PAUSED_CHECK);
      } else if (areReady(reports) && hasStood && !owner.isParked(term.state()) && hasOnlyCopy()) {
        // A shard that is told to go on checks its files again.
        shards.askAll(new SwitchRequests.Pause(database, current().id(), false));
        hasStood = false;
      } else if (areReady(reports)) {
        return new Built(report, reports.stream().map(Progress::misfits).toList());
      } else if (reports.stream().allMatch(shard -> isReady(shard) || isPutOff(shard))) {
        if (!owner.isParked(term.state())) {
          shards.makeWay(database);
        }
        int shard = Iterables.indexOf(reports, SwitchDriver::isPutOff);
        missed(owner, "shard " + shard + " was committing a large transaction");
      }
      int setBack =
          Iterables.indexOf(
              reports, shard -> SwitchRequests.Wait.NEW_SEARCH.equals(shard.awaited()));
      if (setBack >= 0) {
        missed(
            owner,
            "shard "
                + setBack
                + " had to search for orphans anew, after a large transaction or the delete of a parent whose children have no index for the foreign key");
      }
    }
  }

  private boolean hasOnlyCopy() {
    return database.equals(DatabaseId.PRODUCTION)
        && leader.topology().production().stream().anyMatch(replicas -> replicas.size() == 1);
  }

  /** Says that the task has been handed a switch that was built earlier. */
  void inherited() {
    hasStood = true;
  }

  /** Makes sure that every shard builds, or has paused, and returns how far they are. */
  private List<Progress> look(boolean pause, int waitMillis) {
    Switch change = current();
    List<Progress> reports = unsent ? begin(change) : watch(waitMillis);
    unsent = false;
    if (any(reports, Phase.UNKNOWN)) {
      // An earlier release may have planned what ends a leader before that has logged it.
      Repetitions.requireRoom(change.plan().change(), leader.schemaLimit().heapBytes());
      reports = begin(change);
    }
    requireAlive(reports);
    boolean differs = pause ? !all(reports, Phase.PAUSED) : any(reports, Phase.PAUSED);
    return differs
        ? shards.askAll(new SwitchRequests.Pause(database, change.id(), pause))
        : reports;
  }

  /** Looks once after the build of a switch that this task will never try to swap. */
  void tend(boolean pause) {
    show(look(pause, 0));
  }

  /** Cancels such a switch, and ends the task. */
  void abandon(Failure failure) {
    term.update(draft -> draft.put(task, current().failed(failure)));
    cancelOnShards();
    term.update(draft -> draft.fail(task, failure));
  }

  private static boolean isPutOff(Progress shard) {
    return SwitchRequests.Wait.LARGE_COMMIT.equals(shard.awaited());
  }

  /** Counts a moment that was no good, and tells the owner if that has gone on for too long. */
  private void missed(Owner owner, String obstacle) {
    if (!owner.isParked(term.state())) {
      patience
          .missed("the swap", obstacle)
          .ifPresent(failure -> owner.starved(failure, leader.board().of(task.id()).report()));
    }
  }

  private List<Progress> watch(int waitMillis) {
    return shards.askAll(new SwitchRequests.Watch(database, current().id(), waitMillis));
  }

  private static boolean areReady(List<Progress> reports) {
    return reports.stream().allMatch(SwitchDriver::isReady);
  }

  private static boolean isReady(Progress shard) {
    return shard.phase() == Phase.READY || shard.phase() == Phase.ARMED;
  }

  /**
   * After each swap the shards count their built replicas again. That is waited for in this
   * switch's turn, or a stream of other swaps could keep it from ever being ready.
   */
  private boolean stillReady(Owner owner) {
    CatalogState state = term.state();
    long version = state.production().current().version();
    if (version != current().plan().fromVersion()) {
      owner.recheck(state, current());
    }
    return version == readyAtVersion || areReady(watch(Shards.POLL_MILLIS));
  }

  private List<Progress> begin(Switch change) {
    leader
        .objection(database, shards.askAll(new ReadCatalogMarks()))
        .ifPresent(reason -> {
          throw new Stopped(Failure.refused(reason));
        });
    laps.ended("ask");
    try {
      List<Progress> reports =
          !change.differsByShard()
              ? shards.askAll(new SwitchRequests.Begin(database, change.id(), change.plan()))
              : shards.askEach(
                  shard -> new SwitchRequests.Begin(database, change.id(), change.planOf(shard)));
      laps.ended("begin");
      Failpoints.reach("catalog.switch.begun");
      return reports;
    } catch (SqlException refusal) {
      throw new Stopped(Failure.of(refusal));
    }
  }

  private void requireAlive(List<Progress> reports) {
    if (current().rider() != null && any(reports, Phase.CANCELLED)) {
      throw new Stopped(RIDER_LOST);
    }
    for (int shard = 0; shard < reports.size(); shard++) {
      Progress report = reports.get(shard);
      if (report.phase() == Phase.FAILED || report.phase() == Phase.CANCELLED) {
        throw new Stopped(
            new Failure(
                Problem.Kind.FAILED,
                SqlState.INSUFFICIENT_RESOURCES,
                "shard "
                    + shard
                    + " could not build the new tables: "
                    + Objects.requireNonNullElse(report.failure(), "it gave the change up")));
      }
    }
  }

  private Outcome attempt(Owner owner) {
    leader.checkCancelled(task);
    List<Cargo> cargo = owner.cargo();
    Switch change =
        database.equals(DatabaseId.PRODUCTION)
            ? cuts.openAttempt(this::openAttempt)
            : openAttempt();
    laps.ended("open");
    Failpoints.reach("catalog.switch.opened");
    long version =
        database.equals(DatabaseId.PRODUCTION)
            ? term.state().production().current().version()
            : change.plan().fromVersion();
    List<Shards.Answer<Progress>> votes =
        shards.pollEach(
            shard ->
                new SwitchRequests.Arm(
                    database,
                    change.id(),
                    change.openAttempt(),
                    version,
                    cargo.isEmpty() || cargo.get(shard).isEmpty() ? null : cargo.get(shard)),
            ARM_PATIENCE);
    laps.ended("arm");
    Failpoints.reach("catalog.switch.armed");
    Optional<Integer> against =
        votes.stream()
            .filter(vote -> vote.lacks(shard -> shard.phase() == Phase.ARMED))
            .map(Shards.Answer::shard)
            .findFirst();
    Outcome outcome =
        conclude(
            against.isEmpty() && !term.state().isCancelled(task) ? Outcome.COMMIT : Outcome.ABORT,
            owner);
    Optional<String> broken =
        votes.stream()
            .flatMap(vote -> vote.value().stream())
            .filter(SwitchDriver::isReady)
            .map(Progress::failure)
            .filter(Objects::nonNull)
            .findFirst();
    if (outcome == Outcome.ABORT && broken.isPresent()) {
      owner.starved(
          Failure.refused(
              "production's rows do not allow a change of rows that commits with the swap:  "
                  + broken.get()),
          leader.board().of(task.id()).report());
    } else if (outcome == Outcome.ABORT) {
      missed(
          owner,
          against.map(shard -> "shard " + shard).orElse("a shard")
              + " was slow, or met a write that is large or does not fit the new schema");
    }
    return outcome;
  }

  private Switch openAttempt() {
    return term.decide(draft -> {
      Switch opened = current().attempting(draft.nextOrder());
      draft.put(task, opened);
      return opened;
    });
  }

  /** Decides the open attempt, tells every shard, and returns the decision. */
  private Outcome conclude(Outcome proposed, Owner owner) {
    Switch change = current();
    Outcome decided =
        shards.ask(
            SwitchRequests.DECISION_SHARD,
            new SwitchRequests.Decide(database, change.id(), change.openAttempt(), proposed));
    laps.ended("decide");
    Failpoints.reach("catalog.switch.decided");
    List<CompletableFuture<Progress>> finishing =
        shards.callEach(
            new SwitchRequests.Finish(database, change.id(), change.openAttempt(), decided));
    if (decided == Outcome.COMMIT) {
      shards.witnessAfter(database, finishing);
    }
    List<Progress> finished = finishing.stream().map(leader.scheduler()::await).toList();
    // A deciding shard that was put back may have lost a COMMIT that another has obeyed.
    Outcome outcome = any(finished, Phase.SWAPPED) ? Outcome.COMMIT : decided;
    SwitchReport report = show(finished);
    if (outcome != decided) {
      shards.witnessEachOther(database);
    }
    if (outcome == Outcome.COMMIT) {
      owner.committed();
    }
    laps.ended("swap and witness");
    Failpoints.reach("catalog.switch.finished");
    term.update(draft -> {
      if (outcome == Outcome.COMMIT) {
        owner.swapped(draft, change, report);
      } else {
        draft.put(task, change.aborted(report.longestBlockMicros()));
      }
    });
    laps.ended("record");
    Metrics.counter(
            "anabranch.catalog.swap.attempts", "outcome", outcome.name().toLowerCase(Locale.ROOT))
        .increment();
    return outcome;
  }

  /** No attempt is open here, and each earlier one was aborted, so it cannot be too late. */
  private void cancelOnShards() {
    var cancel = new SwitchRequests.Cancel(database, current().id());
    Failpoints.reach("catalog.switch.cancelling");
    if (shards.ask(SwitchRequests.DECISION_SHARD, cancel).phase() == Phase.SWAPPED) {
      throw new IllegalStateException(
          "switch " + cancel.switchId() + " swapped without an open attempt");
    }
    shards.askAll(cancel);
    Failpoints.reach("catalog.switch.cancelled");
  }

  private SwitchReport show(List<Progress> reports) {
    Switch change = current();
    List<MergeStatus.Shard> perShard =
        IntStream.range(0, reports.size())
            .mapToObj(shard -> {
              Progress progress = reports.get(shard);
              return new MergeStatus.Shard(
                  shard,
                  progress.swapPosition(),
                  progress.rowsCopied(),
                  progress.rowsTotal(),
                  progress.misfits().count());
            })
            .toList();
    long longestBlock =
        reports.stream()
            .mapToLong(Progress::longestBlockMicros)
            .reduce(change.longestBlockMicros(), Math::max);
    var report = new SwitchReport(perShard, change.attempts(), longestBlock);
    if (task.command() instanceof Task.Adopt
        && reports.stream()
            .map(Progress::awaited)
            .anyMatch(SwitchRequests.Wait.FIRST_COPY::equals)) {
      // That can take hours, and whoever follows a merge leaves one that is merged and held up.
      leader.board().explain(task, "production's tables are still arriving");
      return report;
    }
    leader.board().forecast(task, forecast.update(reports, leader.scheduler().nanos()));
    boolean verifying = !any(reports, Phase.BUILDING) && any(reports, Phase.VERIFYING);
    leader
        .board()
        .show(
            task,
            new ProgressBoard.Activity(
                verifying ? "verifying" : "building",
                report.rowsCopied(),
                report.rowsTotal(),
                Operation.Unit.ROWS,
                verifying,
                report));
    return report;
  }

  private static boolean any(List<Progress> reports, Phase phase) {
    return reports.stream().anyMatch(report -> report.phase() == phase);
  }

  private static boolean all(List<Progress> reports, Phase phase) {
    return reports.stream().allMatch(report -> report.phase() == phase);
  }

  private Switch current() {
    return term.state().switchOf(task);
  }
}
