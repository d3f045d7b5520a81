package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowCodec;
import io.anabranch.model.row.RowFormat;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.row.RowView;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Gives some of a row's fields new values, and copies the others unread. Any thread. */
final class ComputedFields {
  private final Layout layout;
  private final @Nullable Evaluator[] values;

  ComputedFields(Layout layout, Map<ColumnId, Expr> expressions) {
    this.layout = layout;
    this.values = new Evaluator[layout.fields().size()];
    expressions.forEach((column, value) ->
        values[RowCodec.fieldOf(layout, column)] = Evaluator.compile(value, layout));
  }

  /**
   * Returns what a table's overlap computes after an update of some columns, or null if nothing.
   */
  static @Nullable ComputedFields ofOverlap(Table table, List<ColumnId> updated) {
    Map<ColumnId, Expr> values = table.overlapping().afterUpdateOf(updated);
    return values.isEmpty() ? null : new ComputedFields(table.layout(), values);
  }

  /** Returns the frame's row with the new values. It stops as soon as that cannot be stored. */
  Bytes applyTo(Frame frame) {
    RowView row = frame.view();
    Buffer out = new Buffer();
    RowFormat.begin(out);
    for (int field = 0; field < values.length; field++) {
      Evaluator value = values[field];
      if (value == null) {
        row.copyFields(field, field, out);
      } else {
        RowFormat.put(layout.fields().get(field).type(), value.evaluate(frame), out);
      }
      if (out.length() - row.length() > RowLimits.STORED_BYTES) {
        RowLimits.require(out.length(), RowLimits.STORED_BYTES);
      }
    }
    return out.toBytes();
  }
}
