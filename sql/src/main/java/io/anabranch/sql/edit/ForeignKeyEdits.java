package io.anabranch.sql.edit;

import com.google.common.collect.Lists;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.sql.syntax.Ddl;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Adds a table's foreign keys, and keeps other edits from breaking those that lead to or from it.
 */
final class ForeignKeyEdits {
  private final SchemaDraft schema;
  private final TableDraft table;

  ForeignKeyEdits(SchemaDraft schema, TableDraft table) {
    this.schema = schema;
    this.table = table;
  }

  void add(Ddl.References written, String name) {
    TableDraft parent = schema.tableToRead(written.parent());
    List<ColumnId> columns = ids(table, written.columns());
    List<ColumnId> setOnDelete = ids(table, written.setOnDelete());
    if (!columns.containsAll(setOnDelete)) {
      throw new SqlException(
          SqlState.INVALID_COLUMN_REFERENCE,
          "a column referenced in ON DELETE SET action must be part of foreign key");
    }
    var key =
        new ForeignKey(
            schema.newId(),
            name,
            columns,
            parent.id(),
            referenced(parent, written.referenced()),
            setOnDelete.stream().distinct().toList(),
            written.options(),
            written.valid(),
            null);
    var reference = new Reference(table.soFar(), key, parent.soFar());
    if (reference.parent().uniqueKeyOn(key.referenced()).isEmpty()) {
      throw invalid(
          "there is no unique constraint matching given keys for referenced table \""
              + parent.name
              + "\"");
    }
    requireSettable(reference);
    if (columns.size() != key.referenced().size()) {
      throw invalid("number of referencing and referenced columns for foreign key disagree");
    }
    requireMatchingTypes(reference);
    new ShardKeys(schema, table).requireLocal(key, parent);
    table.foreignKeys.add(key);
  }

