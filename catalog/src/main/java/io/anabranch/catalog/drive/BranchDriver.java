package io.anabranch.catalog.drive;

import com.google.common.collect.Comparators;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.base.Failpoints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.history.BranchSeeds;
import io.anabranch.catalog.history.Pinnings;
import io.anabranch.catalog.history.ToolRows;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.net.CallException;
import io.anabranch.protocol.BranchRequests;
import io.anabranch.protocol.BranchRequests.BranchReport;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.BranchRequests.MirrorReport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Pinning;
import io.anabranch.protocol.ShardRequests.ReadCatalogMarks;
import io.anabranch.protocol.SwitchPlan;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates, pauses, resumes and drops a branch. Each run takes a new step from the log, so the
 * shards ignore whatever an earlier run or leader still has in flight.
 */
final class BranchDriver {
  private static final Logger LOG = LoggerFactory.getLogger(BranchDriver.class);
  private static final Duration LONGEST_BRIEF_PAUSE = Duration.ofSeconds(20);
  private static final int QUIET_TRIES = 3;
  private static final int MAX_DOUBLINGS = 6;

  private final Leader leader;
  private final CatalogTerm term;
  private final Shards shards;
  private final CutMaker cuts;
  private final Task task;
  private final DatabaseId id;
  private final Laps laps;

  /** Why the last cut was of no use. */
  private String obstacle = "";

  /** Production's tables of migration tools at the last cut. */
  private ToolRows history = ToolRows.NONE;

  BranchDriver(Leader leader, CutMaker cuts, Task task) {
    this.leader = leader;
    this.term = leader.term();
    this.shards = leader.branches();
    this.cuts = cuts;
    this.task = task;
    this.id = task.database();
    this.laps = new Laps(leader.scheduler());
  }

  /**
   * Clients find the branch only once its start is recorded. Before that, this run or a later
   * leader's may start it anew, which would discard their writes.
   */
  void create(Task.Create create, CutGuard guard) {
    if (term.state().branch(id).phase() == Branch.Phase.SEEDING) {
      if (create.at() == null) {
        start(create.paused(), null);
      } else {
        startInPast(create.at());
      }
    }
    if (term.state().findSwitch(task).isPresent()) {
      new SwitchDriver(leader, guard, task).run(new FirstPinning(create));
      return;
    }
    if (term.state().branch(id).phase() == Branch.Phase.DROPPING) {
      leader.checkCancelled(task);
    }
    laps.ended("record");
    open(create);
    laps.ended("open");
    term.update(draft -> draft.end(task.done()));
    LOG.info("The start of {} took, in ms, {}", task.databaseName(), laps);
  }

  private void open(Task.Create create) {
    if (create.at() != null) {
      tellLock(true);
    }
    CatalogState state = term.state();
    if (state.restrictedBranches().contains(id)
        && !UserPublisher.forBranches(leader).publish(state)) {
      throw new CallException.NotDelivered("a branch shard has yet to learn who may connect");
    }
    shards.askAll(new BranchRequests.Open(id));
    shards.witnessEachOther(id);
  }

  /**
   * The switch that brings the masks, and stops the feed of migration tools' tables, before any
   * client comes.
   */
  private final class FirstPinning implements SwitchDriver.Owner {
    private final Task.Create create;

    FirstPinning(Task.Create create) {
      this.create = create;
    }

    @Override
    public boolean clearToSwap(Supplier<SwitchDriver.Built> build) {
      SwitchDriver.Built built = build.get();
      if (built.misfitCount() > 0) {
        throw new Stopped(
            Refusals.rowsDoNotFit(
                task.databaseName(), term.state().schema(id), SchemaChange.NONE, built));
      }
      return true;
    }

    @Override
    public void committed() {
      if (!term.state().isCancelled(task)) {
        open(create);
      }
    }

    @Override
    public void cancelled(CatalogTerm catalog, Task owner, Failure failure) {
      throw abandon(failure, "its masks or its history of migrations could not be set");
    }

    @Override
    public void swapped(Draft draft, Switch change, SwitchReport report) {
      Branch branch = draft.state().branch(id);
      draft.put(
          branch.with(branch.definition().rebased(Objects.requireNonNull(change.plan().anchor()))));
      draft.end(task.done());
    }
  }

  private void startInPast(Instant time) {
    try {
      start(true, new PastDriver(leader, task, time));
    } catch (SqlException e) {
      throw abandon(
          Failure.refused(
              "no branch can show %s: %s. If a backup covers that time, use: anabranch restore"
                  .formatted(time, e.getMessage())),
          "its time cannot be shown");
    }
  }

