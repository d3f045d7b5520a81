package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.pcollections.TreePVector;

/** Merges and reverts, and what they do to each branch (merging.md, reverting.md). */
final class Merging {
  private Merging() {}

  static List<Outcome> request(String name, State state) {
    Branch branch = state.branch(name);
    Unmodelled.when(
        branch.merging() || branch.schema().equals(branch.base().schema()), "nothing to request");
    if (branch.conflictsWith(state.production()) || branch.guard().mustRefuse()) {
      return List.of(Outcome.refused(state));
    }
    var opened =
        new Outcome(
            new Answer.Status("cancelled"), state.with(name, branch.guarded(Guard::afterRequest)));
    return branch.guard().written() ? List.of(opened, Outcome.refused(state)) : List.of(opened);
  }

  static List<Outcome> apply(String name, boolean postponed, State unrequested) {
    State state = unrequested.with(name, unrequested.branch(name).guarded(Guard::afterRequest));
    Branch branch = state.branch(name);
    Snapshot production = state.production();
    Unmodelled.when(branch.schema().equals(branch.base().schema()), "nothing to merge");
    if (branch.conflictsWith(production)) {
      return List.of(Outcome.refused(state));
    }
    var changed = branch.base().schema().differences(branch.schema());
    var merge =
        new Merge(
            name,
            branch.edits().stream().filter(edit -> changed.contains(edit.table())).toList(),
            production.schema());
    requireFreeTables(merge, state);
    boolean fits = production.across(merge.forward(), production.merges()).isPresent();
    if (!fits || postponed) {
      return List.of(
          new Outcome(
              new Answer.Status(fits ? "ready" : "blocked"),
              state.with(name, branch.merging(true))));
    }
    // The branch lives on as if it had been rebased first, with its edits now in its base.
    List<Outcome> rebased = Rebase.of(name, state.with(name, branch.merging(false)));
    Unmodelled.when(
        rebased.getLast().answer() != Answer.Plain.DONE, "a merged branch that keeps its schema");
    return swap(merge, rebased.getFirst().state()).stream()
        .map(after ->
            after.with(
                name, after.branch(name).edited(TreePVector.empty()).basedOn(after.production())))
        .map(after -> new Outcome(new Answer.Status("merged"), after))
        .toList();
  }

  static void requireFreeTables(Merge merge, State state) {
    Set<Integer> tables = merge.forward().tables();
    Unmodelled.when(
        state.branches().minus(merge.branch()).values().stream()
            .anyMatch(other -> holds(other, tables)),
        "a queue of merges");
  }

  private static boolean holds(Branch branch, Set<Integer> tables) {
    return branch.merging()
        && branch.edits().stream().anyMatch(edit -> tables.contains(edit.table()));
  }

  /** Makes a merge that production's rows fit. */
  static List<State> swap(Merge merge, State state) {
    Snapshot before = state.production();
    Swap swap = merge.forward();
    var revertible = state.revertible();
    for (Merge earlier : state.revertible().values()) {
      if (earlier.edits().stream().anyMatch(edit -> swap.tables().contains(edit.table()))) {
        revertible = revertible.minus(earlier.branch());
      }
    }
    List<State> states =
        List.of(
            state
                .with(
                    before.across(swap, before.merges().plus(merge)).orElseThrow(),
                    revertible.plus(merge.branch(), merge).minus(Connection.PRODUCTION))
                .carrying(Connection.PRODUCTION, swap));
    for (String other : state.branches().minus(merge.branch()).keySet()) {
      states =
          states.stream()
              .flatMap(each -> Rebase.afterAnothersMerge(other, before, each).stream())
              .toList();
    }
    return states;
  }

  static List<Outcome> revert(String name, boolean discardNewData, State state) {
    Merge merge = Unmodelled.ifNull(state.revertible().get(name), "nothing to revert");
    Snapshot present = state.production();
    Swap swap = merge.backward(present.schema(), discardNewData);
    Unmodelled.when(
        state.branches().containsKey(name) && state.branch(name).merging(),
        "a revert that needs an id");
    Optional<Snapshot> old = present.across(swap, present.merges().minus(merge));
    if (old.isEmpty()
        || state.branches().values().stream().anyMatch(other -> holds(other, swap.tables()))) {
      return List.of(Outcome.refused(state));
    }
    List<State> states =
        List.of(
            state
                .with(old.get(), state.revertible().minus(name))
                .carrying(Connection.PRODUCTION, swap));
    for (String other : state.branches().keySet()) {
      states = states.stream().flatMap(each -> each.feeding(other).stream()).toList();
    }
    return states.stream().map(Outcome::done).toList();
  }

  static Outcome finish(String name, State state) {
    Unmodelled.when(!state.revertible().containsKey(name), "nothing to revert");
    Unmodelled.when(
        state.branches().values().stream().anyMatch(Branch::merging), "a finish beside a merge");
    return Outcome.done(state.with(state.production(), state.revertible().minus(name)));
  }
}
