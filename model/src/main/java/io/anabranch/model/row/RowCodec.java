package io.anabranch.model.row;

import com.google.common.base.Preconditions;
import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns values into the stored rows and keys of one layout, and back. It is immutable. */
public final class RowCodec {
  private final Layout layout;
  private final Type[] types;
  private final int[] keyFields;
  private final KeyCodec keyCodec;

  public RowCodec(Layout layout) {
    this.layout = layout;
    types = layout.fields().stream().map(Layout.Field::type).toArray(Type[]::new);
    keyFields = layout.key().stream().mapToInt(column -> fieldOf(layout, column)).toArray();
    keyCodec = KeyCodec.forKey(layout);
  }

  /** Returns a column's place in a layout that must have it. */
  public static int fieldOf(Layout layout, ColumnId column) {
    for (int field = 0; field < layout.fields().size(); field++) {
      if (layout.fields().get(field).id().equals(column)) {
        return field;
      }
    }
    throw new IllegalArgumentException(column + " is not in " + layout);
  }

  /** Returns the field that holds an expression's value as it is, or -1 if it must be computed. */
  public static int storedField(Layout layout, Expr expr) {
    return Exprs.storedColumn(expr).map(column -> fieldOf(layout, column)).orElse(-1);
  }

  public Layout layout() {
    return layout;
  }

  public KeyCodec keyCodec() {
    return keyCodec;
  }

  /** Encodes one value for each field. The values must already fit their types. */
  public Bytes encode(List<? extends @Nullable Object> values) {
    Preconditions.checkArgument(
        values.size() == types.length, "%s values for %s fields", values.size(), types.length);
    Buffer out = new Buffer();
    RowFormat.begin(out);
    for (int field = 0; field < types.length; field++) {
      RowFormat.put(types[field], values.get(field), out);
    }
    return out.toBytes();
  }

  /** Returns a row's values, in a new list that the caller may change. */
  public List<@Nullable Object> decode(Bytes row) {
    RowView view = new RowView(layout).wrap(row);
    List<@Nullable Object> values = new ArrayList<>(types.length);
    for (int field = 0; field < types.length; field++) {
      values.add(view.get(field, types[field]));
    }
    return values;
  }

  public @Nullable Object get(Bytes row, int field) {
    return new RowView(layout).wrap(row).get(field, types[field]);
  }

  public Bytes key(Bytes row) {
    Buffer out = new Buffer();
    key(new RowView(layout).wrap(row), out);
    return out.toBytes();
  }

  /** Replaces the buffer's content with a row's key. */
  public void key(RowView row, Buffer out) {
    out.clear();
    for (int part = 0; part < keyFields.length; part++) {
      keyCodec.part(part).putField(row, keyFields[part], out);
    }
  }

  public List<@Nullable Object> decodeKey(Bytes key) {
    return keyCodec.decode(key);
  }
}
