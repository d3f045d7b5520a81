package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.IndexZones;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.protocol.sql.Operation;
import io.anabranch.query.access.Constraints;
import io.anabranch.query.algebra.StoredRow;
import io.anabranch.query.bind.Names;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Write;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bound ON CONFLICT clause, or the lack of one.
 *
 * @param arbiters the unique keys whose conflicts are handled, or none for all
 * @param excluded the registers that stand for the row that was not inserted
 */
record Conflicts(
    boolean handled,
    List<IndexId> arbiters,
    List<Operation.Assignment> assignments,
    @Nullable Expr condition,
    List<Expr.Parameter> excluded) {
  static Conflicts plan(WriteTarget target, Write.Insert insert, LateEffects late) {
    Table table = target.row().table();
    Write.OnConflict clause = insert.onConflict();
    if (clause == null) {
      return new Conflicts(false, List.of(), List.of(), null, List.of());
    }
    Names names = target.names();
    List<IndexId> arbiters = arbiters(target.row(), clause, names.binder());
    List<Expr.Parameter> excluded = names.addRow("excluded", NewTablePlanner.columns(table), table);
    return new Conflicts(
        true,
        arbiters,
        WritePlanner.mapped(
            WritePlanner.assignments(table, clause.assignments(), names),
            value -> target.onInsertingShard(value, late)),
        clause.where() == null
            ? null
            : target.onInsertingShard(names.binder().condition(clause.where(), "WHERE"), late),
        excluded);
  }

  Operation.@Nullable OnConflict operation(UnaryOperator<Expr> renumber) {
    return handled
        ? new Operation.OnConflict(
            arbiters,
            WritePlanner.mapped(assignments, renumber),
            condition == null ? null : renumber.apply(condition))
        : null;
  }

  private static List<IndexId> arbiters(StoredRow row, Write.OnConflict clause, Binder binder) {
    Table table = row.table();
    if (clause.constraint() != null) {
      return List.of(named(table, clause.constraint()));
    }
    if (clause.target().isEmpty()) {
      if (clause.assignments().isEmpty()) {
        return List.of();
      }
      throw new SqlException(
          SqlState.SYNTAX_ERROR,
          "ON CONFLICT DO UPDATE requires inference specification or constraint name");
    }
    Set<Expr> target = plain(clause.target().stream().map(binder::bind).map(row::stored));
    Constraints where =
        new Constraints(
            clause.targetWhere() == null
                ? List.of()
                : Exprs.conjuncts(
                    plain(row.stored(binder.condition(clause.targetWhere(), "WHERE")))));
    List<IndexId> arbiters =
        Stream.concat(
                Stream.of(table.primaryKey().id())
                    .filter(_ ->
                        target.equals(plain(table.keyColumns().stream().map(Column::reference)))),
                table.indexes().stream()
                    .filter(index ->
                        index.unique()
                            && target.equals(plain(index.parts().stream().map(Index.Part::value)))
                            && (index.predicate() == null
                                || where.implies(plain(index.predicate()))))
                    .map(Index::id))
            .toList();
    if (arbiters.isEmpty()) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "there is no unique or exclusion constraint matching the ON CONFLICT specification");
    }
    return arbiters;
  }

  private static Set<Expr> plain(Stream<? extends Expr> parts) {
    return parts.map(Conflicts::plain).collect(Collectors.toSet());
  }

  /** Leaves out what changes no value, so that two spellings of one expression are equal. */
  private static Expr plain(Expr expr) {
    return Exprs.rewrite(
        IndexZones.withoutAny(expr),
        part ->
            part instanceof Expr.Compare(Expr.Comparison comparison, Expr value, Expr truth)
                    && comparison == Expr.Comparison.EQUAL
                    && (truth.equals(Exprs.TRUE) || truth.equals(Exprs.FALSE))
                ? (truth.equals(Exprs.TRUE) ? value : new Expr.Not(value))
                : part instanceof Expr.Cast cast
                        && cast.type().equals(Type.TEXT)
                        && Casts.keepsBytes(cast.operand().type(), Type.TEXT)
                    ? cast.operand()
                    : part);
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
