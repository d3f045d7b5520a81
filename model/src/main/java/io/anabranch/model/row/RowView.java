package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.type.Json;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Values;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads the fields of one stored row after another where they lie, for one thread. */
public final class RowView {
  static final String MISMATCH = "does not match its layout";
  static final String UNKNOWN_FORMAT = "is in an unknown format";

  /** Where each field's header starts, and last where the row ends. */
  private final int[] starts;

  /** The length of each field's value, or -1 for NULL. */
  private final int[] lengths;

  private byte[] bytes = Bytes.EMPTY.array();

  public RowView(Layout layout) {
    this(layout.fields().size());
  }

  public RowView(int fields) {
    lengths = new int[fields];
    starts = new int[lengths.length + 1];
  }

  public RowView wrap(Bytes row) {
    return wrap(row.array(), 0, row.length());
  }

  /** Finds the fields of a row, whose bytes must stay unchanged while they are read. */
  public RowView wrap(byte[] row, int from, int length) {
    if (wrapFirst(lengths.length, row, from, length) != from + length) {
      throw corrupt(MISMATCH);
    }
    return this;
  }

  /** Finds only a row's first fields, and returns where they end. No others may be read. */
  @SuppressWarnings("ReferenceEquality") // The same array needs no store.
  public int wrapFirst(int fields, byte[] row, int from, int length) {
    int end = from + length;
    if (length == 0 || row[from] != RowFormat.VERSION) {
      throw corrupt(UNKNOWN_FORMAT);
    }
    int[] starts = this.starts;
    int[] lengths = this.lengths;
    int at = from + 1;
    int field = 0;
    for (; field < fields && at < end; field++) {
      starts[field] = at;
      int header = row[at];
      if (header > 0) {
        lengths[field] = header - 1;
        at += header;
      } else {
        at = readHeader(row, at, end, field);
      }
    }
    if (field < fields || at > end) {
      throw corrupt(MISMATCH);
    }
    starts[field] = at;
    if (bytes != row) {
      // Storing a reference costs the collector's barrier, and a build's rows share an array.
      bytes = row;
    }
    return at;
  }

  /** Lets go of the row. No field may be read until the next is wrapped. */
  public void release() {
    bytes = Bytes.EMPTY.array();
  }

  /** Reads a header of any form, and returns where its field ends. */
  private int readHeader(byte[] row, int at, int end, int field) {
    int header = row[at++] & 0x7F;
    for (int shift = 7; row[at - 1] < 0 && at < end; shift += 7) {
      header |= (row[at++] & 0x7F) << shift;
    }
    lengths[field] = header - 1;
    return at + Math.max(header - 1, 0);
  }

  static SqlException corrupt(String how) {
    return new SqlException(SqlState.DATA_CORRUPTED, "a stored row " + how);
  }

  /** Returns the length of a row whose fields were all found. */
  public int length() {
    return lengthOfFirst(lengths.length);
  }

  /** Returns a copy of a row whose fields were all found. */
  public Bytes copy() {
    return Bytes.wrap(Arrays.copyOfRange(bytes, starts[0] - 1, starts[lengths.length]));
  }

  /** Returns the length that the row would have with only its first fields. */
  public int lengthOfFirst(int fields) {
    return 1 + starts[fields] - starts[0];
  }

  public boolean isNull(int field) {
    return lengths[field] < 0;
  }

  /** Returns a field that is not NULL, of a type that is held as a long. */
  public long getLong(int field) {
    int width = lengths[field];
    int start = starts[field] + 1;
    return width == 0 || start + Long.BYTES > bytes.length
        ? Values.readLong(bytes, start, width)
        : (long) Buffer.WORD.get(bytes, start) >> (Long.SIZE - Byte.SIZE * width);
  }

  public @Nullable Object get(int field, Type type) {
    return isNull(field) ? null : Values.decode(type, bytes, valueStart(field), lengths[field]);
  }

  /** Returns a jsonb field without any member but one, which spares parsing the others. */
  public @Nullable Json getOnly(int field, String key) {
    return isNull(field) ? null : Json.parseOnly(key, bytes, valueStart(field), lengths[field]);
  }

  /** Appends the fields from {@code first} to {@code last}, inclusive, to another row. */
  public void copyFields(int first, int last, Buffer out) {
    out.put(bytes, starts[first], starts[last + 1] - starts[first]);
  }

  byte[] bytes() {
    return bytes;
  }

  int valueStart(int field) {
    return starts[field + 1] - lengths[field];
  }

  int valueLength(int field) {
    return lengths[field];
  }
}
