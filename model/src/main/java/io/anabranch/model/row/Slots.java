package io.anabranch.model.row;

import com.google.common.base.Preconditions;
import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where each column lies in the stored rows of a table that was altered in place. A new column
 * takes a slot after all others, which older rows lack, and a dropped one leaves its slot unused.
 *
 * @param shown the columns of the table's layout, in its order
 */
public record Slots(List<Slot> slots, List<ColumnId> shown) {
  private static final Slot DROPPED = new Slot(null, stored(Exprs.NULL));

  public Slots {
    slots = List.copyOf(slots);
    shown = List.copyOf(shown);
  }

  /**
   * One field of the stored rows.
   *
   * @param column null once it is dropped
   * @param absent the field of a row that ends before it, or null if none does
   */
  public record Slot(@Nullable ColumnId column, @Nullable Bytes absent) {}

  /** Returns the slots of rows that were all written in one layout. */
  public static Slots of(Layout layout) {
    List<ColumnId> columns = columns(layout);
    return new Slots(columns.stream().map(id -> new Slot(id, null)).toList(), columns);
  }

  /**
   * Returns the slots of the same stored rows under another layout. Columns are matched by id.
   *
   * @param added what the present rows have in each new column
   */
  public Slots under(Layout layout, Map<ColumnId, Expr.Constant> added) {
    List<ColumnId> wanted = columns(layout);
    List<Slot> next = new ArrayList<>();
    slots.forEach(
        slot -> next.add(slot.column() != null && wanted.contains(slot.column()) ? slot : DROPPED));
    for (ColumnId column : wanted) {
      if (placeOf(column) < 0) {
        Expr.Constant value = added.get(column);
        Preconditions.checkArgument(value != null, "the rows have no value for %s", column);
        next.add(new Slot(column, stored(value)));
      }
    }
    return new Slots(next, wanted);
  }

  public long dropped() {
    return slots.stream().filter(slot -> slot.column() == null).count();
  }

  /** Returns a column's slot, or -1. */
  int placeOf(ColumnId column) {
    for (int slot = 0; slot < slots.size(); slot++) {
      if (column.equals(slots.get(slot).column())) {
        return slot;
      }
    }
    return -1;
  }

  private static Bytes stored(Expr.Constant value) {
    Buffer field = new Buffer();
    RowFormat.put(value.type(), Exprs.value(value), field);
    return field.toBytes();
  }

  private static List<ColumnId> columns(Layout layout) {
    return layout.fields().stream().map(Layout.Field::id).toList();
  }
}
