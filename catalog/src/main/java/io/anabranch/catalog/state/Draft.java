package io.anabranch.catalog.state;

import com.google.common.base.Ascii;
import io.anabranch.api.AuditLog;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.protocol.control.HistoryId;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.LongSupplier;

/** The edits of one atomic update, and the state as they leave it. */
public final class Draft {
  private static final int AUDITED_CHARACTERS = 2_000;

  private final Replay replay;
  private final Instant now;
  private final LongSupplier numbers;
  private final HistoryId history;
  private final List<Edit> edits = new ArrayList<>();

  Draft(CatalogState state, Instant now, LongSupplier numbers, HistoryId history) {
    this.history = history;
    this.numbers = numbers;
    this.replay = new Replay(state);
    this.now = now;
  }

  public CatalogState state() {
    return replay.state();
  }

  public Instant now() {
    return now;
  }

  /**
   * Returns an id for what shards keep of the catalog's work: a branch, a switch, an attempt, a
   * cut, a step or a version of the users. It is above all earlier ones, and no other history has
   * it.
   */
  public long nextOrder() {
    return history.order(nextNumber());
  }

  /** Returns a number above all that were given before, for a merge or an object of a schema. */
  public long nextNumber() {
    if (!state().histories().endsWith(history)) {
      add(new Edit.BeginHistory(history));
    }
    long number = numbers.getAsLong();
    if (!edits.isEmpty() && edits.getLast() instanceof Edit.Count) {
      edits.removeLast();
    }
    add(new Edit.Count(number));
    return number;
  }

  public void put(Branch branch) {
    add(new Edit.PutBranch(branch));
  }

  public void put(Merge merge) {
    add(new Edit.PutMerge(merge));
  }

  public void put(RevertWindow window) {
    add(new Edit.PutWindow(window));
  }

  public void put(Task task) {
    add(new Edit.PutTask(task));
  }

  /** Each new switch of a branch gets the masks here, so no planner can leave them out. */
  public void put(Task task, Switch change) {
    CatalogState state = state();
    SwitchPlan.Anchor anchor = change.plan().anchor();
    boolean isNew = state.findSwitch(task).filter(known -> known.id() == change.id()).isEmpty();
    Switch stored =
        anchor != null && isNew && state.isMasked(change.database())
            ? change.with(state.masks().over(state.production().at(anchor.productionVersion())))
            : change;
    add(new Edit.PutSwitch(stored, task.id()));
  }

  public void end(Task.Result result) {
    add(new Edit.EndTask(result));
  }

  /** Moves production's schema on, and queues the rebases that this calls for. */
  public void changeProduction(SchemaChange change) {
    add(new Edit.ChangeProduction(change));
    for (Branch branch : List.copyOf(state().branches().values())) {
      // One that is not yet at the head of its queue will take in this change too.
      boolean queued =
          state().queue(branch.id()).stream()
              .skip(1)
              .anyMatch(task -> task.command() instanceof Task.Follow);
      if (!queued && new Bystander(state(), branch).isRebasedBy(change)) {
        follow(branch);
      }
    }
  }

  /** Queues the rebase that a branch needs for tables which it has only just taken in. */
  public void followMissedRewrites(DatabaseId id) {
    Branch branch = state().branch(id);
    if (new Bystander(state(), branch).lacksRebase()) {
      follow(branch);
    }
  }

  private void follow(Branch branch) {
    long version = state().production().current().version();
    String id = "follow-%d-%d".formatted(branch.id().value(), version);
    put(new Task(id, branch, Bystander.SYSTEM_USER, new Task.Follow()));
  }

  /** Ends a task that is still waiting, and asks one that runs to stop. */
  public void cancel(Task task) {
    if (state().hasWorker(task)) {
      put(task.cancel());
    } else {
      fail(task, Failure.CANCELLED);
    }
  }

  /** Ends a task that has changed nothing, and with it the merge that it was to run. */
  public void fail(Task task, Failure failure) {
    end(task.failed(failure));
    if (task.command() instanceof Task.RunMerge(long mergeId)) {
      Merge merge = state().merge(mergeId).stopped(failure, now);
      put(merge);
      audit(
          task.user(),
          "merge." + merge.state().name().toLowerCase(Locale.ROOT),
          merge.branchName(),
          failure.equals(Failure.CANCELLED) ? "" : failure.message());
    }
  }

  /** Queues the removal of a branch, and stops everything else that was asked of it. */
  public void drop(String taskId, Branch branch, String user) {
    state().queue(branch.id()).stream()
        .filter(task -> !(task.command() instanceof Task.Drop))
        .forEach(this::cancel);
    state()
        .latestMerge(branch.id())
        .filter(Merge::isOpen)
        .ifPresent(merge -> put(merge.stopped(Failure.CANCELLED, now)));
    put(branch.with(Branch.Phase.DROPPING));
    put(new Task(taskId, branch, user, new Task.Drop()));
  }

  public void audit(String user, String action, String subject, String detail) {
    var last = state().audit().lastEntry();
    add(
        new Edit.Audit(
            new AuditLog.Entry(
                last == null ? 1 : last.getKey() + 1,
                now.toString(),
                user,
                action,
                subject,
                Ascii.truncate(detail, AUDITED_CHARACTERS, "..."))));
  }

  public void add(Edit edit) {
    boolean mayRestrict = edit instanceof Edit.PutBranch || edit instanceof Edit.PutMasks;
    Set<DatabaseId> restricted = mayRestrict ? state().restrictedBranches() : Set.of();
    edits.add(edit);
    replay.apply(edit);
    if (edit instanceof Edit.PutUser
        || edit instanceof Edit.RemoveUser
        || (mayRestrict && !restricted.equals(state().restrictedBranches()))) {
      add(new Edit.RenumberUsers(nextOrder()));
    }
  }

  List<Edit> edits() {
    return edits;
  }
}
