package io.anabranch.model.type;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.ImmutableIntArray;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An array's stored form, and its binary form in the wire protocol. {@link ArrayText} has its text.
 */
final class ArrayFormats {
  /** A short literal can stand for long elements, as of char(1000000) or 1e100000. */
  private static final int MAX_BYTES = 32 << 20;

  private static final int MOST_DECODED = 512;
  private static final int MORE = 0x80;

  private ArrayFormats() {}

  static void requireLength(long bytes) {
    if (bytes > MAX_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED, "an array takes more than " + MAX_BYTES + " bytes");
    }
  }

  /**
   * Writes varints: the first subscript, then for each element 0 for NULL, or its length plus one
   * before its stored form.
   */
  static byte[] encode(Type element, ArrayValue array) {
    var out = new ByteArrayOutputStream();
    writeVarint(array.first(), out);
    for (Object value : array.elements()) {
      if (value == null) {
        out.write(0);
      } else {
        byte[] stored = Values.encode(element, value).array();
        requireLength((long) out.size() + stored.length);
        writeVarint(stored.length + 1, out);
        out.writeBytes(stored);
      }
    }
    return out.toByteArray();
  }

  /** Short elements take thirty times their bytes as objects, so many are read only on demand. */
  static ArrayValue decode(Type element, byte[] bytes, int from, int length) {
    byte[] stored = Arrays.copyOfRange(bytes, from, from + length);
    ByteBuffer in = ByteBuffer.wrap(stored);
    int first = readVarint(in);
    ImmutableIntArray.Builder starts = ImmutableIntArray.builder();
    while (in.hasRemaining()) {
      starts.add(in.position());
      int size = readVarint(in) - 1;
      in.position(in.position() + Math.max(size, 0));
    }
    List<@Nullable Object> elements = new StoredElements(element, stored, starts.build().trimmed());
    return new ArrayValue(
        elements.size() > MOST_DECODED ? elements : new ArrayList<@Nullable Object>(elements),
        first);
  }

  private static final class StoredElements extends AbstractList<@Nullable Object>
      implements RandomAccess {
    private final Type type;
    private final byte[] stored;
    private final ImmutableIntArray starts;

    StoredElements(Type type, byte[] stored, ImmutableIntArray starts) {
      this.type = type;
      this.stored = stored;
      this.starts = starts;
    }

    @Override
    public @Nullable Object get(int index) {
      ByteBuffer in = ByteBuffer.wrap(stored).position(starts.get(index));
      int size = readVarint(in) - 1;
      return size < 0 ? null : Values.decode(type, stored, in.position(), size);
    }

    @Override
    public int size() {
      return starts.length();
    }
  }

  private static void writeVarint(int number, ByteArrayOutputStream out) {
    for (; (number & -MORE) != 0; number >>>= 7) {
      out.write(number | MORE);
    }
    out.write(number);
  }

  private static int readVarint(ByteBuffer in) {
    int number = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      number |= (next & (MORE - 1)) << shift;
      if (next >= 0) {
        return number;
      }
    }
  }

  static byte[] toBinary(Type element, ArrayValue array) {
    ByteArrayDataOutput out = ByteStreams.newDataOutput();
    out.writeInt(array.size() == 0 ? 0 : 1);
    out.writeInt(array.elements().stream().anyMatch(Objects::isNull) ? 1 : 0);
    out.writeInt(sentOid(element));
    if (array.size() > 0) {
      out.writeInt(array.size());
      out.writeInt(array.first());
    }
    for (Object value : array.elements()) {
      if (value == null) {
        out.writeInt(-1);
      } else {
        byte[] bytes = BinaryFormat.format(element, value);
        out.writeInt(bytes.length);
        out.write(bytes);
      }
    }
    return out.toByteArray();
  }

  static ArrayValue fromBinary(Type element, ByteBuffer in) {
    int dimensions = readInt(in);
    readInt(in); // Whether any element is NULL.
    int oid = readInt(in);
    if (dimensions < 0) {
      throw malformed();
    }
    // An enum has another number in each database.
    boolean ofAnEnum = element.isEnum() && oid >= EnumType.FIRST_OID;
    if (oid != element.oid() && oid != sentOid(element) && !ofAnEnum) {
      throw new SqlException(
          SqlState.DATATYPE_MISMATCH, "binary data has the wrong array element type");
    }
    if (dimensions > 1) {
      throw ArrayValue.severalDimensions();
    }
    int count = dimensions == 0 ? 0 : readInt(in);
    int first = dimensions == 0 ? 1 : readInt(in);
    ArrayValue.requireRoom(Integer.toUnsignedLong(count));
    List<@Nullable Object> parts = new ArrayList<>();
    while (parts.size() < count) {
      parts.add(readPart(in));
    }
    if (in.hasRemaining()) {
      throw malformed();
    }
    return new ArrayValue(parts, first).map(part -> BinaryFormat.parse(element, (byte[]) part));
  }

  private static byte @Nullable [] readPart(ByteBuffer in) {
    int length = readInt(in);
    if (length == -1) {
      return null;
    }
    if (length < 0 || length > in.remaining()) {
      throw malformed();
    }
    byte[] part = new byte[length];
    in.get(part);
    return part;
  }

  private static int readInt(ByteBuffer in) {
    if (in.remaining() < Integer.BYTES) {
      throw malformed();
    }
    return in.getInt();
  }

  private static int sentOid(Type element) {
    return (element.isEnum() ? Type.TEXT : element).oid();
  }

  private static SqlException malformed() {
    return new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION, "incorrect binary data format for an array");
  }
}
