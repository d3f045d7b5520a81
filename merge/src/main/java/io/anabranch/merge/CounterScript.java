package io.anabranch.merge;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.edit.DefaultNames;
import io.anabranch.sql.edit.SerialNames;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The statements for the sequences of serial and identity columns. */
final class CounterScript {
  private final Map<ColumnId, String> oldNames;
  private final Map<ColumnId, String> newNames;
  private final List<MergeResult.Change> script;

  /** The tables that it alters, but none while a sequence follows its table's name by itself. */
  private final List<TableChange.Altered> altered;

  /** The columns that keep their counters. */
  private final Set<ColumnId> staying;

  private final SerialNames serials;

  CounterScript(Schema before, SchemaChange change, List<MergeResult.Change> script) {
    this.oldNames = DefaultNames.sequences(before);
    this.newNames = DefaultNames.sequences(change.applyTo(before));
    this.script = script;
    this.altered =
        change.tables().stream()
            .filter(TableChange.Altered.class::isInstance)
            .map(TableChange.Altered.class::cast)
            .toList();
    this.staying = new HashSet<>(Sets.intersection(oldNames.keySet(), newNames.keySet()));
    for (TableChange.Altered table : altered) {
      for (Column old : table.before().columns()) {
        if (table.after().findColumn(old.id()).filter(now -> !countsAlike(old, now)).isPresent()) {
          staying.remove(old.id());
        }
      }
    }
    this.serials = new SerialNames(Maps.filterKeys(newNames, staying::contains).values());
  }

  /** Returns whether two versions of a column have one counter, or none. */
  static boolean countsAlike(Column old, Column column) {
    return Objects.equals(asDeclared(old), asDeclared(column));
  }

  private static Column.@Nullable Identity asDeclared(Column column) {
    Column.Identity identity = column.identity();
    return identity == null
        ? null
        : new Column.Identity(identity.kind(), identity.start(), identity.increment());
  }

  Stream<String> names() {
    return Stream.concat(oldNames.values().stream(), newNames.values().stream());
  }

  /**
   * Drops the counters that some columns lose, so that their names are free, and returns the edit
   * that is left. In PostgreSQL a serial column's sequence outlasts its default.
   */
  TableChange.Altered release(TableChange.Altered edit) {
    Table old = edit.before();
    List<Column> columns = new ArrayList<>(old.columns());
    columns.replaceAll(column -> losesCounter(edit, column) ? release(old, column) : column);
    return new TableChange.Altered(
        old.with(
            old.id(),
            old.name(),
            columns,
            old.primaryKey(),
            old.shardKey(),
            old.indexes(),
            old.checks()),
        edit.after(),
        edit.rows());
  }

  private boolean losesCounter(TableChange.Altered edit, Column old) {
    return old.identity() != null
        && edit.after().findColumn(old.id()).filter(now -> !countsAlike(old, now)).isPresent();
  }

  private Column release(Table table, Column old) {
    boolean isSerial = Objects.requireNonNull(old.identity()).kind() == Column.Identity.Kind.SERIAL;
    String object = "column " + table.name() + "." + old.name();
    script.add(
        new MergeResult.Change(
            object,
            "ALTER TABLE %s ALTER COLUMN %s DROP %s"
                .formatted(
                    SqlPrinter.name(table),
                    Names.quote(old.name()),
                    isSerial ? "DEFAULT" : "IDENTITY")));
    if (isSerial) {
      String name = Objects.requireNonNull(oldNames.get(old.id()));
      script.add(
          new MergeResult.Change(
              object, "DROP SEQUENCE IF EXISTS " + SerialNames.qualified(table, name)));
    }
    return old.withIdentity(null);
  }

  void addRenames(Renames renames) {
    for (TableChange.Altered table : altered) {
      for (Column old : table.before().columns()) {
        String name = oldNames.get(old.id());
        if (name != null && !losesCounter(table, old)) {
          renames.add(
              name,
              newNames.get(old.id()),
              (from, to) -> add(table.after(), SerialNames.rename(table.after(), from, to)));
        }
      }
    }
  }

  /** Names the sequences that the statements for a table's columns have just made. */
  void nameNew(Table table) {
    serials.after(table, column -> !staying.contains(column.id())).forEach(sql -> add(table, sql));
  }

  private void add(Table table, String sql) {
    script.add(new MergeResult.Change("table " + table.name(), sql));
  }
}