  private void start(boolean paused, @Nullable PastDriver past) {
    var keep = new BranchRequests.KeepMirror(nextStep(), Shards.POLL_MILLIS);
    long startNanos = leader.scheduler().nanos();
    seedMirror(keep);
    // Giving up may cost the copy, so a cut is tried for at least as long as that took.
    var copying = Duration.ofNanos(leader.scheduler().nanos() - startNanos);
    var patience = new Patience(leader.scheduler(), Comparators.max(Patience.LIMIT, copying));
    for (int tries = 1; ; tries++) {
      laps.ended(tries == 1 ? "seed" : "try again");
      Failpoints.reach("catalog.branch.seeded");
      if (paused) {
        secureMirror();
      }
      showCut("starting", tries);
      CutMaker.Result cut =
          cuts.tryCut(
              cutId -> new BranchRequests.CreateAt(id, cutId, task.databaseName(), cutId, paused),
              this::takeProductionSchema);
      laps.ended("cut");
      if (cut instanceof CutMaker.Made(long cutId) && actedOn(cutId)) {
        laps.ended("reach the cut");
        requireWholeSchema();
        if (past != null && !past.rewind(cutId)) {
          obstacle = "a branch shard changed its leader, or found a table that it cannot take back";
          backOff(tries);
          continue;
        }
        Failpoints.reach("catalog.branch.started");
        Branch.Phase phase = paused ? Branch.Phase.PAUSED : Branch.Phase.LIVE;
        var courier = new HistoryCourier(leader);
        Schema schema = past == null ? term.state().schema(id) : past.schema();
        List<Pinning> pinnings =
            courier.forStart(
                past == null ? history : courier.ofPast(term.state(), id, schema), schema);
        term.update(draft -> {
          draft.put(draft.state().branch(id).with(phase));
          if (past != null) {
            past.record(draft);
          }
          if (Pinnings.changeAnything(pinnings) || draft.state().isMasked(id)) {
            var anchor = new SwitchPlan.Anchor(schema.version(), SchemaChange.NONE);
            draft.put(
                task,
                new Switch(
                        draft.nextOrder(),
                        id,
                        // Indexes on masked columns are built afterwards, as for DDL.
                        draft.state().isMasked(id)
                            ? SwitchPlan.edit(schema.version(), SchemaChange.NONE, anchor)
                            : new SwitchPlan(schema.version(), SchemaChange.NONE, anchor),
                        List.of())
                    .pinning(pinnings));
          }
        });
        return;
      }
      Optional<Failure> failure = missed(cut, patience);
      if (failure.isPresent()) {
        throw abandon(failure.get(), "no cut could be made");
      }
      backOff(tries);
      seedMirror(keep);
    }
  }

  /** A branch whose shards start from different schemas would never answer. */
  private void requireWholeSchema() {
    long version = term.state().branch(id).definition().version();
    if (shards.askAll(new BranchRequests.Await(id, 0, 0)).stream()
        .anyMatch(report -> report.schemaVersion() < version)) {
      throw abandon(
          Failure.refused(
              "production is older than the catalog, so no branch can start; see: anabranch status"),
          "production is older than the catalog");
    }
  }

  private Optional<Failure> missed(CutMaker.Result cut, Patience patience) {
    obstacle =
        cut instanceof CutMaker.Missed(String why)
            ? why
            : "a shard of the branch cluster was rebuilding, or being copied again";
    return leader
        .objection(
            DatabaseId.PRODUCTION,
            leader.production().askWhoever(new ReadCatalogMarks(), StalenessCheck.PATIENCE))
        .map(Failure::refused)
        .or(() -> patience.missed("a cut", obstacle));
  }

  private void showCut(String verb, int tries) {
    String text = verb + " at a cut";
    if (tries > QUIET_TRIES) {
      text += "; earlier tries failed, the last because " + obstacle;
    }
    leader.board().show(task, new ProgressBoard.Activity(text));
  }

  /** A cut needs only a calm tenth of a second, so it is tried more often than a swap. */
  private void backOff(int tries) {
    leader.backOff(task, Math.min(tries, MAX_DOUBLINGS));
  }

  private void seedMirror(BranchRequests.KeepMirror keep) {
    var forecast = new Forecast();
    List<MirrorReport> mirrors;
    do {
      leader.checkCancelled(task);
      mirrors = keepMirrors(keep);
      showCopy(mirrors, forecast);
    } while (!mirrors.stream().allMatch(MirrorReport::seeded));
    leader.board().forecast(task, Optional.empty());
  }

  private void showCopy(List<MirrorReport> mirrors, Forecast forecast) {
    String text =
        mirrors.stream()
            .map(MirrorReport::problem)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(
                "copying "
                    + Forecast.tablesToCome(mirrors)
                        .map(BranchStatus.Copy::describeTables)
                        .orElse("production"));
    leader
        .board()
        .show(
            task,
            new ProgressBoard.Activity(
                text,
                mirrors.stream().mapToLong(MirrorReport::bytesCopied).sum(),
                mirrors.stream().mapToLong(MirrorReport::bytesTotal).sum(),
                Operation.Unit.BYTES,
                false,
                SwitchReport.NONE));
    leader.board().forecast(task, forecast.updateCopies(mirrors, leader.scheduler().nanos()));
  }

