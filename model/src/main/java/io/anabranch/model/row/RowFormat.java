package io.anabranch.model.row;

import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import org.jspecify.annotations.Nullable;

/**
 * Writes stored rows: a version byte, then each field as a varint and the value's stored form. The
 * varint is 0 for NULL and otherwise the value's length plus one. So a row splits into fields
 * without its types, and any run of fields can be copied to another row as it is.
 */
public final class RowFormat {
  static final byte VERSION = 1;

  private RowFormat() {}

  /** Empties the buffer and starts a row in it. */
  public static void begin(Buffer out) {
    out.clear().put(VERSION);
  }

  public static void putNull(Buffer out) {
    out.put(0);
  }

  public static void putLong(long value, Buffer out) {
    int width = Values.longWidth(value);
    out.putTagged(width + 1, value, width);
  }

  public static void put(Type type, @Nullable Object value, Buffer out) {
    if (value == null) {
      putNull(out);
    } else if (type.isLong()) {
      putLong((Long) value, out);
    } else {
      putStored(Values.encode(type, value).array(), out);
    }
  }

  private static void putStored(byte[] stored, Buffer out) {
    int header = stored.length + 1;
    for (; header > 0x7F; header >>>= 7) {
      out.put(header | 0x80);
    }
    out.put(header);
    out.put(stored);
  }
}
