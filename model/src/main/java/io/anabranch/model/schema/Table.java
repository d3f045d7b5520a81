package io.anabranch.model.schema;

import io.anabranch.base.EncodedOnce;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.List;
import java.util.Optional;

/** A table's definition. */
@EncodedOnce
public record Table(
    TableId id,
    String name,
    List<Column> columns,
    PrimaryKey primaryKey,
    ColumnId shardKey,
    List<Index> indexes,
    List<Check> checks) {
  public Table {
    columns = List.copyOf(columns);
    indexes = List.copyOf(indexes);
    checks = List.copyOf(checks);
  }

  /** The columns that identify a row. They include the shard key. */
  public record PrimaryKey(IndexId id, String name, List<ColumnId> columns) {}

  public Layout layout() {
    return new Layout(
        columns.stream().map(c -> new Layout.Field(c.id(), c.type())).toList(),
        primaryKey.columns());
  }

  public Optional<Column> findColumn(String columnName) {
    return columns.stream().filter(column -> column.name().equals(columnName)).findFirst();
  }

  public Optional<Column> findColumn(ColumnId columnId) {
    return columns.stream().filter(column -> column.id().equals(columnId)).findFirst();
  }

  /** Returns the column that a statement names, or fails as PostgreSQL does. */
  public Column column(String columnName) {
    return findColumn(columnName)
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

  public List<Column> keyColumns() {
    return primaryKey.columns().stream().map(this::column).toList();
  }

  public Optional<Index> findIndex(String indexName) {
    return indexes.stream().filter(index -> index.name().equals(indexName)).findFirst();
  }

  public Optional<Index> findIndex(IndexId indexId) {
    return indexes.stream().filter(index -> index.id().equals(indexId)).findFirst();
  }
}
