package io.anabranch.merge;

import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.bind.Retyping;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * The ALTER TABLE actions for one table's columns. Each is a statement of its own, unless a value
 * reads a column that is itself dropped or converted. Then the drops, conversions and additions
 * share one statement, in which every USING reads the old row.
 */
final class ColumnScript {
  /** What drops the old primary key and adds the new one, in one statement with the columns. */
  record KeyActions(List<String> drop, List<String> add) {
    boolean isEmpty() {
      return drop.isEmpty() && add.isEmpty();
    }
  }

  private final Table before;
  private final Table after;
  private final Map<ColumnId, Expr> values;
  private final KeyActions newKey;
  private final BiConsumer<String, String> statements;
  private final boolean together;
  private final List<String> shared = new ArrayList<>();

  /** The old columns, under the names that they have at this point of the script. */
  private final Map<ColumnId, Column> current = new LinkedHashMap<>();

  /** The columns whose default, at this point of the script, is not yet their last one. */
  private final Set<ColumnId> staleDefaults = new HashSet<>();

  /**
   * Makes a writer.
   *
   * @param statements takes each statement's object and actions
   */
  ColumnScript(
      TableChange.Altered change, KeyActions newKey, BiConsumer<String, String> statements) {
    this.before = change.before();
    this.after = change.after();
    this.values = change.rows().valuesById();
    this.newKey = newKey;
    this.statements = statements;
    this.together =
        !newKey.isEmpty() || after.visibleColumns().stream().anyMatch(this::readsChangingColumn);
    before.columns().forEach(column -> current.put(column.id(), column));
  }

  void write() {
    kept().forEach(this::dropAttributes);
    if (!together) {
      dropColumns();
    }
    rename();
    if (together) {
      shared.addAll(newKey.drop());
      dropColumns();
    }
    kept().forEach(this::convert);
    after.visibleColumns().stream()
        .filter(column -> before.findColumn(column.id()).isEmpty())
        .forEach(this::add);
    shared.addAll(newKey.add());
    if (together) {
      statements.accept("table " + after.name(), String.join(", ", shared));
    }
    after.visibleColumns().forEach(this::setAttributes);
  }

  private boolean readsChangingColumn(Column column) {
    return column.generated() == null
        && Exprs.columns(Expressions.asWritten(value(column))).stream()
            .anyMatch(input ->
                !input.equals(column.id())
                    && !before.column(input).reference().equals(values.get(input)));
  }

  private void dropAttributes(Column column) {
    Column old = before.column(column.id());
    String alter = "ALTER COLUMN " + Names.quote(old.name());
    if (old.generated() != null && column.generated() == null) {
      alone(column, alter + " DROP EXPRESSION");
    }
    if (!Expressions.changesDefault(old, column)) {
      return;
    }
    // The old default may not convert to the new type.
    boolean dropFirst = old.defaultValue() != null && !old.type().equals(column.type());
    if (dropFirst) {
      alone(column, alter + " DROP DEFAULT");
    }
    if (!dropFirst || column.defaultValue() != null) {
      staleDefaults.add(column.id());
    }
  }

  private void dropColumns() {
    current.values().stream()
        .filter(column -> !values.containsKey(column.id()) && !before.isRowId(column.id()))
        .sorted(Comparator.comparing(column -> column.generated() == null))
        .forEach(column -> action(column, "DROP COLUMN " + Names.quote(column.name())));
  }

  private void rename() {
    Renames renames =
        new Renames(
            Stream.concat(before.columns().stream(), after.visibleColumns().stream())
                .map(Column::name));
    for (Column old : before.visibleColumns()) {
      Optional<Column> column = after.findColumn(old.id());
      if (column.isPresent() || together) {
        renames.add(
            old.name(),
            column.map(Column::name).orElse(null),
            (from, to) -> {
              alone(column.orElse(old), "RENAME COLUMN " + TableScript.fromTo(from, to));
              current.put(old.id(), old.withName(to));
            });
      }
    }
    renames.run();
  }

  /** Returns the columns for which it writes an ALTER COLUMN ... TYPE. */
  static Stream<ColumnId> converted(TableChange.Altered change) {
    var script = new ColumnScript(change, new KeyActions(List.of(), List.of()), (_, _) -> {});
    return script.kept().filter(script::converts).map(Column::id);
  }

  private boolean converts(Column column) {
    Column old = before.column(column.id());
    return !isPlain(column)
        || !old.type().equals(column.type())
        || !SqlPrinter.type(old).equals(SqlPrinter.type(column));
  }

  private boolean isPlain(Column column) {
    Column old = before.column(column.id());
    return column.generated() != null
        || (Typing.canAssign(old.type(), column.type())
            && Expressions.alike(value(column), Binder.assign(old.reference(), column)));
  }

  private void convert(Column column) {
    if (converts(column)) {
      action(
          column,
          "ALTER COLUMN "
              + Names.quote(column.name())
              + " TYPE "
              + SqlPrinter.type(column)
              + (isPlain(column) ? "" : using(column)));
    }
  }

  private void add(Column column) {
    Expr value = Expressions.asWritten(value(column));
    Expr none = Exprs.constant(column.type(), null);
    if (column.generated() != null || Expressions.alike(value, Retyping.valueOfDefault(column))) {
      action(column, "ADD COLUMN " + SqlPrinter.column(after, column));
    } else if (Exprs.columns(value).isEmpty()) {
      action(
          column,
          "ADD COLUMN "
              + SqlPrinter.column(after, column.withDefault(value.equals(none) ? null : value)));
      staleDefaults.add(column.id());
    } else {
      action(column, "ADD COLUMN " + SqlPrinter.column(after, column) + using(column));
    }
  }

  private void setAttributes(Column column) {
    String alter = "ALTER COLUMN " + Names.quote(column.name());
    if (staleDefaults.contains(column.id())) {
      alone(
          column,
          alter
              + (column.defaultValue() == null
                  ? " DROP DEFAULT"
                  : " SET DEFAULT " + SqlPrinter.assigned(column.defaultValue(), after)));
    }
    if (before
        .findColumn(column.id())
        .filter(old -> old.notNull() != column.notNull())
        .isPresent()) {
      alone(column, alter + (column.notNull() ? " SET NOT NULL" : " DROP NOT NULL"));
    }
    Column.Identity identity = column.identity();
    if (identity != null
        && before
            .findColumn(column.id())
            .filter(old -> !CounterScript.countsAlike(old, column))
            .isPresent()) {
      alone(column, alter + " ADD " + SqlPrinter.identity(identity));
    }
  }

  private String using(Column column) {
    var renamed =
        before.with(
            before.id(),
            before.name(),
            List.copyOf(current.values()),
            before.primaryKey(),
            before.shardKey(),
            List.of(),
            List.of());
    return " USING " + SqlPrinter.assigned(value(column), renamed);
  }

  private Stream<Column> kept() {
    return after.visibleColumns().stream().filter(column -> current.containsKey(column.id()));
  }

  private Expr value(Column column) {
    return Objects.requireNonNull(values.get(column.id()));
  }

  private void action(Column column, String action) {
    if (together) {
      shared.add(action);
    } else {
      alone(column, action);
    }
  }

  private void alone(Column column, String action) {
    statements.accept("column " + after.name() + "." + column.name(), action);
  }
}