  /**
   * Paused rows cannot be copied again, so a shard pauses only once a majority has its mirror.
   * Waiting for that before the cut keeps the other branches fed meanwhile.
   */
  private void secureMirror() {
    var forecast = new Forecast();
    while (shards.askAll(new BranchRequests.SecureMirror(Shards.POLL_MILLIS)).contains(false)) {
      leader.checkCancelled(task);
      List<MirrorReport> mirrors =
          shards.askAll(new BranchRequests.Inspect()).stream()
              .map(BranchRequests.ShardReport::mirror)
              .toList();
      if (Forecast.tablesToCome(mirrors).isPresent()) {
        showCopy(mirrors, forecast);
      } else {
        leader
            .board()
            .show(
                task,
                new ProgressBoard.Activity("copying the mirror to a majority of its replicas"));
        leader.board().forecast(task, Optional.empty());
      }
    }
  }

  private List<MirrorReport> keepMirrors(BranchRequests.KeepMirror keep) {
    try {
      return shards.askAll(keep);
    } catch (SqlException e) {
      throw e.state() == SqlState.DATA_CORRUPTED
          ? abandon(Failure.of(e), "production is damaged")
          : e;
    }
  }

  /** A branch that cannot start is dropped, so that its name is free again. */
  private Stopped abandon(Failure failure, String reason) {
    term.update(draft -> {
      Branch branch = draft.state().branch(id);
      if (branch.phase() != Branch.Phase.DROPPING) {
        draft.drop("abandon-" + id.value(), branch, task.user());
        draft.audit(task.user(), "branch.drop", branch.name(), reason);
      }
    });
    return new Stopped(failure);
  }

  private void takeProductionSchema() {
    // A shard of another version is older than the catalog, which the branch's start finds out.
    history =
        new HistoryCourier(leader)
            .ofProduction(term.state(), term.state().production().current(), Set.of());
    term.update(draft -> {
      Branch branch = draft.state().branch(id);
      var definition = Branch.Definition.unedited(draft.state().production().current().version());
      if (!definition.equals(branch.definition())) {
        draft.put(branch.with(definition));
      }
    });
  }

  void pause() {
    noticeLostPause();
    pauseShards();
    finish(Branch.Phase.PAUSED);
  }

  /** The gateway cancels this task once it has its snapshot. Every run ends by resuming. */
  void pauseBriefly() {
    if (term.state().branch(id).phase() == Branch.Phase.LIVE) {
      try {
        pauseShards();
      } catch (Stopped stopped) {
        throw stayLive(stopped.failure());
      }
      term.awaitUntil(state -> state.isCancelled(task), LONGEST_BRIEF_PAUSE);
      shards.askAll(new BranchRequests.Resume(id, nextStep()));
    }
    term.update(draft -> draft.end(task.done()));
  }

  private void pauseShards() {
    var patience = new Patience(leader.scheduler(), Patience.LIMIT);
    for (int tries = 1; term.state().branch(id).phase() != Branch.Phase.PAUSED; tries++) {
      leader.checkCancelled(task);
      requireKnown();
      secureMirror();
      showCut("pausing", tries);
      List<BranchReport> reports = shards.askAll(new BranchRequests.Await(id, 0, 0));
      if (needsRebase(reports)) {
        throw stayLive(
            Failure.refused(
                "branch "
                    + task.databaseName()
                    + " needs a rebase before it can be paused at a cut"));
      }
      // A branch that is shed would let the cut pass, so production is spared it.
      Optional<String> shed = BranchReport.firstShed(reports);
      CutMaker.Result cut =
          shed.isPresent()
              ? new CutMaker.Missed("the branch has fallen behind: " + shed.get())
              : cuts.tryCut(cutId -> new BranchRequests.PauseAt(id, cutId, cutId), () -> {});
      if (cut instanceof CutMaker.Made(long cutId) && actedOn(cutId)) {
        break;
      }
      Optional<Failure> failure = missed(cut, patience);
      if (failure.isPresent()) {
        throw stayLive(failure.get());
      }
      backOff(tries);
    }
  }

  /** A shard that was put back from a copy may feed a branch that the catalog has paused. */
  private void noticeLostPause() {
    if (term.state().branch(id).phase() == Branch.Phase.PAUSED
        && shards.askAll(new BranchRequests.Inspect()).stream()
            .flatMap(shard -> shard.branches().stream())
            .anyMatch(report -> report.branch().equals(id) && report.feeding().knowsNoPause())) {
      term.update(draft -> draft.put(draft.state().branch(id).with(Branch.Phase.LIVE)));
    }
  }

