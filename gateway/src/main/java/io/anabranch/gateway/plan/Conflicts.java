package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.ResultColumn;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Write;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A bound ON CONFLICT clause, or the lack of one.
 *
 * @param arbiter the unique key whose conflicts are handled, or null for all
 * @param excluded the registers that stand for the row that was not inserted
 */
record Conflicts(
    boolean handled,
    @Nullable IndexId arbiter,
    List<Operation.Assignment> assignments,
    @Nullable Expr condition,
    List<Expr.Parameter> excluded) {
  static Conflicts plan(Planning planning, Table table, Write.Insert insert) {
    Write.OnConflict clause = insert.onConflict();
    if (clause == null) {
      return new Conflicts(false, null, List.of(), null, List.of());
    }
    Names names = WritePlanner.scope(planning, table, insert.table());
    IndexId arbiter = arbiter(table, clause, names.binder());
    List<Expr.Parameter> excluded =
        names.add(
            "excluded",
            table.columns().stream()
                .map(column -> new ResultColumn(column.name(), column.type()))
                .toList(),
            Set.of());
    return new Conflicts(
        true,
        arbiter,
        WritePlanner.assignments(table, clause.assignments(), names.binder()),
        clause.where() == null ? null : names.binder().condition(clause.where(), "WHERE"),
        excluded);
  }

  Operation.@Nullable OnConflict operation(UnaryOperator<Expr> renumber) {
    return handled
        ? new Operation.OnConflict(
            arbiter,
            WritePlanner.renumbered(assignments, renumber),
            condition == null ? null : renumber.apply(condition))
        : null;
  }

  private static @Nullable IndexId arbiter(Table table, Write.OnConflict clause, Binder binder) {
    if (clause.constraint() != null) {
      return named(table, clause.constraint());
    }
    if (clause.target().isEmpty()) {
      if (clause.assignments().isEmpty()) {
        return null;
      }
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    Set<Expr> target = clause.target().stream().map(binder::bind).collect(Collectors.toSet());
    if (target.equals(
        table.keyColumns().stream().map(Column::reference).collect(Collectors.toSet()))) {
      return table.primaryKey().id();
    }
    Constraints where =
        new Constraints(
            clause.targetWhere() == null
                ? List.of()
                : Exprs.conjuncts(binder.condition(clause.targetWhere(), "WHERE")));
    return table.indexes().stream()
        .filter(index ->
            index.unique()
                && target.equals(
                    index.parts().stream().map(Index.Part::value).collect(Collectors.toSet()))
                && (index.predicate() == null || where.implies(index.predicate())))
        .min(Comparator.comparing(index -> index.predicate() != null))
        .orElseThrow(() ->
            new SqlException(
                SqlState.INVALID_COLUMN_REFERENCE,
                "there is no unique or exclusion constraint matching the ON CONFLICT specification"))
        .id();
  }

  private static IndexId named(Table table, String name) {
    return name.equals(table.primaryKey().name())
        ? table.primaryKey().id()
        : table
            .findIndex(name)
            .filter(Index::constraint)
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_OBJECT,
                    "constraint \""
                        + name
                        + "\" for table \""
                        + table.name()
                        + "\" does not exist"))
            .id();
  }
}
