package io.anabranch.protocol.sql;

import io.anabranch.base.Bytes;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.RowFormat;
import io.anabranch.model.row.RowView;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some values, laid out as a stored row, so that a table's fields are copied into it as they are.
 */
public record Tuple(Bytes row) {
  /** Stands among an insert's results for a row that it skipped. Any value takes a byte or more. */
  public static final Tuple GAP = new Tuple(Bytes.EMPTY);

  private static final int OVERHEAD_BYTES = 72;

  public static Tuple of(List<Type> types, List<@Nullable Object> values) {
    Buffer out = new Buffer();
    RowFormat.begin(out);
    for (int i = 0; i < types.size(); i++) {
      RowFormat.put(types.get(i), values.get(i), out);
    }
    return new Tuple(out.toBytes());
  }

  public List<@Nullable Object> decode(List<Type> types) {
    RowView view = new RowView(types.size()).wrap(row);
    var decoded = new ArrayList<@Nullable Object>(types.size());
    for (int i = 0; i < types.size(); i++) {
      decoded.add(view.get(i, types.get(i)));
    }
    return decoded;
  }

  /** Returns about how much heap it takes. */
  public int weight() {
    return OVERHEAD_BYTES + row.length();
  }
}
