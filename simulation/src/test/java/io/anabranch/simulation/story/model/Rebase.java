package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.pcollections.TreePVector;

/** Takes production's newer schema into a branch. */
final class Rebase {
  private Rebase() {}

  static List<Outcome> of(String name, State state) {
    Branch branch = state.branch(name);
    if (branch.merging() || branch.conflictsWith(state.production())) {
      return List.of(Outcome.refused(state));
    }
    Swap swap = branch.rebaseOnto(state.production());
    Branch.Consent consent = branch.consentTo(swap, state.production());
    Optional<Branch> carried =
        consent == Branch.Consent.NO ? Optional.empty() : branch.across(swap);
    if (carried.isEmpty()) {
      return List.of(Outcome.refused(state));
    }
    State after = state.with(name, carried.get().basedOn(state.production())).carrying(name, swap);
    boolean clashes =
        swap.tables().stream()
            .anyMatch(id ->
                carried.get().own().touches(id)
                    && (!swap.to().table(id).violations(after.committed(name, id)).isEmpty()
                        || (!swap.keepsKeyOf(id)
                            && after.branch(name).hidesRows(id, after.production()))));
    boolean outdated =
        branch.paused() && after.branch(name).hasMisfits(swap.tables(), after.production());
    return consent == Branch.Consent.YES && !clashes && !outdated
        ? List.of(Outcome.done(after))
        : List.of(Outcome.done(after), Outcome.refused(state));
  }

  /** Returns what may become of a bystander, which stood at the snapshot before a merge. */
  static List<State> afterAnothersMerge(String name, Snapshot before, State state) {
    Branch branch = state.branch(name);
    Schema production = state.production().schema();
    var changed = before.schema().differences(production);
    Unmodelled.when(
        branch.base().editsBeyond(before).stream().anyMatch(edit -> changed.contains(edit.table())),
        "a table merged again after a revert");
    List<Integer> lost =
        Feed.unfollowed(production, branch).stream().filter(changed::contains).toList();
    var perhapsLost =
        TreePVector.from(lost)
            .plusAll(
                branch.rewrittenBy(state.production().editsBeyond(before), state.production()));
    return Stream.of(perhapsLost, lost)
        .flatMap(tables -> afterLosing(tables, name, before, state).stream())
        .toList();
  }

  private static List<State> afterLosing(
      List<Integer> lost, String name, Snapshot before, State state) {
    if (lost.isEmpty()) {
      return state.feeding(name);
    }
    Branch branch = state.branch(name);
    Schema production = state.production().schema();
    State held = state.with(name, branch.standing(branch.paused(), true, before));
    if (branch.paused()
        || branch.merging()
        || lost.stream()
            .anyMatch(id ->
                !branch.own().rows(id).isEmpty()
                    || !branch.schema().table(id).equals(branch.base().schema().table(id)))
        || shrunk(branch, production).anyMatch(id -> !branch.own().rows(id).isEmpty())) {
      return List.of(held);
    }
    // The manual speaks of own rows and rewrites: not of deletes, undone edits or dropped keys.
    boolean open =
        branch.held()
            || lost.stream()
                .anyMatch(id -> branch.own().touches(id) || !Edit.of(id, branch.edits()).isEmpty())
            || shrunk(branch, production)
                .anyMatch(id -> branch.own().touches(id) || lost.contains(id));
    return Stream.concat(
            of(name, held).stream().map(Outcome::state), open ? Stream.of(held) : Stream.empty())
        .toList();
  }

  /** Returns the branch's tables that production has dropped, or dropped a column of. */
  private static Stream<Integer> shrunk(Branch branch, Schema production) {
    return branch.base().schema().tables().values().stream()
        .filter(old ->
            !production.has(old.id())
                || !production
                    .table(old.id())
                    .columns()
                    .keySet()
                    .containsAll(old.columns().keySet()))
        .map(Table::id);
  }
}
