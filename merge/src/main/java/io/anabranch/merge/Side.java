package io.anabranch.merge;

import io.anabranch.model.change.ColumnLineage;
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
import java.util.List;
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
    boolean isProduction,
    Table base,
    Table table,
    Map<ColumnId, Expr> values,
    ColumnLineage lineage,
    Versions versions,
    Table stored) {
  static Side production(TableChange.Altered change, ColumnLineage lineage) {
    return of(
        true, change.before(), change.after(), change.after(), change.rows().values(), lineage);
  }

  /** Returns the branch's side, where a new column is production's new column of the same name. */
  static Side branch(TableChange.Altered change, ColumnLineage lineage, Side production) {
    Table renumbered =
        renumber(change.after(), production.table, id -> change.before().findColumn(id).isEmpty());
    return of(false, change.before(), renumbered, change.after(), change.rows().values(), lineage);
  }

  /** Returns a side that has no more than indexes and checks to add to a base. */
  static Side created(boolean isProduction, Table base, Table table, Table stored) {
    return of(
        isProduction,
        base,
        table,
        stored,
        RowMapping.identity(table.layout()).values(),
        ColumnLineage.NONE);
  }

  private static Side of(
      boolean isProduction,
      Table base,
      Table table,
      Table stored,
      List<Expr> netValues,
      ColumnLineage storedLineage) {
    Map<ColumnId, Expr> values =
        new RowMapping(base.layout(), table.layout(), netValues).valuesById();
    ColumnLineage lineage = renumber(storedLineage, stored, table);
    return new Side(
        isProduction,
        base,
        table,
        values,
        lineage,
        new Versions(base, table, lineage, values),
        stored);
  }

  /** Gives a lineage's columns the ids that they have in a renumbered table. */
  static ColumnLineage renumber(ColumnLineage lineage, Table stored, Table renumbered) {
    return new ColumnLineage(
        lineage.fills().stream()
            .map(fill ->
                stored
                    .findColumn(fill.column().id())
                    .flatMap(column -> renumbered.findColumn(column.name()))
                    .map(Column::id)
                    .map(id -> new ColumnLineage.Fill(fill.column().withId(id), fill.value()))
                    .orElse(fill))
            .toList(),
        lineage.flattened());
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
    return table.with(
        other.id(),
        table.name(),
        table.columns().stream()
            .map(column ->
                column
                    .withId(newId.apply(column.id()))
                    .withGenerated(
                        column.generated() == null ? null : follow.apply(column.generated())))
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
    return rewrites(id)
        || base.findColumn(id)
            .filter(old -> !table.column(id).type().equals(old.type()))
            .isPresent();
  }

  boolean addsOrConverts(ColumnId id) {
    return base.findColumn(id).isEmpty() || converts(id);
  }

  /** Returns whether a column of the base was converted by more than a widening. */
  boolean rewrites(ColumnId id) {
    return base.findColumn(id).isPresent() && !versions.last(id).equals(id);
  }

  /** Returns whether both sides have a column, of one type and filled by the same steps. */
  boolean agreesWith(Side other, ColumnId id) {
    if (!has(id)
        || !other.has(id)
        || !table.column(id).type().equals(other.table.column(id).type())) {
      return false;
    }
    if (table.column(id).generated() != null && other.table.column(id).generated() != null) {
      return true;
    }
    return (lineage.flattened() || other.lineage.flattened())
        ? Expressions.sameValues(value(id), other.value(id))
        : versions.last(id).equals(other.versions.last(id));
  }

  /** Returns whether a column here is what a version of it was on the other side, or is wider. */
  boolean holds(Side other, ColumnId version) {
    ColumnId id = other.lineage.columnOf(version);
    ColumnId print = other.versions.of(version);
    return print.equals(versions.last(id))
        || (agreesWith(other, id) && print.equals(other.versions.last(id)));
  }

  /** Returns whether anything about a column of the base is different here. */
  boolean changes(Column old) {
    Column column = table.column(old.id());
    return converts(old.id())
        || (column.generated() == null) != (old.generated() == null)
        || !column
            .withGenerated(null)
            .withoutSequenceName()
            .equals(old.withGenerated(null).withoutSequenceName());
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

  /** Returns the change from this side's stored table, given a mapping from {@link #table}. */
  TableChange.Altered changeTo(Table merged, RowMapping rows) {
    var fromStored =
        new RowMapping(
            stored.layout(), table.layout(), RowMapping.identity(stored.layout()).values());
    return new TableChange.Altered(stored, merged, fromStored.then(rows));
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
            .formatted(base.findColumn(id).orElseGet(() -> table.column(id)).name(), label(), verb),
        advice);
  }
}
