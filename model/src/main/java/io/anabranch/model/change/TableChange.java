package io.anabranch.model.change;

import io.anabranch.base.WireTag;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;

/** What a schema change does to one table. */
public sealed interface TableChange {
  default TableId id() {
    return switch (this) {
      case Created created -> created.after().id();
      case Dropped dropped -> dropped.before().id();
      case Altered altered -> altered.before().id();
    };
  }

  /** A new, empty table. */
  @WireTag(0xdf820c)
  record Created(Table after) implements TableChange {}

  /** A table that is gone. */
  @WireTag(0x182c0b)
  record Dropped(Table before) implements TableChange {}

  /** A changed table, and how each of its rows is carried over. */
  @WireTag(0x88577a)
  record Altered(Table before, Table after, RowMapping rows) implements TableChange {
    /** Returns the change that leaves a table as it is. */
    public static Altered none(Table table) {
      return new Altered(table, table, RowMapping.identity(table.layout()));
    }

    public boolean changesNothing() {
      return before.equals(after) && rows.isIdentity();
    }
  }
}
