package io.anabranch.catalog.drive;

import io.anabranch.api.Diff;
import io.anabranch.api.MergeStatus.State;
import io.anabranch.api.Problem;
import io.anabranch.catalog.history.ToolRows;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.ProductionQueue;
import io.anabranch.catalog.state.Review;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.protocol.SwitchPlan;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs a merge once its tables are free. It asks nothing of the branch cluster, which may be down.
 */
final class MergeDriver implements SwitchDriver.Owner {
  /** How often the shadows of a ready or blocked merge are looked at. */
  private static final Duration PARKED_CHECK = Duration.ofSeconds(1);

  private final Leader leader;
  private final CatalogTerm term;
  private final SwitchDriver driver;
  private final Task task;
  private final long mergeId;
  private final HistoryCourier courier;
  private final SeedCourier seeds;

  /** When the build began, for as long as it has run without a break. */
  private @Nullable Long buildingSinceNanos;

  private boolean planned;

  /** Production's tables of migration tools, as the merge leaves them. */
  private ToolRows history = ToolRows.NONE;

  MergeDriver(Leader leader, CutGuard cuts, Task task, long mergeId) {
    this.leader = leader;
    this.term = leader.term();
    this.driver = new SwitchDriver(leader, cuts, task);
    this.task = task;
    this.mergeId = mergeId;
    this.courier = new HistoryCourier(leader);
    this.seeds = new SeedCourier(leader);
  }

  void run() {
    while (term.state().findSwitch(task).isEmpty()) {
      if (!term.state().tasks().containsKey(task.id())) {
        return;
      }
      plan();
    }
    if (!planned) {
      driver.inherited();
    }
    driver.run(this);
  }

  /** Plans the switch, unless its tables are held, or production changes them meanwhile. */
  private void plan() {
    CatalogState state = awaitTurn(SchemaChange.NONE);
    if (!mayPlan(state, SchemaChange.NONE)) {
      return;
    }
    Review review = state.merge(mergeId).review();
    courier.requireMergeable(state, branch(state), review.script().edits());
    MergePlanner.Plan plan = MergePlanner.plan(leader, state, branch(state));
    SeedCourier.requireReviewed(state, branch(state), review);
    SchemaChange change = plan.diff().forProduction();
    requireWithinLimits(leader, state, change);
    boolean switches = !change.isEmpty() || !review.script().statements().isEmpty();
    if (!switches) {
      history = courier.ofProduction(state, review.historyTables());
    }
    long seed = leader.scheduler().random().nextLong();
    awaitTurn(change);
    buildingSinceNanos = leader.scheduler().nanos();
    term.update(draft -> {
      leader.checkCancelled(task);
      CatalogState now = draft.state();
      long version = now.production().current().version();
      boolean unchanged =
          version == state.production().current().version()
              && branch(now).definition().equals(branch(state).definition());
      MergeResult diff = unchanged ? plan.diff() : now.diff(branch(now));
      if (!mayPlan(now, change)
          || !gives(diff, change)
          || (!switches && !history.isOfVersion(version))) {
        return;
      }
      Merge merge = merge();
      Approvals.requireCovered(now, merge, diff);

      start(draft, merge, plan.proposal());
      if (!switches) {
        complete(draft, diff, SwitchReport.NONE, version);
      } else {
        long id = draft.nextOrder();
        SwitchPlan own =
            new ProductionQueue(now).beside(id, Keeping.planMerge(draft, mergeId, change, seed));
        draft.put(
            task,
            new Switch(id, DatabaseId.PRODUCTION, own, List.of())
                .with(SeedCourier.parents(leader, now, merge, diff)));
        planned = true;
      }
    });
  }

  static void requireWithinLimits(Leader leader, CatalogState state, SchemaChange change) {
    leader.schemaLimit().require(state.schema(DatabaseId.PRODUCTION), change);
    SchemaLimit.requireRoomInHistory(state);
    leader.branchRoom().requireForProduction(state, change);
  }

  static void start(Draft draft, Merge merge, Merge.Proposal proposal) {
    draft.put(merge.with(proposal).moved(State.BUILDING, merge.standing().postponeSwap()));
  }

