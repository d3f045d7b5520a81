package io.anabranch.merge;

import io.anabranch.model.change.Conversions;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.print.SqlPrinter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * One side's version of a table, and how it came from the base.
 *
 * @param table with production's ids on the columns that both sides added
 * @param values each column's value over the base's columns
 * @param stored the table as this side really has it
 */
record Side(
    boolean isProduction, Table base, Table table, Map<ColumnId, Expr> values, Table stored) {
  static Side production(TableChange.Altered change) {
    return new Side(
        true, change.before(), change.after(), change.rows().valuesById(), change.after());
  }

  /** Returns the branch's side, where a new column is production's new column of the same name. */
  static Side branch(TableChange.Altered change, Side production) {
    Table renumbered =
        renumber(change.after(), production.table, id -> change.before().findColumn(id).isEmpty());
    return new Side(
        false,
        change.before(),
        renumbered,
        new RowMapping(change.rows().from(), renumbered.layout(), change.rows().values())
            .valuesById(),
        change.after());
  }

  /** Gives each new column the id of the new column of the same name in another table. */
  static Table renumber(Table table, Table other, Predicate<ColumnId> isNew) {
    Map<ColumnId, Expr.ColumnRef> references = new HashMap<>();
    for (Column column : table.columns()) {
      ColumnId id =
          other
              .findColumn(column.name())
              .map(Column::id)
              .filter(twin -> isNew.test(twin) && isNew.test(column.id()))
              .orElse(column.id());
      references.put(column.id(), new Expr.ColumnRef(column.type(), id));
    }
    UnaryOperator<ColumnId> newId = id -> Objects.requireNonNull(references.get(id)).column();
    UnaryOperator<Expr> follow = expr -> Exprs.substitute(expr, references);
    Table.PrimaryKey key = table.primaryKey();
    return new Table(
        other.id(),
        table.name(),
        table.columns().stream()
            .map(column ->
                new Column(
                    newId.apply(column.id()),
                    column.name(),
                    column.type(),
                    column.notNull(),
                    column.defaultValue(),
                    column.generated() == null ? null : follow.apply(column.generated()),
                    column.identity()))
            .toList(),
        new Table.PrimaryKey(key.id(), key.name(), key.columns().stream().map(newId).toList()),
        newId.apply(table.shardKey()),
        table.indexes().stream().map(index -> index.map(follow)).toList(),
        table.checks().stream().map(check -> check.map(follow)).toList());
  }

  String label() {
    return isProduction ? "production" : "the branch";
  }

  boolean has(ColumnId id) {
    return table.findColumn(id).isPresent();
  }

  Expr value(ColumnId id) {
    return Objects.requireNonNull(values.get(id));
  }

  boolean rekeys() {
    return !table.primaryKey().columns().equals(base.primaryKey().columns());
  }

  /**
   * Returns whether a column of the base has another type or other values here. A generated one
   * only follows its inputs.
   */
  boolean converts(ColumnId id) {
    Column column = table.column(id);
    return base.findColumn(id)
        .filter(old ->
            !column.type().equals(old.type())
                || (column.generated() == null && !value(id).equals(old.reference())))
        .isPresent();
  }

  /** Returns whether a column of the base was converted by more than a widening. */
  boolean rewrites(ColumnId id) {
    Column column = table.column(id);
    return converts(id)
        && !(column.generated() == null
            ? Conversions.isWidening(value(id), id)
            : Conversions.widens(base.column(id).type(), column.type()));
  }

  /** Returns whether both sides have a column, of one type and with the same values. */
  boolean agreesWith(Side other, ColumnId id) {
    if (!has(id)
        || !other.has(id)
        || !table.column(id).type().equals(other.table.column(id).type())) {
      return false;
    }
    return (table.column(id).generated() != null && other.table.column(id).generated() != null)
        || Expressions.sameValues(value(id), other.value(id));
  }

  /** Returns whether anything about a column of the base is different here. */
  boolean changes(Column old) {
    Column column = table.column(old.id());
    return converts(old.id())
        || (column.generated() == null) != (old.generated() == null)
        || !column.withGenerated(null).equals(old.withGenerated(null));
  }

  /** Shows a column in a report, with the values that it was given. */
  String describe(ColumnId id) {
    return table
        .findColumn(id)
        .map(column -> {
          boolean filled =
              column.generated() == null
                  && !Conversions.isWidening(value(id), id)
                  && !value(id).equals(Exprs.constant(column.type(), null));
          return SqlPrinter.column(table, column)
              + (filled ? " USING " + SqlPrinter.assigned(value(id), base) : "");
        })
        .orElse(Conflicts.ABSENT);
  }

  /**
   * Returns the change from this side's stored table, given values over the columns of {@link
   * #table}.
   */
  TableChange.Altered changeTo(Table merged, Map<ColumnId, Expr> mergedValues) {
    var fromStored =
        new RowMapping(
            stored.layout(), table.layout(), RowMapping.identity(stored.layout()).values());
    return new TableChange.Altered(
        stored,
        merged,
        fromStored.then(RowMapping.of(table.layout(), merged.layout(), mergedValues)));
  }

  /** The other side has something new that reads a column which this side dropped. */
  Clash dropped(ColumnId id) {
    return unreadable(id, "dropped");
  }

  /** The other side has something new that reads a column which this side rewrote. */
  Clash rewrote(ColumnId id) {
    return unreadable(id, "converted");
  }

  private Clash unreadable(ColumnId id, String verb) {
    String advice =
        isProduction
            ? "Take it off the branch and rebase. Then add it again, written for production's schema, if it is still needed."
            : Clash.START_AGAIN;
    return new Clash(
        "It was written for the column %s, which %s %s."
            .formatted(base.column(id).name(), label(), verb),
        advice);
  }
}
