package io.anabranch.base;

import java.lang.ref.WeakReference;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The last value of one {@link DecodedOnce} record, for as long as it lives. Any thread. */
final class LastDecoded {
  private record Entry(Bytes bytes, boolean refers, WeakReference<Object> value) {}

  private volatile @Nullable Entry last;

  /** A record's bytes say where it ends, so input that starts with them holds that very record. */
  Object read(WireInput in, Function<WireInput, Object> decoder) {
    Entry known = last;
    if (known != null) {
      Object value = known.value().get();
      if (value != null && in.skipIfNext(known.bytes())) {
        if (known.refers()) {
          in.noteReference();
        }
        return value;
      }
    }
    int start = in.position();
    int references = in.references();
    Object value = decoder.apply(in);
    last =
        new Entry(in.bytesSince(start), in.references() > references, new WeakReference<>(value));
    return value;
  }
}
