package io.anabranch.model.row;

import com.google.common.primitives.Longs;
import io.anabranch.base.Bytes;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Interval;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.JsonOrder;
import io.anabranch.model.type.Numerics;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.Values;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one value in a key. They are prefix-free, sort as the values do, and are equal for
 * equal values, whatever the width of an integer or the length of a text type.
 *
 * <p>NULL is the single byte 0x00 or 0xFF, which starts no value. A long is a tag that gives its
 * sign and width, then that many bytes. Any other value is a marker, then bytes that sort rightly,
 * ended by 0x00, with 0x00 and 0x01 inside them escaped. A descending part has every bit flipped.
 */
final class KeyPart {
  private static final byte LOW_NULL = 0x00;
  private static final byte HIGH_NULL = (byte) 0xFF;
  static final int ZERO_TAG = 0x80;
  static final int MARKER = 0x40;
  static final byte END = 0x00;
  private static final byte ESCAPE = 0x01;
  private static final long EACH_BYTE = 0x0101010101010101L;

  /** The bytes between which every value's first byte lies, in either direction. */
  static final byte BELOW_VALUES = LOW_NULL + 1;

  static final byte ABOVE_VALUES = HIGH_NULL;

  private final Type type;
  private final boolean descending;
  private final boolean nullsFirst;
  private final boolean isLong;
  private final boolean isPadded;
  private final boolean storedFormSorts;

  KeyPart(Type type, boolean descending, boolean nullsFirst) {
    this.type = type;
    this.descending = descending;
    this.nullsFirst = nullsFirst;
    isLong = type.isLong();
    isPadded = type.kind() == Kind.CHAR;
    storedFormSorts = storedFormSorts(type);
  }

  boolean descending() {
    return descending;
  }

  boolean isLong() {
    return isLong;
  }

  boolean isPadded() {
    return isPadded;
  }

  boolean storedFormSorts() {
    return storedFormSorts;
  }

  byte nullByte() {
    return nullsFirst ? LOW_NULL : HIGH_NULL;
  }

  static KeyPart ascending(Type type) {
    return new KeyPart(type, false, false);
  }

  void put(@Nullable Object value, Buffer out) {
    if (value == null) {
      out.put(nullByte());
    } else if (isLong) {
      putLong((Long) value, out);
    } else {
      byte[] sortable = sortable(value);
      putRun(sortable, 0, sortable.length, out);
    }
  }

  /** Appends a stored field, without making an object of a number or a text. */
  void putField(RowView row, int field, Buffer out) {
    if (row.isNull(field)) {
      put(null, out);
    } else if (isLong) {
      putLong(row.getLong(field), out);
    } else if (storedFormSorts) {
      putRun(row.bytes(), row.valueStart(field), row.valueLength(field), out);
    } else {
      put(row.get(field, type), out);
    }
  }

  void putLong(long value, Buffer out) {
    int start = out.length();
    int width = (Long.SIZE + 7 - Long.numberOfLeadingZeros(value < 0 ? ~value : value)) / Byte.SIZE;
    out.putTagged(value < 0 ? ZERO_TAG - 1 - width : ZERO_TAG + width, value, width);
    if (descending) {
      out.invert(start);
    }
  }

  private void putRun(byte[] bytes, int from, int length, Buffer out) {
    int start = out.length();
    int end = from + length;
    while (isPadded && end > from && bytes[end - 1] == ' ') {
      end--;
    }
    if (mayNeedEscapes(bytes, from, end)) {
      putEscaped(bytes, from, end, out);
    } else {
      out.putBetween(MARKER, bytes, from, end - from, END);
    }
    if (descending) {
      out.invert(start);
    }
  }

  /** Looks at eight bytes at a time, where the array has so many. */
  private static boolean mayNeedEscapes(byte[] bytes, int from, int end) {
    if (end + Long.BYTES > bytes.length) {
      return true;
    }
    long low = 0;
    for (int at = from; at < end; at += Long.BYTES) {
      int past = Math.max(0, at + Long.BYTES - end);
      long word = (long) Buffer.WORD.get(bytes, at) | ~(-1L << (Byte.SIZE * past));
      low |= escapes(word);
    }
    return low != 0;
  }

  /** Returns zero if none of eight bytes needs an escape. */
  static long escapes(long word) {
    return (word - EACH_BYTE * (ESCAPE + 1)) & ~word & (EACH_BYTE << (Byte.SIZE - 1));
  }

