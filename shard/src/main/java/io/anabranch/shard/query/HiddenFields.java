package io.anabranch.shard.query;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowFormat;
import io.anabranch.model.row.RowLimits;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives a new row the {@link Hidden} fields that its gateway does not know. */
final class HiddenFields {
  private record Field(Type type, @Nullable Evaluator preset) {}

  private final int visibleCount;
  private final Layout visible;
  private final List<Field> fields;

  HiddenFields(Table table) {
    visible = Hidden.strip(table).layout();
    visibleCount = visible.fields().size();

    fields = Hidden.columnsOf(table).stream().map(column -> field(column, visible)).toList();
  }

  /**
   * A random default is stored as a function of the key. A row keeps its value when its key
   * changes, so the next row under the old key must draw its own.
   */
  private static Field field(Column column, Layout visible) {
    return new Field(
        column.type(),
        column.defaultValue() == null
            ? null
            : Evaluator.compile(Exprs.unseeded(column.defaultValue()), visible));
  }

  /** A row that was updated, or that moved here from another shard, has them already. */
  Bytes addTo(Bytes row) {
    Frame frame = new Frame(visible).counting(Steps.boundedForEachRow());
    if (frame.view().wrapFirst(visibleCount, row.array(), 0, row.length()) < row.length()) {
      return row;
    }
    Buffer out = new Buffer();
    out.put(row.array());
    frame.row(row);
    for (Field field : fields) {
      RowFormat.put(field.type(), value(field, frame), out);
      RowLimits.require(out.length(), (long) row.length() + RowLimits.COMPUTED_BYTES);
    }
    return out.toBytes();
  }

  /** No insert may fail over the default of a column that its table no longer has. */
  private static @Nullable Object value(Field field, Frame frame) {
    try {
      return field.preset() == null ? null : field.preset().evaluate(frame);
    } catch (SqlException _) {
      return null;
    }
  }
}