  /** Ends a pause that failed, whose earlier tries may have paused some shards. */
  private Stopped stayLive(Failure failure) {
    shards.askAll(new BranchRequests.Resume(id, nextStep()));
    return new Stopped(failure);
  }

  /** Ends the task if a shard has lost the branch, or can no longer feed it, as no retry helps. */
  private void requireKnown() {
    try {
      shards.askAll(new BranchRequests.Await(id, 0, 0));
    } catch (SqlException e) {
      if (e.state() == SqlState.INVALID_CATALOG_NAME) {
        throw new Stopped(
            new Failure(Problem.Kind.FAILED, e.state(), Refusals.lostBranch(task.databaseName())));
      }
      throw e.state() == SqlState.DATA_CORRUPTED ? new Stopped(Failure.of(e)) : e;
    }
  }

  /** Waits for the markers to arrive. A shard skips one while it is seeded again or rebuilding. */
  private boolean actedOn(long cutId) {
    while (true) {
      leader.checkCancelled(task);
      List<BranchReport> reports =
          shards.askAll(new BranchRequests.Await(id, 0, Shards.POLL_MILLIS));
      if (reports.stream().noneMatch(report -> report.feeding() == Feeding.AWAITING_CUT)) {
        return reports.stream().allMatch(report -> report.cutId() == cutId);
      }
    }
  }

  private static boolean needsRebase(List<BranchReport> reports) {
    return reports.stream().anyMatch(report -> report.feeding() == Feeding.NEEDS_REBASE);
  }

  void resume(CutGuard guard) {
    if (term.state().findSwitch(task).isEmpty()) {
      leader.checkCancelled(task);
      planGivingWay();
    }
    if (term.state().findSwitch(task).isPresent()) {
      new SwitchDriver(leader, guard, task).run(new GivingWay());
    } else {
      feed();
      finish(Branch.Phase.LIVE);
    }
  }

  private void feed() {
    shards.askAll(new BranchRequests.Resume(id, nextStep()));
  }

  private void planGivingWay() {
    Branch branch = term.state().branch(id);
    BranchSeeds seeds = BranchSeeds.of(term.state(), branch);
    if (seeds.hasMerged()) {
      Branch.Definition now = branch.definition();
      var plan =
          new SwitchPlan(
              now.version(),
              SchemaChange.NONE,
              new SwitchPlan.Anchor(now.baseVersion(), now.edits()));
      Switch.Seeding seeding = seeds.forRebase(SchemaChange.NONE, true, shards.count());
      term.update(draft ->
          draft.put(task, new Switch(draft.nextOrder(), id, plan, List.of()).with(seeding)));
    }
  }

  /**
   * The switch that takes the seed rows which merged during a pause, before the feed brings them.
   */
  private final class GivingWay implements SwitchDriver.Owner {
    @Override
    public boolean clearToSwap(Supplier<SwitchDriver.Built> build) {
      return build.get().misfitCount() == 0;
    }

    @Override
    public void committed() {
      feed();
      shards.witnessEachOther(id);
    }

    @Override
    public void swapped(Draft draft, Switch change, SwitchReport report) {
      Branch branch = draft.state().branch(id);
      Branch.Definition next =
          branch
              .definition()
              .withSeeds(Objects.requireNonNull(change.seeding()).after())
              .rebased(Objects.requireNonNull(change.plan().anchor()));
      draft.put(branch.with(next).with(Branch.Phase.LIVE));
      draft.end(task.done());
    }
  }

  void setLock(boolean locked) {
    tellLock(locked);
    finish(term.state().branch(id).phase());
  }

  private void tellLock(boolean locked) {
    var request = new BranchRequests.Lock(id, nextStep(), locked);
    do {
      leader.checkCancelled(task);
    } while (shards.askAll(request).contains(false));
  }

  void drop() {
    if (term.state().branches().containsKey(id)) {
      shards.askAll(new BranchRequests.Drop(id, nextStep()));
    }
    Failpoints.reach("catalog.branch.dropped");
    // The step is taken with the last removal, so any later branch's KeepMirror outranks it.
    OptionalLong release =
        term.decide(draft -> {
          draft.add(new Edit.RemoveBranch(id));
          return draft.state().branches().isEmpty()
              ? OptionalLong.of(draft.nextOrder())
              : OptionalLong.empty();
        });
    release.ifPresent(step -> shards.askAll(new BranchRequests.ReleaseMirror(step)));
    term.update(draft -> draft.end(task.done()));
  }

  private void finish(Branch.Phase phase) {
    shards.witnessEachOther(id);
    term.update(draft -> {
      draft.put(draft.state().branch(id).with(phase));
      draft.end(task.done());
    });
  }

  private long nextStep() {
    return term.decide(Draft::nextOrder);
  }
}
