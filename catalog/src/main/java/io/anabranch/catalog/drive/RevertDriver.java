package io.anabranch.catalog.drive;

import io.anabranch.api.MergeStatus;
import io.anabranch.api.Problem;
import io.anabranch.base.SqlState;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.ProductionQueue;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.change.Reversal;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchPlan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Ends the chance to revert a merge, by reverting or finishing it. Either is one schema switch. */
final class RevertDriver implements SwitchDriver.Owner {
  private static final Duration RECHECK = Duration.ofSeconds(1);

  private final Leader leader;
  private final CatalogTerm term;
  private final SwitchDriver driver;
  private final Task task;
  private final Task.CloseWindow command;

  RevertDriver(Leader leader, CutGuard cuts, Task task, Task.CloseWindow command) {
    this.leader = leader;
    this.term = leader.term();
    this.driver = new SwitchDriver(leader, cuts, task);
    this.task = task;
    this.command = command;
  }

  void run() {
    while (term.state().findSwitch(task).isEmpty()) {
      CatalogState state = term.state();
      if (!state.tasks().containsKey(task.id())) {
        return;
      }
      long seed = leader.scheduler().random().nextLong();
      if (!term.decide(draft -> plan(draft, seed))) {
        PlanningStarts.forget(term, task);
        term.awaitUntil(
            next -> !next.switches().keySet().equals(state.switches().keySet()), RECHECK);
      }
    }
    driver.run(this);
  }

  /** Plans the switch or ends the task, and returns false if another task must end first. */
  private boolean plan(Draft draft, long seed) {
    CatalogState state = draft.state();
    if (command instanceof Task.RevertMerge && state.mayBeLost(command.mergeId())) {
      throw new Stopped(
          Failure.refused(
              "production has lost changes of its schema since the merge of %s, so that cannot be reverted, and an earlier revert may be lost too; see: anabranch schema"
                  .formatted(task.databaseName())));
    }
    SwitchPlan plan =
        switch (command) {
          case Task.RevertMerge revert
              when state.merge(revert.mergeId()).state() != MergeStatus.State.REVERTED ->
              RevertPlanner.plan(state, revert, Keeping.now(draft), seed);
          case Task.RevertMerge _, Task.FinishMerge _ -> finish(state);
        };
    if (state.switches().keySet().stream()
        .map(state.tasks()::get)
        .anyMatch(this::closesSameWindow)) {
      return false;
    }
    if (plan == null) {
      if (state.windows().containsKey(command.mergeId())) {
        audit(draft);
      }
      Keeping.close(draft, command.mergeId(), task.user());
      draft.end(task.done());
      return true;
    }
    Overlapping.requireFreeBut(state, plan.change(), command.mergeId());
    var queue = new ProductionQueue(state);
    List<Task> ahead = queue.ahead(task, plan.change()).toList();
    for (Task other : ahead) {
      if (!other.cancelled()) {
        queue.mergeOf(other).ifPresent(RevertDriver::refuseBeside);
      }
    }
    HeadStarts.makeWay(draft, task, plan.change());
    if (ahead.isEmpty()) {
      long id = draft.nextOrder();
      draft.put(task, new Switch(id, DatabaseId.PRODUCTION, queue.beside(id, plan), List.of()));
    }
    return ahead.isEmpty();
  }

  private boolean closesSameWindow(Task other) {
    return other.command() instanceof Task.CloseWindow close
        && close.mergeId() == command.mergeId();
  }

  /** Returns null if nothing is kept on the shards. */
  private @Nullable SwitchPlan finish(CatalogState state) {
    RevertWindow window = state.windows().get(command.mergeId());
    SchemaChange change =
        window == null
            ? SchemaChange.NONE
            : leavesOverlap(window) ? window.kept().lapse() : window.kept().finish();
    return change.isEmpty()
        ? null
        : new SwitchPlan(state.production().current().version(), change, null);
  }

  /** Only a user ends an overlap. */
  private boolean leavesOverlap(RevertWindow window) {
    return window.overlaps() && task.user().equals(Expiry.SYSTEM_USER);
  }

  private static void refuseBeside(Merge other) {
    throw new Stopped(
        Failure.refused(
            "the merge of %s is changing the same table; wait for it, or run: anabranch merge cancel %s"
                .formatted(other.branchName(), other.branchName())));
  }

  @Override
  public boolean clearToSwap(Supplier<SwitchDriver.Built> build) {
    SwitchDriver.Built built = build.get();
    if (built.misfitCount() > 0) {
      throw new Stopped(blocked(built));
    }
    CounterRoom.requireAtSwap(leader, term.state().switchOf(task).plan().change());
    return true;
  }

