package io.anabranch.model.row;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Evaluator;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Frame;
import io.anabranch.model.expr.Steps;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Layout;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes one index's entries from stored rows: the encoded parts, then the row's key. For one
 * thread.
 */
public final class EntryEncoder {
  /**
   * An index entry.
   *
   * @param prefixLength the length of the parts, which a unique index allows only once
   * @param hasNull whether a NULL exempts the entry from uniqueness
   */
  public record Entry(Bytes bytes, int prefixLength, boolean hasNull) {
    public Bytes prefix() {
      return Bytes.wrap(Arrays.copyOf(bytes.array(), prefixLength));
    }
  }

  private final KeyCodec codec;
  private final Frame frame;
  private final @Nullable Evaluator predicate;
  private final Evaluator[] values;

  /** For each part, the field that holds it as it is, or -1 if it must be computed. */
  private final int[] fields;

  /** How many of a row's first fields hold all that the index reads. */
  private final int fieldsRead;

  private final int mostBytes;
  private final boolean nullsDistinct;

  private final Buffer scratch = new Buffer();
  private int prefixLength;
  private boolean hasNull;

  public EntryEncoder(Layout layout, List<Index.Part> parts, @Nullable Expr predicate) {
    codec = KeyCodec.forIndex(parts);
    nullsDistinct = parts.stream().allMatch(part -> part.nullsEqual() == null);
    mostBytes = mostBytes(parts);
    frame = new Frame(layout);
    if (isBounded(parts)) {
      frame.counting(Steps.boundedForEachRow());
    }
    this.predicate = predicate == null ? null : Evaluator.ofIndex(predicate, layout);
    values =
        parts.stream()
            .map(part -> Evaluator.ofIndex(part.value(), layout))
            .toArray(Evaluator[]::new);
    fields = parts.stream().mapToInt(part -> RowCodec.storedField(layout, part.value())).toArray();
    fieldsRead =
        Stream.concat(parts.stream().map(Index.Part::value), Stream.ofNullable(predicate))
            .flatMap(expr -> Exprs.columns(expr).stream())
            .mapToInt(column -> RowCodec.fieldOf(layout, column) + 1)
            .max()
            .orElse(0);
  }

  /** Returns the length past which an entry is refused. */
  public static int mostBytes(List<Index.Part> parts) {
    return parts.stream()
        .map(Index.Part::mostEntryBytes)
        .filter(Objects::nonNull)
        .min(Integer::compare)
        .orElse(Integer.MAX_VALUE);
  }

  /** Counts the work of its expressions. */
  public EntryEncoder counting(Steps counter) {
    frame.counting(counter);
    return this;
  }

  /** An index with a limit on its entries was made since expressions have had a bound. */
  public static boolean isBounded(List<Index.Part> parts) {
    return parts.stream().anyMatch(part -> part.mostEntryBytes() != null);
  }

  /**
   * Returns a row's entry, or null if the predicate leaves the row out.
   *
   * @throws SqlException if an expression fails on the row, or the entry is too long
   */
  public @Nullable Entry encode(Bytes key, Bytes row) {
    try {
      return encode(key.array(), 0, key.length(), row.array(), 0, row.length(), scratch)
          ? new Entry(scratch.toBytes(), prefixLength, hasNull)
          : null;
    } finally {
      scratch.release();
      frame.view().release();
    }
  }

  /** Replaces the buffer's content with a row's entry, or returns false if the row has none. */
  public boolean encode(
      byte[] key, int keyFrom, int keyLength, byte[] row, int from, int length, Buffer out) {
    out.clear();
    RowView view = frame.view();
    view.wrapFirst(fieldsRead, row, from, length);
    frame.beginRow();
    if (predicate != null && !predicate.test(frame)) {
      return false;
    }
    hasNull = false;
    for (int i = 0; i < fields.length; i++) {
      int field = fields[i];
      if (field >= 0) {
        hasNull |= view.isNull(field);
        codec.part(i).putField(view, field, out);
      } else {
        int start = out.length();
        putComputed(i, out);
        hasNull |= KeyPart.isNull(out.array(), start);
      }
      requireRoom(out.length());
    }
    hasNull &= nullsDistinct;
    prefixLength = out.length();
    requireRoom(prefixLength + keyLength);
    out.put(key, keyFrom, keyLength);
    return true;
  }

  /**
   * Returns where a row that {@link #encode} refuses would stand: at any length, and with NULL for
   * a later part that fails. It is null if not even the first part is known.
   */
  public @Nullable Bytes placeOfMisfit(Bytes key, Bytes row) {
    frame.row(row.array(), 0, row.length());
    var out = new Buffer();
    int known = 0;
    try {
      if (predicate == null || predicate.test(frame)) {
        for (; known < values.length; known++) {
          putComputed(known, out);
        }
      }
    } catch (SqlException _) {
      for (int i = known; i < values.length; i++) {
        codec.part(i).put(null, out);
      }
    } finally {
      frame.view().release();
    }
    out.put(key.array());
    return known == 0 ? null : out.toBytes();
  }

  private void requireRoom(int bytes) {
    if (bytes > mostBytes) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "index row size " + bytes + " exceeds maximum " + mostBytes,
          null,
          "Index a hash or a prefix of the long value.");
    }
  }

  private void putComputed(int index, Buffer out) {
    KeyPart part = codec.part(index);
    if (part.isLong()) {
      long value = values[index].evaluateLong(frame);
      if (frame.wasNull()) {
        part.put(null, out);
      } else {
        part.putLong(value, out);
      }
    } else {
      part.put(values[index].evaluate(frame), out);
    }
  }

  /** Returns the length of the parts of the entry that was encoded last. */
  public int prefixLength() {
    return prefixLength;
  }

  /** Returns the length of the parts of the entry at an offset. */
  public int prefixLength(byte[] entry, int from) {
    return codec.length(entry, from);
  }

  /** Returns whether a NULL exempts the entry that was encoded last from uniqueness. */
  public boolean hasNull() {
    return hasNull;
  }

  public boolean hasNull(byte[] entry, int from) {
    return nullsDistinct && codec.hasNull(entry, from);
  }

  public Bytes rowKey(Bytes entry) {
    return rowKey(codec, entry);
  }

  /** Needs only the codec of the index's parts, which costs far less to make than an encoder. */
  public static Bytes rowKey(KeyCodec parts, Bytes entry) {
    return Bytes.wrap(
        Arrays.copyOfRange(entry.array(), parts.length(entry.array(), 0), entry.length()));
  }
}
