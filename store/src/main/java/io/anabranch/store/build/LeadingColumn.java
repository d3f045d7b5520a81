package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Span;
import java.util.List;

/**
 * The first column of a table's key. An index that starts with it is in order but for the rows that
 * share one value, so it can be sorted a value at a time, within the processor's cache, and never
 * merged.
 */
final class LeadingColumn {
  private final KeyCodec codec;

  LeadingColumn(Layout layout) {
    codec = KeyCodec.forKey(new Layout(layout.fields(), List.of(layout.key().getFirst())));
  }

  static boolean leads(Layout layout, TreeDef.Entries index) {
    Index.Part first = index.parts().getFirst();
    return !first.descending()
        && first.value() instanceof Expr.ColumnRef column
        && column.column().equals(layout.key().getFirst());
  }

  /** Returns the part of a key that holds the column. */
  Bytes of(Bytes key) {
    return Span.of(key).copy(0, codec.length(key.array(), 0));
  }

  /** Returns a sink that runs an action before each row that starts a new value. */
  Sink onChange(Runnable action, Sink sink) {
    Buffer current = new Buffer();
    Span span = new Span();
    return (key, row) -> {
      if (current.length() == 0 || !key.startsWith(span.set(current))) {
        action.run();
        current.clear().put(key.array(), key.from(), codec.length(key.array(), key.from()));
      }
      sink.add(key, row);
    };
  }
}