  private static void putEscaped(byte[] bytes, int from, int end, Buffer out) {
    out.put(MARKER);
    for (int i = from; i < end; i++) {
      if (bytes[i] == END || bytes[i] == ESCAPE) {
        out.put(bytes, from, i - from);
        out.put(ESCAPE);
        out.put(bytes[i] + 1);
        from = i + 1;
      }
    }
    out.put(bytes, from, end - from);
    out.put(END);
  }

  private static boolean storedFormSorts(Type type) {
    return switch (type.kind()) {
      case NUMERIC, REAL, DOUBLE, JSONB, INTERVAL, ARRAY -> false;
      default -> true;
    };
  }

  private byte[] sortable(Object value) {
    return switch (type.kind()) {
      case NUMERIC -> Numerics.sortKey((BigDecimal) value);
      case REAL, DOUBLE -> {
        // Adding zero turns -0 into 0. Flipping a negative number's bits puts larger sizes first.
        long bits = Double.doubleToLongBits(((Number) value).doubleValue() + 0.0);
        yield Longs.toByteArray(bits < 0 ? ~bits : bits ^ Long.MIN_VALUE);
      }
      case JSONB -> ((Json) value).sortKey().array();
      case INTERVAL -> Numerics.sortKey(new BigDecimal(((Interval) value).span()));
      case ARRAY -> sortableArray((ArrayValue) value);
      default -> Values.encode(type, value).array();
    };
  }

  /** The elements as parts, a byte below all that start one, and the first subscript. */
  private byte[] sortableArray(ArrayValue array) {
    KeyPart element = ascending(type.scalar());
    Buffer out = new Buffer();
    for (Object value : array.elements()) {
      element.put(value, out);
    }
    out.put(END);
    element.putLong(array.first(), out);
    return out.toBytes().array();
  }

  private ArrayValue arrayOf(byte[] sortable) {
    KeyPart element = ascending(type.scalar());
    List<@Nullable Object> elements = new ArrayList<>();
    int at = 0;
    for (; sortable[at] != END; at = element.end(sortable, at)) {
      elements.add(element.get(sortable, at));
    }
    Long first = (Long) Objects.requireNonNull(ascending(Type.INTEGER).get(sortable, at + 1));
    return new ArrayValue(elements, first.intValue());
  }

  static boolean isNull(byte[] key, int from) {
    return key[from] == LOW_NULL || key[from] == HIGH_NULL;
  }

  /** Returns where the part that starts at an offset ends. */
  int end(byte[] key, int from) {
    if (isNull(key, from)) {
      return from + 1;
    }
    if (isLong) {
      int tag = at(key, from);
      return from + 1 + (tag < ZERO_TAG ? ZERO_TAG - 1 - tag : tag - ZERO_TAG);
    }
    int end = from + 1;
    while (at(key, end) != END) {
      end++;
    }
    return end + 1;
  }

  /** Returns whether the bytes from an offset on hold all of a value. */
  boolean endsWithin(byte[] key, int from) {
    return from < key.length
        && ((isLong || isNull(key, from))
            ? end(key, from) <= key.length
            : IntStream.range(from + 1, key.length).anyMatch(i -> at(key, i) == END));
  }

  /** Returns a value equal to the one that was put. Only what equality ignores can be lost. */
  @Nullable Object get(byte[] key, int from) {
    if (isNull(key, from)) {
      return null;
    }
    int end = end(key, from);
    if (isLong) {
      long value = at(key, from) < ZERO_TAG ? -1 : 0;
      for (int i = from + 1; i < end; i++) {
        value = (value << Byte.SIZE) | at(key, i);
      }
      return value;
    }
    ByteArrayOutputStream sortable = new ByteArrayOutputStream();
    for (int i = from + 1; i < end - 1; i++) {
      sortable.write(at(key, i) == ESCAPE ? at(key, ++i) - 1 : at(key, i));
    }
    return Values.fit(
        type, fromSortable(ByteBuffer.wrap(sortable.toByteArray()), sortable.toByteArray()), true);
  }

  private Object fromSortable(ByteBuffer in, byte[] sortable) {
    return switch (type.kind()) {
      case NUMERIC -> Numerics.fromSortKey(in);
      case REAL -> (float) floating(in.getLong());
      case DOUBLE -> floating(in.getLong());
      case JSONB -> JsonOrder.read(in);
      case ARRAY -> arrayOf(sortable);
      case INTERVAL -> Interval.ofSpan(Numerics.fromSortKey(in).toBigInteger());
      default -> Values.decode(type, Bytes.wrap(sortable));
    };
  }

  private static double floating(long bits) {
    return Double.longBitsToDouble(bits < 0 ? bits ^ Long.MIN_VALUE : ~bits);
  }

  private int at(byte[] key, int offset) {
    return (descending ? ~key[offset] : key[offset]) & 0xFF;
  }
}
