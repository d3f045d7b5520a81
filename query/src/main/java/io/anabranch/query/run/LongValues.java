package io.anabranch.query.run;

import io.anabranch.base.Bytes;
import io.anabranch.base.Heap;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Json;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Adds up the heap of the long values that a run keeps, each once however many places hold it. */
final class LongValues {
  private static final int LONG_BYTES = 4 << 10;

  private record Kept(long size, int places) {}

  private final IdentityHashMap<Object, Kept> kept = new IdentityHashMap<>(0);
  private long bytes;

  long bytes() {
    return bytes;
  }

  void add(@Nullable Object value) {
    long size = heapOf(value);
    if (size <= LONG_BYTES) {
      return;
    }
    Kept known = kept.putIfAbsent(value, new Kept(size, 1));
    if (known == null) {
      bytes += size;
    } else {
      kept.put(value, new Kept(known.size(), known.places() + 1));
    }
  }

  void remove(@Nullable Object value) {
    Kept known = kept.isEmpty() ? null : kept.remove(value);
    if (known == null) {
      return;
    }
    if (known.places() == 1) {
      bytes -= known.size();
    } else {
      kept.put(value, new Kept(known.size(), known.places() - 1));
    }
  }

  private static long heapOf(@Nullable Object value) {
    return switch (value) {
      case String text -> Heap.ofArray(text.length());
      case Bytes binary -> Heap.ofArray(binary.length());
      case Json json -> json.heapBytes();
      case ArrayValue array -> array.heapBytes();
      case null, default -> 0;
    };
  }
}
