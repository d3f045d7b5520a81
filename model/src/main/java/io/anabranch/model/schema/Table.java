package io.anabranch.model.schema;

import java.util.List;

/** A table's definition. */
public record Table(
    TableId id,
    String name,
    List<Column> columns,
    PrimaryKey primaryKey,
    ColumnId shardKey,
    List<Index> indexes,
    List<Check> checks) {
  /** The columns that identify a row. They include the shard key. */
  public record PrimaryKey(IndexId id, String name, List<ColumnId> columns) {}

  public Layout layout() {
    return new Layout(
        columns.stream().map(c -> new Layout.Field(c.id(), c.type())).toList(),
        primaryKey.columns());
  }
}
