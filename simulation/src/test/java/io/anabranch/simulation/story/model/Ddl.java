package io.anabranch.simulation.story.model;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Edits a branch, or an empty table of production. */
public record Ddl(Connection connection, Edit edit) implements Step {
  @Override
  public Action action(State state) {
    Unmodelled.when(state.open().containsKey(connection), "DDL in a transaction");
    return new Action.Sql(connection, edit.sql(state.schema(connection.database())));
  }

  @Override
  public Optional<String> reads(State state) {
    return state.live(connection.database()).filter(_ -> edit.canFail());
  }

  @Override
  public List<Outcome> outcomes(State state) {
    return connection.onBranch() ? onBranch(state) : onProduction(state);
  }

  private List<Outcome> onProduction(State state) {
    var merge = new Merge(Connection.PRODUCTION, List.of(edit), state.production().schema());
    Merging.requireFreeTables(merge, state);
    return state.production().rows(edit.table()).isEmpty()
        ? Merging.swap(merge, state).stream().map(Outcome::done).toList()
        : List.of(new Outcome(new Answer.Failed("0A000"), state));
  }

  private List<Outcome> onBranch(State state) {
    String name = connection.database();
    Branch branch = state.branch(name);
    Swap swap = Swap.by(List.of(edit), branch.schema());
    var refusal = new Outcome(new Answer.Failed(branch.merging() ? "55006" : "55000"), state);
    Branch.Consent consent = branch.consentTo(swap, state.production());
    if (branch.merging()) {
      return List.of(refusal);
    }
    var loss = new Outcome(new Answer.Failed("0A000"), state);
    Branch.Consent toLoss = Losses.consentTo(edit, branch);
    if (toLoss == Branch.Consent.NO) {
      return List.of(loss);
    }
    Unmodelled.when(
        branch.held()
            && (edit instanceof Edit.DropTable || edit.destroys() || edit instanceof Edit.Rekey),
        "an edit that may end a hold");
    Branch edited = branch.edited(branch.edits().plus(edit));
    var outcomes =
        new ArrayList<Outcome>(consent == Branch.Consent.YES ? List.of() : List.of(refusal));
    if (toLoss == Branch.Consent.PERHAPS) {
      outcomes.add(loss);
    }
    boolean fits = true;
    if (edit instanceof Edit.Alter && edit.canFail()) {
      int id = edit.table();
      List<Row> rows = state.committed(name, id);
      Table table = swap.to().table(id);
      var violations = table.violations(rows.stream().map(edit::convert).toList());
      Unmodelled.when(
          !swap.keepsKeyOf(id) && !Feed.unfollowed(state.production().schema(), edited).isEmpty(),
          "a key of a dropped column");
      if (!swap.keepsKeyOf(id)
          && violations.stream()
              .noneMatch(violation ->
                  violation.of() == Key.PRIMARY || table.key().contains(violation.of()))) {
        violations.addAll(collisions(table, edited, state));
      }
      violations.forEach(
          violation -> outcomes.add(new Outcome(new Answer.Failed(violation.state()), state)));
      // A misfit that was there before need not stop it, unless the key would hold NULL.
      Table old = swap.from().table(id);
      boolean collidesAnew =
          edit instanceof Edit.Rekey
              && table
                  .violations(Feed.firstOfEachKey(old, branch.fed(id, state.production())))
                  .stream()
                  .anyMatch(violation -> violation.of() == Key.PRIMARY);
      fits =
          !collidesAnew
              && Sets.union(old.violations(rows), collisions(old, branch, state))
                  .containsAll(violations)
              && violations.stream().noneMatch(violation -> table.key().contains(violation.of()));
      var parents = new Parents(table);
      for (Rule broken : parents.broken(rows.stream().map(edit::convert).toList())) {
        boolean added = edit.equals(new Edit.AddRule(id, broken));
        if (added || (edit.destroys() && parents.joins(broken, edit.columns().getFirst()))) {
          outcomes.add(new Outcome(new Answer.Failed(Parents.VIOLATION), state));
          fits &= !added && !edit.changesMeaning();
        }
      }
    }
    if (fits && consent != Branch.Consent.NO) {
      edited
          .guarded(
              guard -> guard.after(edit).withMigrated(swap.to().tables().keySet(), branch.own()))
          .across(swap)
          .ifPresent(
              after -> outcomes.add(Outcome.done(state.with(name, after).carrying(name, swap))));
    }
    return outcomes;
  }

  /** Production's rows count here even if the branch has deleted them. */
  private static Set<Table.Violation> collisions(Table table, Branch branch, State state) {
    return Sets.filter(
        table.violations(branch.fed(table.id(), state.production())),
        violation -> violation.of() == Key.PRIMARY);
  }
}
