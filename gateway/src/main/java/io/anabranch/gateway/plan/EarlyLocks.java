package io.anabranch.gateway.plan;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.type.Type;
import io.anabranch.query.algebra.Definition;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.algebra.Variables;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of SET that wait for row locks. As in PostgreSQL, they are computed before their row is
 * locked, and again if what they read of it has changed by then. A mere try at a lock stays after
 * the row's, since it may succeed only then.
 */
final class EarlyLocks {
  private final StoredRow row;
  private final Variables variables;
  private final ParameterSlots slots;
  private final List<Definition> early = new ArrayList<>();

  EarlyLocks(StoredRow row, Variables variables) {
    this.row = row;
    this.variables = variables;
    this.slots = variables.slots();
  }

  /** Returns a new value as it is computed under the row's lock. */
  Expr afterLock(Expr value) {
    if (!slots.hasEffect(value)) {
      return value;
    }
    if (!variables.onlyWaitForRows(List.of(value))) {
      return EarlyEffects.computesAllOperands(value)
          ? Exprs.mapChildren(value, this::afterLock)
          : value;
    }
    List<Expr.Parameter> read =
        slots.reads(List.of(value)).stream().filter(row.variables()::contains).toList();
    List<Formula> found = Formula.all(read.stream().map(this::define).toList());
    List<Formula> newest = Formula.all(read);
    Expr unchanged =
        slots.computed(
            Type.BOOLEAN,
            Node.concat(found, newest),
            execution ->
                Formula.evaluate(found, execution).equals(Formula.evaluate(newest, execution)));
    return new Expr.Case(value.type(), List.of(new Expr.When(unchanged, define(value))), value);
  }

  /** Adds to the rows that are about to be locked what {@link #afterLock} has taken out. */
  Node addedTo(Node rows) {
    return early.isEmpty()
        ? rows
        : new Node.Project(
            rows, Node.concat(Definition.zip(rows.columns(), rows.columns()), early));
  }

  private Expr define(Expr value) {
    early.add(new Definition(slots.register(value.type()), value));
    return early.getLast().variable();
  }
}
