package io.anabranch.catalog.state;

import io.anabranch.model.change.Footprint;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says which of production's tasks may go on side by side. From its switch's plan to its end, a
 * task holds the tables and names that it touches, and no others. Merges that want the same ones
 * get them in the order in which they were applied.
 */
public final class ProductionQueue {
  private final CatalogState state;
  private final List<Task> tasks;

  public ProductionQueue(CatalogState state) {
    this.state = state;
    this.tasks = state.queue(DatabaseId.PRODUCTION);
  }

  /** Returns the tasks that must end before this one may plan the change. */
  public Stream<Task> ahead(Task task, SchemaChange change) {
    Footprint wanted = Footprint.of(change, editsOf(task));
    Stream<Task> holding = tasks.stream().filter(other -> state.findSwitch(other).isPresent());
    // DDL takes a moment, so it need not wait behind merges that are themselves waiting.
    Stream<Task> queued =
        mergeOf(task).isEmpty()
            ? Stream.empty()
            : tasks.stream()
                .takeWhile(other -> !other.id().equals(task.id()))
                .filter(other -> state.findSwitch(other).isEmpty());
    return Stream.concat(holding, queued).filter(other -> wanted.overlaps(footprintOf(other)));
  }

  public boolean mayPlan(Task task, SchemaChange change) {
    return ahead(task, change).findAny().isEmpty();
  }

  /** Returns the merge that a task applies, if it applies one. */
  public Optional<Merge> mergeOf(Task task) {
    return task.command() instanceof Task.RunMerge(long id)
        ? Optional.of(state.merge(id))
        : Optional.empty();
  }

  /** Returns the plan as the shards need it to run beside the switches that are pending now. */
  public SwitchPlan beside(long switchId, SwitchPlan plan) {
    Set<Long> earlier =
        tasks.stream()
            .flatMap(task -> state.findSwitch(task).stream())
            .map(Switch::id)
            .collect(Collectors.toUnmodifiableSet());
    return plan.with(new SwitchPlan.Overlap(switchId, earlier));
  }

  private Footprint footprintOf(Task task) {
    SchemaChange planned =
        state.findSwitch(task).map(change -> change.plan().change()).orElse(SchemaChange.NONE);
    return Footprint.of(planned, editsOf(task));
  }

  /**
   * A merge also holds a table in which production has made its edits already, since a further
   * change of that table would change its diff.
   */
  private SchemaChange editsOf(Task task) {
    return mergeOf(task)
        .map(merge -> state.branch(merge.branch()).definition().edits())
        .orElse(SchemaChange.NONE);
  }
}