  private static List<ColumnId> referenced(TableDraft parent, List<String> names) {
    if (Set.copyOf(names).size() < names.size()) {
      throw invalid("foreign key referenced-columns list must not contain duplicates");
    }
    if (!names.isEmpty()) {
      return ids(parent, names);
    }
    if (parent.primaryKey == null) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "there is no primary key for referenced table \"" + parent.name + "\"");
    }
    return parent.primaryKey.columns();
  }

  private static List<ColumnId> ids(TableDraft table, List<String> names) {
    return names.stream()
        .map(name ->
            table
                .findColumn(name)
                .map(Column::id)
                .orElseThrow(() ->
                    new SqlException(
                        SqlState.UNDEFINED_COLUMN,
                        "column \""
                            + name
                            + "\" referenced in foreign key constraint does not exist")))
        .toList();
  }

  private static void requireSettable(Reference reference) {
    ForeignKey.Options options = reference.key().options();
    boolean sets =
        options.onUpdate().writes()
            || (options.onDelete().writes() && options.onDelete() != ForeignKey.Action.CASCADE);
    for (Column column : reference.childColumns()) {
      if (sets && column.generated() != null) {
        throw new SqlException(
            SqlState.SYNTAX_ERROR,
            "invalid ON %s action for foreign key constraint containing generated column"
                .formatted(options.onUpdate().writes() ? "UPDATE" : "DELETE"));
      }
      if (column.isCounted()
          && List.of(options.onUpdate(), options.onDelete())
              .contains(ForeignKey.Action.SET_DEFAULT)) {
        throw SqlException.unsupported("SET DEFAULT of a serial or identity column");
      }
    }
  }

  /** Fails if the table's columns no longer match those that keys join them with. */
  void requireMatchingTypes() {
    for (TableDraft child : schema.tables()) {
      for (ForeignKey key : child.foreignKeys) {
        if (child.equals(table) || key.parent().equals(table.id())) {
          requireMatchingTypes(
              new Reference(child.soFar(), key, schema.table(key.parent()).soFar()));
        }
      }
    }
  }

  /**
   * Has the keys on columns that got a new type act after their parent's other keys, as PostgreSQL
   * does by making them anew. They keep their ids, by which merges know them.
   */
  void actLast(Set<ColumnId> retyped) {
    Predicate<ForeignKey> isRemade =
        key ->
            !Collections.disjoint(key.columns(), retyped)
                || !Collections.disjoint(key.referenced(), retyped);
    List<Map.Entry<ForeignKey, TableDraft>> inTurn =
        schema.tables().stream()
            .flatMap(child -> child.foreignKeys.stream().map(key -> Map.entry(key, child)))
            .sorted(Comparator.comparingLong(each -> each.getKey().turn()))
            .toList();
    Set<TableId> withRemadeKey = new HashSet<>();
    Set<TableId> reordered = new HashSet<>();
    for (ForeignKey key : Lists.transform(inTurn, Map.Entry::getKey)) {
      if (isRemade.test(key)) {
        withRemadeKey.add(key.parent());
      } else if (withRemadeKey.contains(key.parent())) {
        reordered.add(key.parent());
      }
    }
    for (Map.Entry<ForeignKey, TableDraft> each : inTurn) {
      ForeignKey key = each.getKey();
      if (isRemade.test(key) && reordered.contains(key.parent())) {
        schema.replaceForeignKey(each.getValue(), key, key.remadeAs(schema.newId()));
      }
    }
  }

  private static void requireMatchingTypes(Reference reference) {
    reference
        .mismatch()
        .ifPresent(place -> {
          Column child = reference.childColumns().get(place);
          Column parent = reference.parentColumns().get(place);
          throw new SqlException(
              SqlState.DATATYPE_MISMATCH,
              "foreign key constraint \"" + reference.key().name() + "\" cannot be implemented",
              "Key columns \"%s\" and \"%s\" are of incompatible types: %s and %s."
                  .formatted(
                      child.name(),
                      parent.name(),
                      child.type().baseName(),
                      parent.type().baseName()),
              null);
        });
  }

  /**
   * Refuses a migration's update of a column, if a key would do more than the search for orphans.
   */
  void requireUpdatable(Column column) {
    if (schema.tables().stream()
        .flatMap(child -> child.foreignKeys.stream())
        .anyMatch(key -> key.referenced().contains(column.id()))) {
      throw UpdateRules.refusal(
          "an UPDATE of the referenced column \"" + column.name() + "\"", UpdateRules.NEW_COLUMN);
    }
    if (table.foreignKeys.stream()
        .anyMatch(key -> !key.valid() && key.columns().contains(column.id()))) {
      throw UpdateRules.refusal(
          "an UPDATE of column \"" + column.name() + "\", whose foreign key is NOT VALID,",
          UpdateRules.BACKFILL);
    }
  }

  /** Follows the drop of the table itself. */
  void tableDropped(boolean cascade) {
    dropDependents(_ -> true, "table " + table.name, cascade);
  }

  /** Follows the drop of a column. */
  void columnDropped(Column column, boolean cascade) {
    table.foreignKeys.removeIf(key -> key.columns().contains(column.id()));
    dropDependents(
        key -> key.referenced().contains(column.id()),
        "column " + column.name() + " of table " + table.name,
        cascade);
  }

  /** Follows the drop of a constraint or an index, which may have been the unique key of others. */
  void keyDropped(String object, boolean cascade) {
    Table parent = table.soFar();
    dropDependents(key -> parent.uniqueKeyOn(key.referenced()).isEmpty(), object, cascade);
  }

  private void dropDependents(Predicate<ForeignKey> isBroken, String object, boolean cascade) {
    List<String> dropped = new ArrayList<>();
    for (TableDraft child : schema.tables()) {
      for (ForeignKey key : List.copyOf(child.foreignKeys)) {
        if (key.parent().equals(table.id()) && isBroken.test(key)) {
          String dependent = "constraint " + key.name() + " on table " + child.name;
          if (!cascade) {
            throw new SqlException(
                SqlState.DEPENDENT_OBJECTS_STILL_EXIST,
                "cannot drop " + object + " because other objects depend on it",
                dependent + " depends on " + object,
                "Use DROP ... CASCADE to drop the dependent objects too.");
          }
          dropped.add(dependent);
          schema.dropForeignKey(child, key);
        }
      }
    }
    if (!dropped.isEmpty()) {
      schema.notice("drop cascades to " + String.join(", ", dropped));
    }
  }

  private static SqlException invalid(String message) {
    return new SqlException(SqlState.INVALID_FOREIGN_KEY, message);
  }
}