  /** DDL that needs none of the revert's tables may still have come to need what it takes away. */
  @Override
  public void recheck(CatalogState state, Switch change) {
    if (command instanceof Task.RevertMerge && change.plan().change().reversal() != null) {
      SchemaChange planned = change.plan().change();
      SchemaChange definitions =
          RevertPlanner.definitionsBack(
              task.databaseName(),
              RevertPlanner.sparing(window(state), table -> planned.find(table).isEmpty()),
              state.production().current());
      if (!planned.withDefinitions(definitions).equals(planned)) {
        throw new Stopped(
            Failure.refused("production's schema changed during the revert; run it again"));
      }
    }
  }

  @Override
  public List<Cargo> cargo() {
    CatalogState state = term.state();
    if (!(command instanceof Task.RevertMerge revert)
        || state.merge(revert.mergeId()).state() == MergeStatus.State.REVERTED) {
      return List.of();
    }
    SchemaChange change = StoredChanges.visible(state.switchOf(task).plan().change());
    List<Cargo> cargo = Cargo.empty(leader.production().count(), revert.discardsNewData());
    new HistoryCourier(leader).forRevert(state, revert, change, cargo);
    new SeedCourier(leader).forRevert(state, revert, change, cargo);
    return cargo;
  }

  private RevertWindow window(CatalogState state) {
    return Objects.requireNonNull(state.windows().get(command.mergeId()));
  }

  private Failure blocked(SwitchDriver.Built built) {
    Set<String> oldRules = window(term.state()).kept().reasonsOfOldRules();
    List<Failure.ShardMisfit> named =
        Refusals.name(built).stream().map(RevertDriver::explain).toList();
    long newData =
        named.stream()
            .map(Failure.ShardMisfit::misfit)
            .filter(
                found -> found.state() == Reversal.NEW_DATA && !oldRules.contains(found.reason()))
            .count();
    List<String> hints = new ArrayList<>();
    if (newData < named.size()) {
      hints.add(
          "Fix or delete the rows that do not fit, or give a dropped or rewritten column its missing values with --fill 'column = expression'.");
    }
    if (newData > 0) {
      hints.add(
          "To lose what was written to the columns and tables that the merge added, use --discard-new-data.");
    }
    return new Failure(
        Problem.Kind.REFUSED,
        SqlState.CHECK_VIOLATION,
        "the revert is blocked by rows of production that the old schema cannot hold",
        null,
        String.join("\n", hints),
        List.of(),
        named);
  }

  /** A shard names no key for the rows of a table that had to be empty. */
  private static Failure.ShardMisfit explain(Failure.ShardMisfit found) {
    Misfit misfit = found.misfit();
    return misfit.key().isEmpty()
        ? new Failure.ShardMisfit(
            found.shard(),
            new Misfit(
                misfit.table(),
                List.of(),
                Reversal.NEW_DATA,
                "the merge added this table, and it holds rows"))
        : found;
  }

  @Override
  public void swapped(Draft draft, Switch change, SwitchReport report) {
    RevertWindow window = draft.state().windows().get(command.mergeId());
    if (window != null && leavesOverlap(window)) {
      Keeping.swapped(draft, change.plan().change());
      draft.put(window.lapsed());
      draft.end(task.done());
      return;
    }
    audit(draft);

    Keeping.close(draft, command.mergeId(), task.user());
    Keeping.swapped(draft, change.plan().change());
    if (command instanceof Task.RevertMerge) {
      Merge merge = draft.state().merge(command.mergeId());
      draft.put(merge.reverted(report, draft.now()));
      if (!merge.review().script().tables().isEmpty()) {
        draft.audit(
            task.user(),
            "merge.unrecorded",
            merge.branchName(),
            String.join(", ", merge.review().script().tables()));
      }
      draft.audit(
          task.user(),
          "merge.reverted",
          merge.branchName(),
          "production's schema is at version " + draft.state().production().current().version());
    }
    draft.end(task.done());
  }

  /**
   * Records the command with its effect, since it may be refused until then. Expiry records its
   * own.
   */
  private void audit(Draft draft) {
    String branch = draft.state().merge(command.mergeId()).branchName();
    if (command instanceof Task.RevertMerge revert) {
      String detail =
          String.join("; ", revert.fills())
              + (revert.discardsNewData() ? " (discarding new data)" : "");
      draft.audit(task.user(), "merge.revert", branch, detail.strip());
    } else if (!task.user().equals(Expiry.SYSTEM_USER)) {
      boolean forced =
          command instanceof Task.FinishMerge finish && finish.allowsBreaking() != null;
      draft.audit(task.user(), "merge.finish", branch, forced ? "allow_breaking" : "");
    }
  }
}