  /** The wait also ends if the merge inherits the switch of its head start. */
  private CatalogState awaitTurn(SchemaChange change) {
    term.update(draft -> HeadStarts.makeWay(draft, task, change));
    CatalogState reached =
        term.awaitUntil(
            state ->
                state.isCancelled(task)
                    || state.findSwitch(task).isPresent()
                    || mayPlan(state, change),
            PARKED_CHECK);
    // A switch must be cancelled on the shards. A task that is cancelled inherits none.
    if (reached.isCancelled(task) && reached.findSwitch(task).isEmpty()) {
      throw new Stopped(Failure.CANCELLED);
    }
    return reached;
  }

  private boolean mayPlan(CatalogState state, SchemaChange change) {
    return !wantsPause(state)
        && !isBeingRebased(state, state.merge(mergeId))
        && new ProductionQueue(state).mayPlan(task, change);
  }

  /**
   * The merge calls off a rebase that nobody asked for, unless that has begun. It then waits, since
   * the change that it will hand to the branch must start from the rebased schema.
   */
  static boolean isBeingRebased(CatalogState state, Merge merge) {
    return state.queue(merge.branch()).stream()
        .anyMatch(
            other -> other.command() instanceof Task.Follow && state.findSwitch(other).isPresent());
  }

  static boolean gives(MergeResult diff, SchemaChange change) {
    // Lineages say how a change came about, not what it does, and a plan of 0.1.0 has none.
    return diff.isClean()
        && diff.forProduction().withoutLineages().equals(change.withoutLineages());
  }

  @Override
  public boolean wantsPause(CatalogState state) {
    return state.merge(mergeId).state() == State.PAUSED;
  }

  /** A replica that restarts knows how far it had come only once it goes on, so this is kept. */
  @Override
  public void paused(SwitchReport report) {
    buildingSinceNanos = null;
    term.update(draft -> {
      if (merge().isPausing()) {
        draft.put(merge().built(State.PAUSED, report, null));
      }
    });
  }

  @Override
  public boolean isParked(CatalogState state) {
    return state.merge(mergeId).isParked();
  }

  /** What is built may have taken hours, so it is kept for the next {@code merge apply}. */
  @Override
  public void starved(Failure failure, SwitchReport report) {
    seeds.forgetDrawn();
    term.update(draft -> {
      Merge merge = merge();
      if (!merge.isParked()) {
        draft.put(merge.built(State.BLOCKED, report, failure.as(Problem.Kind.REFUSED)));
        draft.audit(task.user(), "merge.blocked", merge.branchName(), failure.message());
      }
    });
  }

  /** What the merge holds should keep its diff true, and this does not take that on trust. */
  @Override
  public void recheck(CatalogState state, Switch change) {
    Branch branch = branch(state);
    courier.requireMergeable(state, branch, state.merge(mergeId).review().script().edits());
    MergeResult diff = state.diff(branch);
    if (!diff.isClean()) {
      throw new Stopped(Refusals.conflict(branch.name(), diff));
    }
    if (!gives(diff, StoredChanges.visible(change.plan().change()))) {
      throw new Stopped(
          Failure.refused(
              "production's schema changed during the merge, and with it the diff; request the merge again"));
    }
  }

