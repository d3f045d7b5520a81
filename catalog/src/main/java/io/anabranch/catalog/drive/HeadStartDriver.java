package io.anabranch.catalog.drive;

import io.anabranch.api.MergeStatus.State;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.ProductionQueue;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.Task;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.protocol.DatabaseId;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/**
 * Builds a merge's shadows during its review. It never arms a shard: its switch is handed to the
 * merge's own task, if that would have planned the same one, and is otherwise cancelled.
 */
final class HeadStartDriver {
  private static final Duration LOOK_GAP = Duration.ofSeconds(1);

  /** The disk must have room for so many times what the merge needs. */
  private static final int SPARE_ROOM = 4;

  private final Leader leader;
  private final CatalogTerm term;
  private final SwitchDriver driver;
  private final Task task;
  private final long mergeId;

  HeadStartDriver(Leader leader, CutGuard cuts, Task task, long mergeId) {
    this.leader = leader;
    this.term = leader.term();
    this.driver = new SwitchDriver(leader, cuts, task);
    this.task = task;
    this.mergeId = mergeId;
  }

  void run() {
    if (term.state().findSwitch(task).isEmpty()) {
      plan();
    }
    try {
      while (goesOn(term.state())) {
        driver.tend(/* pause= */ anyMergeOrRevertBuilds(term.state()));
        term.awaitUntil(state -> !goesOn(state), LOOK_GAP);
      }
      if (!term.decide(this::handOver)) {
        driver.abandon(Failure.CANCELLED);
      }
    } catch (Stopped stopped) {
      driver.abandon(stopped.failure());
    }
  }

  private void plan() {
    CatalogState state = term.state();
    requireGoesOn(state);
    Merge merge = state.merge(mergeId);
    Branch branch = state.branch(merge.branch());
    MergeResult diff = state.diff(branch);
    MergePlanner.requirePossible(leader, state, branch, diff, SPARE_ROOM);
    SchemaChange change = diff.forProduction();
    MergeDriver.requireWithinLimits(leader, state, change);
    boolean approved =
        merge.state() == State.APPROVED && Approvals.uncovered(state, merge, diff).isEmpty();
    // What nobody has approved runs beside production's writes only if it cannot hold them up.
    // Nor may its progress tell how a guess at a masked value fares.
    boolean harmless =
        CheapChanges.includes(change)
            && state.masks().readBy(change, state.production().current()).isEmpty();
    if (change.isEmpty() || !(approved || harmless)) {
      throw new Stopped(Failure.CANCELLED);
    }
    long version = state.production().current().version();
    long seed = leader.scheduler().random().nextLong();
    term.update(draft -> {
      CatalogState now = draft.state();
      requireGoesOn(now);
      var queue = new ProductionQueue(now);
      if (now.production().current().version() != version
          || !now.masks().equals(state.masks())
          || !queue.isUnwanted(task, change)) {
        throw new Stopped(Failure.CANCELLED);
      }
      KeptMerge kept = Keeping.keep(draft, now.merge(mergeId), change, seed);
      long id = draft.nextOrder();
      draft.put(task.with(new Task.BuildAhead(mergeId, kept)));
      draft.put(
          task,
          new Switch(
                  id,
                  DatabaseId.PRODUCTION,
                  queue.beside(id, Keeping.revertible(now, kept)),
                  List.of())
              .with(SeedCourier.parents(leader, state, merge, diff)));
      draft.audit(task.user(), "merge.build_ahead", merge.branchName(), "");
    });
  }

  private void requireGoesOn(CatalogState state) {
    if (!goesOn(state)) {
      throw new Stopped(Failure.CANCELLED);
    }
  }

  private boolean goesOn(CatalogState state) {
    Merge merge = state.merges().get(mergeId);
    return isSound(state) && merge != null && HeadStarts.isWanted(merge, term.now());
  }

  private boolean isSound(CatalogState state) {
    return !state.isCancelled(task) && state.findSwitch(task).map(Switch::failure).isEmpty();
  }

  private static boolean anyMergeOrRevertBuilds(CatalogState state) {
    var queue = new ProductionQueue(state);
    return state.queue(DatabaseId.PRODUCTION).stream()
        .anyMatch(other ->
            other.command() instanceof Task.RevertMerge
                || queue
                    .mergeOf(other)
                    .filter(merge -> merge.state() == State.BUILDING)
                    .isPresent());
  }

  /** Returns whether the merge has been applied, and has taken the switch. */
  private boolean handOver(Draft draft) {
    CatalogState state = draft.state();
    Merge merge = state.merges().get(mergeId);
    RevertWindow window = state.windows().get(mergeId);
    if (!isSound(state)
        || merge == null
        || merge.state() != State.QUEUED
        || window == null
        || window.length().isZero()) {
      return false;
    }
    Task heir = Objects.requireNonNull(state.tasks().get(merge.taskId()));
    var command = (Task.BuildAhead) Objects.requireNonNull(state.tasks().get(task.id())).command();
    KeptMerge kept = Objects.requireNonNull(command.kept());
    Switch built = state.switchOf(task);
    Branch branch = state.branch(merge.branch());
    MergeResult diff = state.diff(branch);
    if (heir.cancelled()
        || MergeDriver.isBeingRebased(state, merge)
        || !MergeDriver.gives(diff, StoredChanges.visible(built.plan().change()))
        || !Overlapping.asRequested(merge, kept.change()).equals(kept.change())
        || !Keeping.storedMerge(state, kept.change()).equals(built.plan().change())
        || !Objects.equals(built.seeding(), SeedCourier.parents(leader, state, merge, diff))
        || !Approvals.uncovered(state, merge, diff).isEmpty()
        || new ProductionQueue(state)
            .ahead(heir, diff.forProduction())
            .anyMatch(other -> !other.id().equals(task.id()))) {
      return false;
    }
    draft.end(task.done());
    draft.put(window.with(kept));
    draft.put(heir, built);
    Merge.Proposal asked = merge.proposal();
    MergeDriver.start(
        draft, merge, MergePlanner.proposal(state, branch, diff, asked.estimate(), asked.timing()));
    return true;
  }
}
