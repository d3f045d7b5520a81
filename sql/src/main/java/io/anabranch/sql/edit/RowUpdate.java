package io.anabranch.sql.edit;

import com.google.common.collect.Streams;
import io.anabranch.base.MigrationTables;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.expr.CostlyExpressions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Updates;
import io.anabranch.model.expr.Volatility;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Assignments;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Retyping;
import io.anabranch.sql.syntax.Ddl;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A migration's UPDATE, as a fill of each column that it sets. Only the last schema's constraints
 * are checked on the merged rows, so each fill carries those that held at its statement.
 */
final class RowUpdate {
  /** Stands in a guard for the value that its fill assigns. No column has this id. */
  private static final ColumnId NEW_VALUE = new ColumnId(0);

  /** Each fill keeps the text. */
  private static final int MOST_CHARACTERS = 256 << 10;

  private final SchemaDraft schema;
  private final TableDraft table;
  private final Write.Update update;
  private final String text;
  private final Binder binder;
  private final Map<ColumnId, Expr> values = new LinkedHashMap<>();

  RowUpdate(SchemaDraft schema, Ddl.Update statement) {
    this.schema = schema;
    this.update = statement.write();
    this.text = statement.text();
    this.table = schema.table(update.table().name(), false).orElseThrow();
    this.binder = EditScope.binder(table.columns, update.table().alias(), schema.types());
  }

  void run() {
    Table present = table.soFar();
    UpdateRules.requireEdit(update, present);
    if ((long) text.length() * update.assignments().size() > MOST_CHARACTERS) {
      throw UpdateRules.refusal("so long an UPDATE", UpdateRules.BACKFILL);
    }
    Expr condition = conditionOf(update, binder);
    update.assignments().forEach(this::bind);
    // RenameModel means just the one content type that it names by its key.
    if (!present.name().equals(MigrationTables.CONTENT_TYPES)
        && ListedKeys.areIn(condition, values.values(), present)) {
      throw UpdateRules.refusal(
          "an UPDATE that picks its rows by keys or a range of keys",
          "It would miss what production writes before the merge. Use one UPDATE whose WHERE describes the rows, or run it on production after the merge: anabranch backfill \"SQL\".");
    }
    List<Column> generated =
        values.keySet().stream()
            .flatMap(id -> table.generatedFrom(id).stream())
            .distinct()
            .toList();
    generated.forEach(column -> UpdateRules.requireNoKey(column, present));
    Stream.concat(values.keySet().stream().map(table::column), generated.stream())
        .forEach(new ForeignKeyEdits(schema, table)::requireUpdatable);
    var backfill = new Backfill(table, schema);
    values.forEach(
        (id, value) -> backfill.fill(table.column(id), fill(table.column(id), condition, value)));
    generated.forEach(table.lineage::generate);
  }

  private void bind(Write.Assignment assignment) {
    Column column = table.column(assignment.column());
    if (values.containsKey(column.id())) {
      throw Assignments.repeated(column);
    }
    valueOf(assignment, column, binder).ifPresent(value -> values.put(column.id(), value));
  }

  static Expr conditionOf(Write.Update update, Binder binder) {
    return update.where() == null ? Exprs.TRUE : binder.condition(update.where(), "WHERE");
  }

  /** Returns nothing for a generated column that is set to its default. */
  static Optional<Expr> valueOf(Write.Assignment assignment, Column column, Binder binder) {
    if (!(assignment.value() instanceof Term.Default)) {
      return Optional.of(binder.assign(assignment.value(), Assignments.settable(column)));
    }
    return column.generated() == null
        ? Optional.of(Retyping.valueOfDefault(column))
        : Optional.empty();
  }

  private Expr fill(Column column, Expr condition, Expr value) {
    List<Expr.Guard> guards = guards(column);
    List<Column> inputs =
        Stream.concat(
                Stream.of(column.reference(), condition, value),
                guards.stream().map(Expr.Guard::condition))
            .flatMap(part -> Exprs.columns(part).stream())
            .filter(id -> !id.equals(NEW_VALUE))
            .distinct()
            .map(table::column)
            .toList();
    List<ColumnId> places =
        Stream.concat(inputs.stream().map(Column::id), Stream.of(NEW_VALUE)).toList();
    UnaryOperator<Expr> close = part -> Updates.closed(part, places);
    var updated =
        new Expr.Updated(
            text,
            inputs.stream().map(Column::name).toList(),
            inputs.stream().<Expr>map(Column::reference).toList(),
            close.apply(condition),
            close.apply(value),
            guards.stream().map(guard -> guard.map(close)).toList());
    // A series of updates can double a value each time, without a large expression to show it.
    return CostlyExpressions.unboundedValues(updated) > 0 ? new Expr.Bounded(updated) : updated;
  }

  /**
   * A row must meet a column's constraints before the update too: one that production wrote after
   * the branch added them has never been checked. A check that is not valid binds any updated row.
   */
  private List<Expr.Guard> guards(Column set) {
    Map<ColumnId, Expr> after = rowAfter(set);
    List<Expr.Guard> guards = new ArrayList<>();
    Streams.concat(
            table.columns.stream().filter(Column::notNull).map(this::notNull),
            TableRules.checks(table.soFar()).map(this::check),
            table.columns.stream()
                .filter(
                    column -> column.generated() != null && Fallibility.canFail(column.generated()))
                .map(RowUpdate::computable))
        .forEach(before -> {
          Expr.Guard next = before.map(condition -> Exprs.substitute(condition, after));
          if (Exprs.columns(next.condition()).contains(NEW_VALUE)) {
            guards.add(before);
            guards.add(next);
          }
        });
    table.checks.stream()
        .filter(check -> !check.isValid())
        .forEach(
            check -> guards.add(check(check).map(condition -> Exprs.substitute(condition, after))));
    if (guards.stream()
        .anyMatch(guard -> Exprs.volatility(guard.condition()) == Volatility.VOLATILE)) {
      throw UpdateRules.refusal(
          "an UPDATE that sets two columns of a check, one of them at random,",
          "Set that column in a statement of its own.");
    }
    return guards;
  }

  private Map<ColumnId, Expr> rowAfter(Column set) {
    Map<ColumnId, Expr> after = new HashMap<>(values);
    after.put(set.id(), new Expr.ColumnRef(set.type(), NEW_VALUE));
    for (Column column : table.columns) {
      if (column.generated() != null) {
        after.put(column.id(), Exprs.substitute(column.generated(), after));
      }
    }
    return after;
  }

  private Expr.Guard notNull(Column column) {
    return new Expr.Guard(
        new Expr.Not(new Expr.IsNull(column.reference())),
        SqlState.NOT_NULL_VIOLATION,
        "null value in " + table.describe(column.name()) + " violates not-null constraint");
  }

  /** It fails with the expression's own error, and is never false. */
  private static Expr.Guard computable(Column column) {
    return new Expr.Guard(
        Fallibility.evaluates(Objects.requireNonNull(column.generated())),
        SqlState.CHECK_VIOLATION,
        column.name());
  }

  private Expr.Guard check(Check check) {
    return new Expr.Guard(
        check.condition(),
        SqlState.CHECK_VIOLATION,
        "new row for relation \"%s\" violates check constraint \"%s\""
            .formatted(table.name, check.name()));
  }
}
