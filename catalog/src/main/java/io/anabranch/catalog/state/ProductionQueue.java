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
 * get them in the order in which they were applied. A head start gives way to all.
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

  public Stream<Task> headStarts() {
    return tasks.stream().filter(ProductionQueue::isHeadStart);
  }

  public Optional<Task> headStartOf(Merge merge) {
    return tasks.stream()
        .filter(task ->
            task.command() instanceof Task.BuildAhead ahead && ahead.mergeId() == merge.id())
        .findFirst();
  }

  /** Returns the head starts that a task must cancel. A merge will inherit its own. */
  public List<Task> inTheWayOf(Task task, SchemaChange change) {
    Optional<Task> own = mergeOf(task).flatMap(this::headStartOf);
    return ahead(task, change)
        .filter(
            other -> isHeadStart(other) && !other.cancelled() && !own.equals(Optional.of(other)))
        .toList();
  }

  /** Returns whether no other task can want what a change touches. DDL says so only in its plan. */
  public boolean isUnwanted(Task task, SchemaChange change) {
    Footprint wanted = Footprint.of(change, SchemaChange.NONE);
    return tasks.stream()
        .filter(other -> !other.id().equals(task.id()))
        .allMatch(other ->
            (isHeadStart(other)
                    || mergeOf(other).isPresent()
                    || state.findSwitch(other).isPresent())
                && !wanted.overlaps(footprintOf(other)));
  }

  public static boolean isHeadStart(Task task) {
    return task.command() instanceof Task.BuildAhead;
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
