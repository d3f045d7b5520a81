package io.anabranch.model.schema;

import com.google.common.collect.Lists;
import io.anabranch.base.EncodedOnce;
import io.anabranch.base.Shared;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's definition.
 *
 * @param namespace its schema, or null for public. Its name is unique among all schemas
 * @param unsharded true if all its rows live on shard 0, so that any of its columns can be unique;
 *     otherwise null
 * @param foreignKeys oldest first
 * @param overlap null unless old code may still use it
 */
@EncodedOnce
@Shared
public record Table(
    TableId id,
    String name,
    List<Column> columns,
    PrimaryKey primaryKey,
    ColumnId shardKey,
    List<Index> indexes,
    List<Check> checks,
    @Nullable String namespace,
    @Nullable Boolean unsharded,
    @Nullable List<ForeignKey> foreignKeys,
    @Nullable Overlap overlap) {

  public Table {
    columns = List.copyOf(columns);
    indexes = List.copyOf(indexes);
    checks = List.copyOf(checks);
    foreignKeys =
        (foreignKeys == null || foreignKeys.isEmpty())
            ? null
            : foreignKeys.stream().sorted(Comparator.comparingLong(ForeignKey::id)).toList();
  }

  /** Makes a table that has no overlap. */
  public Table(
      TableId id,
      String name,
      List<Column> columns,
      PrimaryKey primaryKey,
      ColumnId shardKey,
      List<Index> indexes,
      List<Check> checks,
      @Nullable String namespace,
      @Nullable Boolean unsharded,
      @Nullable List<ForeignKey> foreignKeys) {
    this(
        id,
        name,
        columns,
        primaryKey,
        shardKey,
        indexes,
        checks,
        namespace,
        unsharded,
        foreignKeys,
        null);
  }

  /** Makes a table that has no foreign keys. */
  public Table(
      TableId id,
      String name,
      List<Column> columns,
      PrimaryKey primaryKey,
      ColumnId shardKey,
      List<Index> indexes,
      List<Check> checks,
      @Nullable String namespace,
      @Nullable Boolean unsharded) {
    this(
        id, name, columns, primaryKey, shardKey, indexes, checks, namespace, unsharded, null, null);
  }

  @Override
  public List<ForeignKey> foreignKeys() {
    return foreignKeys == null ? List.of() : foreignKeys;
  }

  public Table withForeignKeys(List<ForeignKey> keys) {
    return new Table(
        id,
        name,
        columns,
        primaryKey,
        shardKey,
        indexes,
        checks,
        namespace,
        unsharded,
        keys,
        overlap);
  }

  public Overlap overlapping() {
    return overlap == null ? Overlap.NONE : overlap;
  }

  public Table with(Overlap next) {
    return new Table(
        id,
        name,
        columns,
        primaryKey,
        shardKey,
        indexes,
        checks,
        namespace,
        unsharded,
        foreignKeys,
        next.equals(Overlap.NONE) ? null : next);
  }

  /** Returns whether a statement may call it so. */
  public boolean answersTo(String written) {
    return name.equals(written) || written.equals(overlapping().oldName());
  }

  public Optional<ForeignKey> findForeignKey(long keyId) {
    return foreignKeys().stream().filter(key -> key.id() == keyId).findFirst();
  }

  /** Returns a table with the same schema, placement and foreign keys, and otherwise as given. */
  public Table with(
      TableId newId,
      String newName,
      List<Column> newColumns,
      PrimaryKey newKey,
      ColumnId newShardKey,
      List<Index> newIndexes,
      List<Check> newChecks) {
    return new Table(
        newId,
        newName,
        newColumns,
        newKey,
        newShardKey,
        newIndexes,
        newChecks,
        namespace,
        unsharded,
        foreignKeys,
        overlap);
  }

  public String schemaName() {
    return namespace == null ? "public" : namespace;
  }

  public boolean isPlacedLike(Table other) {
    return Objects.equals(namespace, other.namespace) && Objects.equals(unsharded, other.unsharded);
  }

  /** Returns over how many of the shards, from the first, its rows are spread. */
  public int shardsUsed(int shardCount) {
    return unsharded == null ? shardCount : 1;
  }

  /**
   * The columns that identify a row. They include the shard key.
   *
   * @param provisional true if a dump made the table, and has named neither a primary key nor a
   *     shard key; otherwise null
   */
  public record PrimaryKey(
      IndexId id, String name, List<ColumnId> columns, @Nullable Boolean provisional) {
    public PrimaryKey(IndexId id, String name, List<ColumnId> columns) {
      this(id, name, columns, null);
    }

    public PrimaryKey asProvisional() {
      return new PrimaryKey(id, name, columns, true);
    }
  }

  public TablePlacement placement() {
    return unsharded == null ? TablePlacement.SHARDED : TablePlacement.SINGLE;
  }

  /** Returns whether its key was declared. If not, the key is made with {@link RowIds}. */
  public boolean hasPrimaryKey() {
    return !primaryKey.name().isEmpty();
  }

  /** Returns the column of {@link RowIds}, if it has one. */
  public Optional<Column> rowId() {
    return hasPrimaryKey() || primaryKey.columns().isEmpty()
        ? Optional.empty()
        : findColumn(primaryKey.columns().getLast());
  }

  public boolean isRowId(ColumnId column) {
    return rowId().filter(found -> found.id().equals(column)).isPresent();
  }

  /** Returns the columns that {@code *} and the catalogs list. */
  public List<Column> visibleColumns() {
    return rowId()
        .map(hidden -> columns.stream().filter(column -> !column.id().equals(hidden.id())).toList())
        .orElse(columns);
  }

  /** Returns a column's place among the visible ones, from 1, or 0 for the row id. */
  public int number(ColumnId columnId) {
    return visibleColumns().indexOf(column(columnId)) + 1;
  }

  /** Returns those of all visible columns. */
  public Map<ColumnId, Integer> numbers() {
    Map<ColumnId, Integer> numbers = new HashMap<>();
    visibleColumns().forEach(column -> numbers.put(column.id(), numbers.size() + 1));
    return numbers;
  }

  /** Returns the names that it and its indexes take. */
  public Stream<String> relationNames() {
    return Stream.concat(
        hasPrimaryKey() ? Stream.of(name, primaryKey.name()) : Stream.of(name),
        indexes.stream().map(Index::name));
  }

  public Layout layout() {
    return new Layout(
        columns.stream().map(c -> new Layout.Field(c.id(), c.type())).toList(),
        primaryKey.columns(),
        hasPrimaryKey() ? null : true);
  }

  /** Finds a column by its name, or during an overlap by its old one. */
  public Optional<Column> findColumn(String columnName) {
    for (Overlap.Alias alias : overlapping().aliases()) {
      if (alias.name().equals(columnName)) {
        return findColumn(alias.column());
      }
    }
    return columns.stream().filter(column -> column.name().equals(columnName)).findFirst();
  }

  public Optional<Column> findColumn(ColumnId columnId) {
    return columns.stream().filter(column -> column.id().equals(columnId)).findFirst();
  }

  /** Returns the column that a statement names, or fails as PostgreSQL does. */
  public Column column(String columnName) {
    return findColumn(columnName)
        .filter(column -> !isRowId(column.id()))
        .orElseThrow(() ->
            new SqlException(
                SqlState.UNDEFINED_COLUMN,
                "column \"%s\" of relation \"%s\" does not exist".formatted(columnName, name)));
  }

  /** Returns a column that is known to be here. */
  public Column column(ColumnId columnId) {
    return findColumn(columnId).orElseThrow();
  }

  /** Returns a column's place in the row, from 0. */
  public int position(ColumnId columnId) {
    return columns.indexOf(column(columnId));
  }

  /** Returns the checks that every row meets. */
  public List<Check> validChecks() {
    return checks.stream().filter(Check::isValid).toList();
  }

  public List<Column> keyColumns() {
    return primaryKey.columns().stream().map(this::column).toList();
  }

  public Optional<Index> findIndex(String indexName) {
    return indexes.stream().filter(index -> index.name().equals(indexName)).findFirst();
  }

  public Optional<Index> findIndex(IndexId indexId) {
    return indexes.stream().filter(index -> index.id().equals(indexId)).findFirst();
  }

  /** Returns the primary key, or else a unique index of all rows, that has just these columns. */
  public Optional<IndexId> uniqueKeyOn(List<ColumnId> ids) {
    if (hasPrimaryKey() && Set.copyOf(primaryKey.columns()).equals(Set.copyOf(ids))) {
      return Optional.of(primaryKey.id());
    }
    Set<Expr> wanted =
        ids.stream().map(each -> column(each).reference()).collect(Collectors.toSet());
    return indexes.stream()
        .filter(index -> index.unique() && index.predicate() == null)
        .filter(
            index -> Set.copyOf(Lists.transform(index.parts(), Index.Part::value)).equals(wanted))
        .map(Index::id)
        .findFirst();
  }
}
