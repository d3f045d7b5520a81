package io.anabranch.base;

import com.google.common.collect.MapMaker;
import com.google.common.hash.HashCode;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import java.util.Objects;
import java.util.concurrent.ConcurrentMap;
import org.jspecify.annotations.Nullable;

/** The living values of one {@link Shared} record or field, by the hash of their bytes. */
final class SharedValues {
  /** Stored references to an {@link Appendix} use it too, so it cannot change. */
  static final HashFunction HASH = Hashing.sha256();

  private final ConcurrentMap<HashCode, Object> values = new MapMaker().weakValues().makeMap();

  /** Returns the one object for a value that was just read from a position on. */
  Object oneFor(Object value, WireInput in, int start) {
    return Objects.requireNonNullElse(values.putIfAbsent(in.hashSince(start), value), value);
  }

  @Nullable Object find(HashCode hash) {
    return values.get(hash);
  }

  /** Returns a codec that writes as another does, and shares what it reads. */
  static Codec around(Codec codec) {
    var shared = new SharedValues();
    return new Codec() {
      @Override
      public void write(WireOutput out, @Nullable Object value) {
        codec.write(out, value);
      }

      @Override
      public @Nullable Object read(WireInput in) {
        int start = in.position();
        Object value = codec.read(in);
        return value == null ? null : shared.oneFor(value, in, start);
      }
    };
  }
}
