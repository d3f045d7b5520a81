package io.anabranch.store.rocks;

import com.google.common.primitives.Longs;
import io.anabranch.base.Bytes;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Small operations on keys. */
public final class Keys {
  private Keys() {}

  /** Returns a key that sorts as the number does, if that is not negative. */
  public static Bytes of(long number) {
    return Bytes.wrap(Longs.toByteArray(number));
  }

  public static long number(Span key) {
    return ByteBuffer.wrap(key.array()).getLong(key.from());
  }

  public static Bytes join(Bytes first, Bytes second) {
    return Bytes.wrap(com.google.common.primitives.Bytes.concat(first.array(), second.array()));
  }

  public static Bytes suffix(Bytes key, int from) {
    return Bytes.wrap(Arrays.copyOfRange(key.array(), from, key.length()));
  }

  /** Returns the lowest key above this one. */
  public static Bytes after(Bytes key) {
    return Bytes.wrap(Arrays.copyOf(key.array(), key.length() + 1));
  }
}
