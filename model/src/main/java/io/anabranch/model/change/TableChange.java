package io.anabranch.model.change;

import io.anabranch.model.schema.Table;

/** What a schema change does to one table. */
public sealed interface TableChange {
  /** A new, empty table. */
  record Created(Table after) implements TableChange {}

  /** A table that is gone. */
  record Dropped(Table before) implements TableChange {}

  /** A changed table, and how each of its rows is carried over. */
  record Altered(Table before, Table after, RowMapping rows) implements TableChange {}
}
