package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Switch;
import io.anabranch.catalog.state.SwitchReport;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchPlan;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Gives a branch the present masks, by a switch that changes nothing else. */
record MaskDriver(Leader leader, Task task, Task.Remask command) implements SwitchDriver.Owner {
  void run(CutGuard cuts) {
    if (leader.term().state().findSwitch(task).isEmpty()) {
      leader.checkCancelled(task);
      leader.term().update(this::plan);
    }
    new SwitchDriver(leader, cuts, task).run(this);
  }

  private void plan(Draft draft) {
    CatalogState state = draft.state();
    Branch branch = state.branch(task.database());
    Branch.Definition now = branch.definition();
    Set<String> histories = HistoryCourier.tablesOf(state, branch);
    Set<TableId> unwritten =
        state.schema(branch.id()).tables().stream()
            .filter(table -> command.exposure() != null && !histories.contains(table.name()))
            .map(Table::id)
            .collect(Collectors.toSet());
    var anchor = new SwitchPlan.Anchor(now.baseVersion(), now.edits());
    draft.put(
        task,
        new Switch(
            draft.nextOrder(),
            branch.id(),
            SwitchPlan.rebase(now.version(), SchemaChange.NONE, anchor, unwritten),
            List.of()));
  }

  @Override
  public boolean clearToSwap(Supplier<SwitchDriver.Built> build) {
    SwitchDriver.Built built = build.get();
    if (built.misfitCount() > 0) {
      throw new Stopped(Failure.refused(Refusals.name(built).getFirst().misfit().reason()));
    }
    return true;
  }

  @Override
  public void cancelled(CatalogTerm catalog, Task owner, Failure failure) {
    String message =
        "the mask is set, but branch %s could not take it: %s. %sReset, rebase or drop the branch, and set the mask again"
            .formatted(
                task.databaseName(),
                failure.message(),
                command.exposure() == null ? "" : "No developer can connect to it meanwhile. ");
    catalog.update(draft ->
        draft.fail(owner, failure.equals(Failure.CANCELLED) ? failure : Failure.refused(message)));
  }

  /** Opens the branch again before the task ends, unless a later mask has closed it too. */
  @Override
  public void committed() {
    leader
        .term()
        .update(draft -> {
          Branch branch = draft.state().branch(task.database());
          if (branch.exposure() != null && branch.exposure().equals(command.exposure())) {
            draft.put(branch.withExposure(null));
          }
        });
    UserPublisher.forBranches(leader).publish(leader.term().state());
  }

  @Override
  public void swapped(Draft draft, Switch change, SwitchReport report) {
    Branch branch = draft.state().branch(task.database());
    draft.put(
        branch.with(branch.definition().rebased(Objects.requireNonNull(change.plan().anchor()))));
    draft.end(task.done());
  }
}
