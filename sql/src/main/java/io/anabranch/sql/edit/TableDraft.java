package io.anabranch.sql.edit;

import com.google.common.collect.Streams;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.change.ColumnLineage;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.RowIds;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table while it is edited. Unlike a finished one, it has no key and no column of row ids if it
 * lacks a primary key.
 */
final class TableDraft {
  /** The table before any edit, or null for a new one. */
  final @Nullable Table origin;

  final List<Column> columns = new ArrayList<>();
  final List<Index> indexes = new ArrayList<>();
  final List<Check> checks = new ArrayList<>();
  final List<ForeignKey> foreignKeys = new ArrayList<>();

  /** The values that the edits gave to the rows that exist. */
  final ColumnLineage.Builder lineage = new ColumnLineage.Builder();

  String name;
  Table.@Nullable PrimaryKey primaryKey;

  /** Null until a key, an option or the end of the edits decides it. */
  @Nullable ColumnId shardKey;

  /** Whether a dump may yet choose another shard key, by adding a primary key. */
  boolean awaitsKey;

  @Nullable String namespace;
  TablePlacement placement = TablePlacement.SHARDED;
  private final TableId id;
  private @Nullable Column rowId;

  TableDraft(TableId id, String name) {
    this.origin = null;
    this.id = id;
    this.name = name;
  }

  TableDraft(Table origin) {
    this.origin = origin;
    this.id = origin.id();
    this.name = origin.name();
    this.primaryKey = origin.hasPrimaryKey() ? origin.primaryKey() : null;
    this.rowId = origin.rowId().orElse(null);
    this.shardKey = origin.shardKey();
    this.awaitsKey = origin.primaryKey().provisional() != null;
    this.namespace = origin.namespace();
    this.placement = origin.placement();
    columns.addAll(origin.visibleColumns());
    indexes.addAll(origin.indexes());
    checks.addAll(origin.checks());
    foreignKeys.addAll(origin.foreignKeys());
  }

  Optional<Column> findColumn(String columnName) {
    return columns.stream().filter(column -> column.name().equals(columnName)).findFirst();
  }

  Column column(String columnName) {
    return findColumn(columnName).orElseThrow(() -> noColumn(columnName));
  }

  Column column(ColumnId columnId) {
    return columns.stream()
        .filter(column -> column.id().equals(columnId))
        .findFirst()
        .orElseThrow();
  }

  SqlException noColumn(String columnName) {
    return new SqlException(SqlState.UNDEFINED_COLUMN, describe(columnName) + " does not exist");
  }

  String describe(String columnName) {
    return "column \"%s\" of relation \"%s\"".formatted(columnName, name);
  }

  void replace(Column changed) {
    columns.replaceAll(column -> column.id().equals(changed.id()) ? changed : column);
  }

  boolean isKey(ColumnId column) {
    return primaryKey != null && primaryKey.columns().contains(column);
  }

  boolean hasKeyNamed(String keyName) {
    return primaryKey != null && primaryKey.name().equals(keyName);
  }

  Stream<String> indexNames() {
    return Stream.concat(
        Stream.ofNullable(primaryKey).map(Table.PrimaryKey::name),
        indexes.stream().map(Index::name));
  }

  Stream<String> constraintNames() {
    return Streams.concat(
        Stream.ofNullable(primaryKey).map(Table.PrimaryKey::name),
        checks.stream().filter(Check::isOfTable).map(Check::name),
        foreignKeys.stream().map(ForeignKey::name),
        indexes.stream().filter(Index::constraint).map(Index::name));
  }

  boolean hasConstraint(String constraint) {
    return constraintNames().anyMatch(constraint::equals);
  }

  Optional<ForeignKey> findForeignKey(String constraint) {
    return foreignKeys.stream().filter(key -> key.name().equals(constraint)).findFirst();
  }

  TableId id() {
    return id;
  }

