package io.anabranch.sql.edit;

import com.google.common.collect.Maps;
import io.anabranch.base.SqlException;
import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A table between two statements of a migration, and what holds there whatever production writes.
 * In doubt, nothing does.
 *
 * @param values of each column, over production's
 */
record MigrationStage(Table production, Table table, Map<ColumnId, Expr> values) {
  private static final Set<String> ARITHMETIC = Set.of("+", "-", "*", "/");

  static MigrationStage after(TableChange.Altered edits) {
    return new MigrationStage(edits.before(), edits.after(), edits.rows().valuesById());
  }

  /** Returns the stage that a draft has reached, which began at this one. */
  MigrationStage then(TableDraft draft) {
    return new MigrationStage(
        production,
        draft.soFar(),
        Maps.toMap(
            draft.columns.stream().map(Column::id).toList(),
            id ->
                RowMapping.bounded(
                    overProduction(
                        draft.lineage.net(draft.lineage.now(draft.column(id).reference()))))));
  }

  Expr value(ColumnId column) {
    return Objects.requireNonNull(values.get(column));
  }

  boolean surelyComputes(Column column) {
    Expr value = value(column.id());
    return !Fallibility.canFail(value)
        || isAlways(Fallibility.evaluates(column.reference()))
        || (column.generated() != null && isOnlyUpdated(column.id()));
  }

  boolean surelyFills(Column column) {
    return neverNull(value(column.id()));
  }

  boolean surelyMeets(Check check) {
    Expr condition = check.condition();
    return (TableRules.checks(production).anyMatch(old -> old.id() == check.id())
            && Exprs.columns(condition).stream().allMatch(this::isOnlyUpdated))
        || isAlways(new Expr.Coalesce(Type.BOOLEAN, List.of(condition, Exprs.TRUE)));
  }

  boolean surelyMeets(TableRules.Key key) {
    return TableRules.keys(production)
            .anyMatch(old -> old.implies(key) && old.columns().allMatch(this::isUnchanged))
        || surelyExemptsAll(key);
  }

  boolean surelyExemptsAll(TableRules.Key key) {
    return key.nullsDistinct()
        && key.parts().stream().anyMatch(part -> isAlways(new Expr.IsNull(part)));
  }

  /** Takes the parent's stage, unless the branch created that table. */
  boolean surelyMeets(ForeignKey key, @Nullable MigrationStage parent) {
    return (TableRules.enforces(production, key)
            && (parent == null || key.referenced().stream().allMatch(parent::isUnchanged))
            && key.columns().stream().allMatch(this::isUnchanged))
        || key.columns().stream()
            .anyMatch(id -> isAlways(new Expr.IsNull(table.column(id).reference())));
  }

  private boolean isUnchanged(ColumnId id) {
    return values.containsKey(id) && Conversions.isWidening(value(id), id);
  }

  /** An update carries the checks of its moment, so production's still hold after it. */
  private boolean isOnlyUpdated(ColumnId id) {
    Column column = table.column(id);
    if (column.generated() != null) {
      return production
              .findColumn(id)
              .filter(old -> Conversions.widens(old.type(), column.type()))
              .isPresent()
          && Exprs.columns(column.generated()).stream().allMatch(this::isOnlyUpdated);
    }
    return Conversions.isWidening(beforeUpdates(value(id)), id);
  }

  private static Expr beforeUpdates(Expr value) {
    return Updates.find(Conversions.unwidened(value))
        .map(update -> beforeUpdates(update.inputs().getFirst()))
        .orElse(value);
  }

  private boolean neverNull(Expr value) {
    if (value instanceof Expr.Updated update) {
      Expr filled =
          new Expr.Not(new Expr.IsNull(new Expr.Input(update.type(), update.inputs().size())));
      return (neverNull(update.value())
              || update.guards().stream().anyMatch(guard -> guard.condition().equals(filled)))
          && (update.condition().equals(Exprs.TRUE) || neverNull(update.inputs().getFirst()));
    }
    List<Expr> operands = nullableBy(value);
    return operands.isEmpty()
        ? Conversions.neverNull(value, production)
            || (value instanceof Expr.Call call && call.arguments().isEmpty())
        : operands.stream().allMatch(this::neverNull);
  }

  /** Returns a value's operands if it is NULL exactly where one of them is, and otherwise none. */
  static List<Expr> nullableBy(Expr value) {
    return switch (value) {
      case Expr.Pinned _, Expr.Bounded _ -> Exprs.children(value);
      case Expr.Seeded seeded -> List.of(seeded.operand());
      case Expr.Cast cast when cast.operand().type().kind() != Type.Kind.JSONB ->
          List.of(cast.operand());
      case Expr.Call call when ARITHMETIC.contains(call.function()) -> call.arguments();
      default -> List.of();
    };
  }

  private boolean isAlways(Expr condition) {
    Expr net = overProduction(condition);
    try {
      return Exprs.columns(condition).stream().allMatch(id -> Exprs.columns(value(id)).isEmpty())
          && Boolean.TRUE.equals(Evaluator.constant(net, List.of(), Environment.DEFAULT));
    } catch (SqlException _) {
      return false;
    }
  }

  private Expr overProduction(Expr expr) {
    return Exprs.substitute(expr, values);
  }
}
