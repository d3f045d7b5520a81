package io.anabranch.catalog.drive;

import io.anabranch.api.MergeStatus.State;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.catalog.state.Term;
import io.anabranch.merge.MergeResult;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Runs a merge at its turn. It asks nothing of the branch cluster, which may be down. */
final class MergeDriver implements SwitchDriver.Owner {
  /** How often the shadows of a ready or blocked merge are looked at. */
  private static final Duration PARKED_CHECK = Duration.ofSeconds(1);

  private final Leader leader;
  private final Term term;
  private final SwitchDriver driver;
  private final Task task;
  private final long mergeId;

  MergeDriver(Leader leader, CutGuard cuts, Task task, long mergeId) {
    this.leader = leader;
    this.term = leader.term();
    this.driver = new SwitchDriver(leader, cuts, task);
    this.task = task;
    this.mergeId = mergeId;
  }

  void run() {
    if (!term.state().switches().containsKey(DatabaseId.PRODUCTION)) {
      plan();
    }
    if (term.state().switches().containsKey(DatabaseId.PRODUCTION)) {
      driver.run(this);
    }
  }

  /**
   * Only this task changes production now, and the branch is held still, so the diff stays true.
   */
  private void plan() {
    leader.checkCancelled(task);
    CatalogState state = term.state();
    MergePlanner.Plan plan = MergePlanner.plan(leader, state, state.branch(merge().branch()));
    SchemaChange change = plan.diff().forProduction();
    term.update(draft -> {
      leader.checkCancelled(task);
      Merge merge = merge();
      draft.put(merge.with(plan.proposal()).moved(State.BUILDING, merge.standing().postponeSwap()));
      if (change.isEmpty()) {
        complete(draft, plan.diff(), SwitchReport.NONE);
      } else {
        draft.put(
            new Switch(
                draft.nextNumber(),
                DatabaseId.PRODUCTION,
                new SwitchPlan(state.production().current().version(), change, null),
                List.of()));
      }
    });
  }

  @Override
  public boolean clearToSwap(Supplier<SwitchDriver.Built> build) {
    Merge before = merge();
    SwitchDriver.Built built = build.get();
    Merge after = next(before, built);
    // A command that came during the look at the shards may follow a fix that the look missed.
    boolean stands =
        term.decide(draft -> {
          if (!merge().equals(before)) {
            return false;
          }
          if (after.state() != before.state()) {
            draft.put(after);
            if (after.state() == State.BLOCKED) {
              draft.audit(
                  task.user(),
                  "merge.blocked",
                  after.branchName(),
                  "misfit rows: " + built.misfitCount());
            }
          }
          return true;
        });
    if (stands && after.isParked()) {
      term.awaitUntil(
          state -> !state.merge(mergeId).isParked() || state.isCancelled(task), PARKED_CHECK);
    }
    return stands && after.state() == State.SWAPPING;
  }

  private static Merge next(Merge merge, SwitchDriver.Built built) {
    if (merge.state() == State.BLOCKED) {
      return merge;
    }
    if (built.misfitCount() > 0) {
      return merge.built(State.BLOCKED, built.report(), Refusals.blocked(merge, built));
    }
    return merge.built(
        merge.standing().postponeSwap() ? State.READY : State.SWAPPING, built.report(), null);
  }

  @Override
  public void swapped(Draft draft, Switch change, SwitchReport report) {
    MergeResult diff = draft.state().diff(draft.state().branch(merge().branch()));
    draft.changeProduction(change.plan().change());
    complete(draft, diff, report);
  }

  private void complete(Draft draft, MergeResult diff, SwitchReport report) {
    Merge merge = draft.state().merge(mergeId);
    Branch branch = draft.state().branch(merge.branch());
    long version = draft.state().production().current().version();
    draft.put(merge.merged(report, draft.now()));
    draft.audit(
        task.user(), "merge.merged", branch.name(), "production's schema is at version " + version);
    draft.end(task.done());
    if (branch.definition().baseVersion() != version || !branch.definition().edits().isEmpty()) {
      draft.put(
          new Task(
              merge.adoptionId(), branch, task.user(), new Task.Adopt(version, diff.forBranch())));
    }
  }

  private Merge merge() {
    return term.state().merge(mergeId);
  }
}