  @Override
  public boolean clearToSwap(Supplier<SwitchDriver.Built> build) {
    Merge before = merge();
    SwitchDriver.Built built = build.get();
    Merge next = timed(next(before, built));
    Traffic.Clearance clearance =
        next.state() == State.SWAPPING
            ? leader.traffic().atSwap(Overlapping.schema(term.state()), visibleChange(), next)
            : Traffic.Clearance.FREE;
    Merge after =
        clearance.hold() == null
            ? next
            : next.built(State.BLOCKED, built.report(), clearance.hold());
    // A command that came during the look at the shards may follow a fix that the look missed.
    boolean stands =
        term.decide(draft -> {
          if (!merge().equals(before)) {
            return false;
          }
          if (after.state() != before.state()
              || !Objects.equals(after.standing().failure(), before.standing().failure())) {
            draft.put(after);
          }
          if (after.state() == State.BLOCKED && before.state() != State.BLOCKED) {
            draft.audit(
                task.user(),
                "merge.blocked",
                after.branchName(),
                clearance.hold() == null
                    ? "misfit rows: " + built.misfitCount()
                    : "live statements");
          }
          if (!clearance.silent().isEmpty()
              && after.state() == State.SWAPPING
              && before.state() != State.SWAPPING) {
            draft.audit(
                task.user(),
                "merge.unchecked",
                after.branchName(),
                "no answer from " + String.join(", ", clearance.silent()));
            draft.put(after.uncheckedOn(clearance.silent()));
          }
          return true;
        });
    if (stands && after.isParked()) {
      term.awaitUntil(
          state -> state.merge(mergeId).state() != after.state() || state.isCancelled(task),
          PARKED_CHECK);
    }
    boolean swaps = stands && after.state() == State.SWAPPING;
    if (swaps) {
      CounterRoom.requireAtSwap(leader, term.state().switchOf(task).plan().change());
    }
    return swaps;
  }

  private Merge timed(Merge built) {
    Long since = buildingSinceNanos;
    buildingSinceNanos = null;
    return since == null ? built : built.builtIn((leader.scheduler().nanos() - since) / 1e9);
  }

  private static Merge next(Merge merge, SwitchDriver.Built built) {
    if (merge.isReviewedAgain()) {
      return merge;
    }
    if (merge.state() != State.PAUSED && built.misfitCount() > 0) {
      // Also if it is blocked already, since other rows may block it by now.
      return merge.built(State.BLOCKED, built.report(), Refusals.blocked(merge, built));
    }
    if (merge.state() == State.BLOCKED || merge.state() == State.PAUSED) {
      return merge;
    }
    return merge.built(
        merge.standing().postponeSwap() ? State.READY : State.SWAPPING, built.report(), null);
  }

  @Override
  public List<Cargo> cargo() {
    List<Cargo> cargo = Cargo.empty(leader.production().count(), false);
    courier.forMerge(term.state(), mergeId, visibleChange(), cargo);
    seeds.forMerge(term.state(), mergeId, visibleChange(), cargo);
    return cargo;
  }

  @Override
  public void committed() {
    history =
        courier.ofProduction(
            term.state(),
            visibleChange().applyTo(term.state().production().current()),
            merge().review().historyTables());
  }

  private SchemaChange visibleChange() {
    return StoredChanges.visible(term.state().switchOf(task).plan().change());
  }

  @Override
  public void swapped(Draft draft, Switch change, SwitchReport report) {
    MergeResult diff = draft.state().diff(branch(draft.state()));
    long onto = draft.state().production().current().version();
    Keeping.swapped(draft, change.plan().change());
    Keeping.open(draft, mergeId);
    complete(draft, diff, report, onto);
  }

  private void complete(Draft draft, MergeResult diff, SwitchReport report, long onto) {
    Merge merge = draft.state().merge(mergeId);
    Branch branch = draft.state().branch(merge.branch());
    long version = draft.state().production().current().version();
    Merge merged = merge.merged(report, draft.now());
    draft.put(merged.with(merge.migrations().swapped(onto, draft.now())));
    draft.audit(
        task.user(), "merge.merged", branch.name(), "production's schema is at version " + version);
    if (!merge.review().script().statements().isEmpty()) {
      draft.audit(
          task.user(),
          "merge.recorded",
          branch.name(),
          merge.review().script().statements().stream()
              .map(Diff.Change::sql)
              .collect(Collectors.joining(";\n")));
    }
    draft.end(task.done());
    if (branch.definition().baseVersion() != version || !branch.definition().edits().isEmpty()) {
      draft.put(
          new Task(
              merge.adoptionId(),
              branch,
              task.user(),
              new Task.Adopt(
                  version,
                  diff.forBranch(),
                  history.shards().isEmpty() ? null : history.shards())));
    }
  }

  private Branch branch(CatalogState state) {
    return state.branch(state.merge(mergeId).branch());
  }

  private Merge merge() {
    return term.state().merge(mergeId);
  }
}