  /** Returns the generated columns that read a column. */
  List<Column> generatedFrom(ColumnId input) {
    return columns.stream()
        .filter(column ->
            column.generated() != null && Exprs.columns(column.generated()).contains(input))
        .toList();
  }

  /** Returns the first column, index or check that uses an enum, as an error names it. */
  Optional<String> findUserOf(EnumType type) {
    return Streams.concat(
            columns.stream()
                .filter(column -> EnumVersions.usedBy(column).anyMatch(type::equals))
                .map(column -> "column " + column.name()),
            indexes.stream()
                .filter(index ->
                    index.expressions().stream()
                        .flatMap(EnumVersions::usedBy)
                        .anyMatch(type::equals))
                .map(index -> "index " + index.name()),
            checks.stream()
                .filter(check -> EnumVersions.usedBy(check.condition()).anyMatch(type::equals))
                .map(check -> "constraint " + check.name()))
        .findFirst();
  }

  /** Takes the columns and expressions to new versions of their enums. */
  void follow(EnumVersions versions) {
    columns.forEach(column -> versions.convert(column, lineage));
    columns.replaceAll(versions::column);
    indexes.replaceAll(index -> index.map(versions::stored));
    checks.replaceAll(check -> check.map(versions::stored));
  }

  /** Returns the table as it stands, with a key of no columns if it has none yet. */
  Table soFar() {
    return toTable(
        columns,
        primaryKey == null ? new Table.PrimaryKey(new IndexId(0), "", List.of()) : primaryKey,
        shardKey == null ? new ColumnId(0) : shardKey);
  }

  private static void requireIndexable(Type type) {
    if (!type.isComparable()) {
      throw new SqlException(
          SqlState.UNDEFINED_OBJECT,
          "data type " + type + " has no default operator class for access method \"btree\"",
          null,
          "Use jsonb, or index a part of the value.");
    }
  }

  private Table toTable(List<Column> stored, Table.PrimaryKey key, ColumnId spreadBy) {
    stored.stream()
        .filter(column -> key.columns().contains(column.id()))
        .forEach(column -> requireIndexable(column.type()));
    indexes.forEach(index -> index.parts().forEach(part -> requireIndexable(part.value().type())));
    return new Table(
        id,
        name,
        stored,
        key,
        spreadBy,
        indexes,
        checks,
        namespace,
        placement == TablePlacement.SINGLE ? true : null,
        foreignKeys,
        origin == null ? null : origin.overlap());
  }

  /** Returns the shard key's column, if that is decided. */
  Optional<Column> shardKeyColumn() {
    return Stream.concat(columns.stream(), Stream.ofNullable(rowId))
        .filter(column -> column.id().equals(shardKey))
        .findFirst();
  }

  /** Finishes a table that has no primary key. A later edit may still give it one. */
  private Table withRowIds(SchemaDraft schema) {
    if (findColumn(RowIds.NAME).isPresent()) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN,
          "column name \"" + RowIds.NAME + "\" conflicts with a system column name");
    }
    if (rowId == null) {
      rowId = RowIds.column(new ColumnId(schema.newId()));
      new Backfill(this, schema).fill(rowId, RowIds.NEXT);
    }
    ColumnId spreadBy = new ShardKeys(schema, this).withoutPrimaryKey(rowId).id();
    Table.PrimaryKey key = RowIds.key(spreadBy, rowId.id());
    return toTable(
        Stream.concat(Stream.of(rowId), columns.stream()).toList(),
        awaitsKey ? key.asProvisional() : key,
        spreadBy);
  }

  SchemaChange change(SchemaDraft schema) {
    Table after = primaryKey == null ? withRowIds(schema) : soFar();
    return SchemaChange.join(
        List.of(
            SchemaChange.of(
                origin == null
                    ? new TableChange.Created(after)
                    : new TableChange.Altered(origin, after, lineage.mapping(origin, after)),
                lineage.build(false, after))));
  }
}
