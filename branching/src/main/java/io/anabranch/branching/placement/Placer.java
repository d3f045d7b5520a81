package io.anabranch.branching.placement;

import io.anabranch.base.SqlState;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.InPlace;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.Translator;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.MaskCalls;
import io.anabranch.model.row.EntryEncoder;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.Violation;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/** Decides which trees hold a table that is made from another. */
public final class Placer {
  private final Function<TreeDef.Derived, TreeId> derive;

  public Placer(Function<TreeDef.Derived, TreeId> derive) {
    this.derive = derive;
  }

  /** Places a table whose rows are stored in its own layout. */
  public Placement stored(Table source, TreeId sourceRows, Table target, RowMapping mapping) {
    TreeId rows =
        mapping.isIdentity()
            ? sourceRows
            : derive.apply(new TreeDef.Rows(sourceRows, null, mapping));
    return place(source, target, mapping, rows, UnaryOperator.identity());
  }

  /** Places a table that is translated from its source's rows on each read. */
  public Placement projected(Table source, TreeId sourceRows, Table target, RowMapping mapping) {
    Map<ColumnId, Expr> values = mapping.valuesById();
    return place(source, target, mapping, sourceRows, expr -> Exprs.substitute(expr, values));
  }

  /** Does the same, and shares each index of the source that has the wanted entries. */
  public Placement projected(InPlace change, TreeId sourceRows) {
    UnaryOperator<Expr> overRows = change::overOldRows;
    Map<IndexId, TreeId> indexes = new HashMap<>();
    for (Index index : change.after().indexes()) {
      indexes.put(
          index.id(),
          derive.apply(
              change.equalIndexes(index).stream()
                  .map(old -> entries(sourceRows, old, UnaryOperator.identity()))
                  .findFirst()
                  .orElseGet(() -> entries(sourceRows, index, overRows))));
    }
    return new Placement(sourceRows, indexes, guards(change, sourceRows));
  }

  List<Placement.Guard> guards(InPlace change, TreeId rows) {
    List<Placement.Guard> guards = new ArrayList<>();
    change.narrowings().forEach(value -> failures(rows, value).ifPresent(guards::add));
    guards.addAll(
        guards(
            change.before(),
            change.after(),
            change.rows(),
            change.newChecks(),
            rows,
            change::overOldRows));
    return guards;
  }

  /**
   * Returns whether a mapping only picks columns and adds constants, so that no row can fail it.
   */
  public static boolean isProjection(RowMapping mapping) {
    return Translator.keepsKey(mapping)
        && mapping.values().stream()
            .allMatch(value -> value instanceof Expr.ColumnRef || value instanceof Expr.Constant);
  }

  public TreeId derive(TreeDef.Derived definition) {
    return derive.apply(definition);
  }

  /** Defines an index, given how to write its expressions over a tree's rows. */
  public static TreeDef.Entries entries(TreeId rows, Index index, UnaryOperator<Expr> overRows) {
    List<Index.Part> parts = index.parts().stream().map(part -> part.map(overRows)).toList();
    Expr predicate = index.predicate() == null ? null : overRows.apply(index.predicate());
    return new TreeDef.Entries(rows, null, parts, predicate, index.unique());
  }

  /** Returns a guard that lists the rows on which an expression fails, if there can be any. */
  public Optional<Placement.Guard> failures(TreeId rows, Expr value) {
    return Fallibility.canFail(value) ? Optional.of(evaluates(rows, value)) : Optional.empty();
  }

  /**
   * Returns a guard that computes an expression of every row, and lists those on which it fails.
   */
  public Placement.Guard evaluates(TreeId rows, Expr value) {
    return new Placement.Guard(
        derive.apply(evaluation(rows, value)),
        SqlState.DATA_EXCEPTION,
        Fallibility.canFail(value) ? "an expression fails" : Placement.Guard.TRIAL);
  }

  /** The condition is never false, so each misfit has the expression's own error. */
  public static TreeDef.Rule evaluation(TreeId rows, Expr value) {
    return new TreeDef.Rule(rows, null, Fallibility.evaluates(value));
  }

  /** Returns the guards of a table's NOT NULLs and checks, over its source's rows. */
  public List<Placement.Guard> constraints(
      Table source, TreeId sourceRows, Table target, RowMapping mapping) {
    Map<ColumnId, Expr> values = mapping.valuesById();
    return guards(
        source,
        target,
        mapping,
        target.validChecks(),
        sourceRows,
        expr -> Exprs.substitute(expr, values));
  }

  /** Places a table in a copy that has its bytes, under other ids of columns. */
  public Placement renamed(
      Table source, Table target, RowMapping mapping, TreeId copy, RowMapping renaming) {
    Map<ColumnId, Expr> stored = renaming.valuesById();
    return place(source, target, mapping, copy, expr -> Exprs.substitute(expr, stored));
  }

  /** Returns guards that list the misfits of an index that is not unique, without building it. */
  public List<Placement.Guard> indexFailures(
      TreeId rows, Index index, UnaryOperator<Expr> overRows) {
    TreeDef.Entries entries = entries(rows, index, overRows);
    Expr predicate = entries.predicate();
    boolean bounded = EntryEncoder.isBounded(index.parts());
    return entries.parts().stream()
        .map(Index.Part::value)
        .map(value ->
            predicate == null
                ? value
                : new Expr.Case(
                    value.type(),
                    List.of(new Expr.When(predicate, value)),
                    Exprs.constant(value.type(), null)))
        .map(value -> bounded ? CostlyExpressions.bound(value) : value)
        .flatMap(value -> failures(rows, value).stream())
        .toList();
  }

  private Placement place(
      Table source, Table target, RowMapping mapping, TreeId rows, UnaryOperator<Expr> overRows) {
    Map<IndexId, TreeId> indexes = new HashMap<>();
    for (Index index : target.indexes()) {
      indexes.put(index.id(), derive.apply(entries(rows, index, overRows)));
    }
    return new Placement(
        rows, indexes, guards(source, target, mapping, target.validChecks(), rows, overRows));
  }

  /**
   * Returns guards for those of the NOT NULLs and these checks that the source does not enforce.
   */
  private List<Placement.Guard> guards(
      Table source,
      Table target,
      RowMapping mapping,
      List<Check> checks,
      TreeId rows,
      UnaryOperator<Expr> overRows) {
    Map<ColumnId, Expr> values = mapping.valuesById();
    List<Placement.Guard> guards = new ArrayList<>();
    for (Column column : target.columns()) {
      if (column.notNull()
          && !Conversions.neverNull(Objects.requireNonNull(values.get(column.id())), source)) {
        Expr condition =
            new Expr.Not(new Expr.IsNull(new Expr.ColumnRef(column.type(), column.id())));
        guards.add(
            new Placement.Guard(
                derive.apply(new TreeDef.Rule(rows, null, overRows.apply(condition))),
                SqlState.NOT_NULL_VIOLATION,
                Violation.byOldRow(target, column).message()));
      }
    }
    for (Check check : checks) {
      // A check that the real values meet makes no misfit of a masked one.
      Expr overSource = MaskCalls.without(Exprs.substitute(check.condition(), values));
      if (source.validChecks().stream()
          .noneMatch(enforced -> enforced.condition().equals(overSource))) {
        guards.add(
            new Placement.Guard(
                derive.apply(new TreeDef.Rule(rows, null, overRows.apply(check.condition()))),
                SqlState.CHECK_VIOLATION,
                Violation.byOldRow(target, check).message()));
      }
    }
    return guards;
  }
}
