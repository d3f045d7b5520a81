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

  /**
   * Finds where each of a row's fields starts, and last where they end, until the array is full.
   * Returns how many it found, which must be at least so many.
   */
  static int split(byte[] row, int from, int length, int least, int[] starts) {
    if (length == 0 || row[from] != VERSION) {
      throw RowView.corrupt(RowView.UNKNOWN_FORMAT);
    }
    int end = from + length;
    int at = from + 1;
    int field = 0;
    for (; field < starts.length - 1 && at < end; field++) {
      starts[field] = at;
      int header = row[at++];
      if (header < 0) {
        header &= 0x7F;
        for (int shift = 7; row[at - 1] < 0 && at < end; shift += 7) {
          header |= (row[at++] & 0x7F) << shift;
        }
      }
      at += Math.max(header - 1, 0);
    }
    if (field < least || at > end) {
      throw RowView.corrupt(RowView.MISMATCH);
    }
    starts[field] = at;
    return field;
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
