package io.anabranch.sql.edit;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.syntax.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Reads the {@code column = expression} with which a revert fills a column in the rows that have no
 * old value. The column has its old name, and the expression reads the table as it is now.
 */
public final class Fills {
  private Fills() {}

  /** Returns each column's value, pinned so that every replica computes the same. */
  public static Map<ColumnId, Expr> bind(
      List<String> fills,
      List<KeptMerge.Fillable> fillable,
      Binder.Enums enums,
      Environment now,
      long seed) {
    Map<ColumnId, Expr> values = new HashMap<>();
    for (String fill : fills) {
      int equals = fill.indexOf('=');
      if (equals < 0 || !(Parser.parseTerm(fill.substring(0, equals)) instanceof Term.Name name)) {
        throw new SqlException(SqlState.SYNTAX_ERROR, "a fill must read: column = expression");
      }
      KeptMerge.Fillable target = find(name, fillable);
      Table present = target.present();
      Expr value =
          EditScope.binder(present.columns(), present.name(), enums)
              .assign(Parser.parseTerm(fill.substring(equals + 1)), target.column());
      ColumnId column = target.column().id();
      Expr pinned =
          Exprs.pin(
              CostlyExpressions.bound(Exprs.readLiterals(RowMapping.bounded(value), now)),
              now,
              seed + column.value(),
              present.layout().keyReferences());
      if (values.put(column, pinned) != null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "column \"%s\" is filled twice".formatted(target.column().name()));
      }
    }
    return values;
  }

  private static KeptMerge.Fillable find(Term.Name name, List<KeptMerge.Fillable> fillable) {
    List<KeptMerge.Fillable> found =
        fillable.stream()
            .filter(candidate ->
                name.name().equals(candidate.column().name())
                    && (name.qualifier() == null
                        || name.qualifier().equals(candidate.old().name())))
            .toList();
    if (found.size() == 1) {
      return found.getFirst();
    }
    String given = (name.qualifier() == null ? "" : name.qualifier() + ".") + name.name();
    throw found.isEmpty()
        ? new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "the merge did not drop or rewrite a column \"%s\"".formatted(given),
            null,
            fillable.isEmpty()
                ? "Revert it without a fill."
                : "These can be filled: " + names(fillable) + ".")
        : new SqlException(
            SqlState.AMBIGUOUS_COLUMN,
            "column reference \"%s\" is ambiguous".formatted(given),
            null,
            "Write one of: " + names(found) + ".");
  }

  private static String names(List<KeptMerge.Fillable> columns) {
    return columns.stream()
        .map(column -> column.old().name() + "." + column.column().name())
        .collect(Collectors.joining(", "));
  }
}
