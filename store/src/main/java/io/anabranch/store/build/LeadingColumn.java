package io.anabranch.store.build;

import io.anabranch.base.Bytes;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.row.Buffer;
import io.anabranch.model.row.KeyCodec;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import io.anabranch.store.TreeDef;
import io.anabranch.store.rocks.Chunk;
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
        && !(first.nullsFirst() && layout.keyTakesNull() != null)
        && first.value() instanceof Expr.ColumnRef column
        && column.column().equals(layout.key().getFirst());
  }

  /** Returns the part of a key that holds the column. */
  Bytes of(Bytes key) {
    return Span.of(key).copy(0, codec.length(key.array(), 0));
  }

  /** Returns a sink for such an index's entries, which empties the sorter between two values. */
  Sink sortingEachValue(Sorter sorter) {
    Buffer current = new Buffer();
    Span value = new Span();
    Span key = new Span();
    return chunk -> {
      int last = chunk.start(chunk.count() - 1);
      value.set(chunk.data(), last, codec.length(chunk.data(), last));
      int from = 0;
      if (value.compareTo(key.set(current)) != 0) {
        from = firstStartingWith(chunk, value, key);
        sorter.add(chunk, 0, from);
        sorter.spill();
        current.clear().put(value.array(), value.from(), value.length());
      }
      sorter.add(chunk, from, chunk.count());
    };
  }

  /** Searches for the first entry with the value that the chunk ends with. */
  private static int firstStartingWith(Chunk chunk, Span value, Span key) {
    int low = 0;
    for (int high = chunk.count() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      if (chunk.key(middle, key).startsWith(value)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }
}
