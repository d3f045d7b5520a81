package io.anabranch.model.type;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.LargeWork;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The stored form, the order and the limits of values.
 *
 * <p>A boolean is a {@link Boolean}. Every integer is a {@link Long}, as is a date (days since
 * 2000-01-01), a timestamp (microseconds since then) and a time (microseconds since midnight). A
 * json is its text. A numeric is a {@link BigDecimal} whose scale is not negative. The others are
 * {@link Float}, {@link Double}, {@link String}, {@link Bytes}, {@link UUID}, {@link Json}, {@link
 * Interval}, {@link Inet}, {@link ArrayValue} and {@link EnumType.Label}. NULL is null.
 */
public final class Values {
  private Values() {}

  /** Returns the stored form. An integer's does not depend on its type's width. */
  public static Bytes encode(Type type, Object value) {
    return Bytes.wrap(
        switch (type.kind()) {
          case BOOLEAN -> new byte[] {(byte) ((Boolean) value ? 1 : 0)};
          case SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> {
            long number = (Long) value;
            byte[] bytes = new byte[longWidth(number)];
            writeLong(number, bytes, 0, bytes.length);
            yield bytes;
          }
          case NUMERIC -> {
            BigDecimal number = (BigDecimal) value;
            byte[] digits = number.unscaledValue().toByteArray();
            yield ByteBuffer.allocate(Short.BYTES + digits.length)
                .putShort((short) number.scale())
                .put(digits)
                .array();
          }
          case TEXT, VARCHAR, CHAR, UNKNOWN, JSON, JSONB -> value.toString().getBytes(UTF_8);
          case INET -> ((Inet) value).stored();
          case REAL, DOUBLE, BYTEA, UUID, INTERVAL -> BinaryFormat.format(type, value);
          case ENUM -> ((EnumType.Label) value).position().array();
          case ARRAY -> ArrayFormats.encode(type.scalar(), (ArrayValue) value);
        });
  }

  /** Returns at most 33 bytes that are equal only for values that are stored alike. */
  public static Bytes fingerprint(Type type, Object value) {
    Bytes stored = encode(type, value);
    HashFunction hash = Hashing.sha256();
    // A hash is one byte longer than any value that stands for itself.
    return stored.length() <= hash.bits() / Byte.SIZE
        ? stored
        : Bytes.wrap(
            Arrays.copyOf(hash.hashBytes(stored.array()).asBytes(), hash.bits() / Byte.SIZE + 1));
  }

  /** Returns about how many bytes a value takes. */
  public static long weight(@Nullable Object value) {
    return switch (value) {
      case String text -> text.length();
      case Bytes bytes -> bytes.length();
      case BigDecimal number -> Long.BYTES + number.unscaledValue().bitLength() / Byte.SIZE;
      case Json json -> json.toString().length();
      case ArrayValue array ->
          array.elements().stream().mapToLong(element -> 1 + weight(element)).sum();
      case null, default -> Long.BYTES;
    };
  }

  public static Object decode(Type type, Bytes stored) {
    return decode(type, stored.array(), 0, stored.length());
  }

  public static Object decode(Type type, byte[] bytes, int from, int length) {
    LargeWork.expect(length);
    return switch (type.kind()) {
      case BOOLEAN -> bytes[from] != 0;
      case SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          readLong(bytes, from, length);
      case NUMERIC -> {
        int scale = (int) readLong(bytes, from, Short.BYTES);
        int width = length - Short.BYTES;
        yield width <= Long.BYTES
            ? BigDecimal.valueOf(readLong(bytes, from + Short.BYTES, width), scale)
            : new BigDecimal(new BigInteger(bytes, from + Short.BYTES, width), scale);
      }
      case TEXT, VARCHAR, CHAR, UNKNOWN, JSON -> new String(bytes, from, length, UTF_8);
      case INET -> Inet.ofStored(bytes, from, length);
      case JSONB -> Json.parse(new String(bytes, from, length, UTF_8));
      case ENUM -> type.asEnum().decode(bytes, from, length);
      case ARRAY -> ArrayFormats.decode(type.scalar(), bytes, from, length);
      case REAL, DOUBLE, BYTEA, UUID, INTERVAL ->
          BinaryFormat.parse(type, Arrays.copyOfRange(bytes, from, from + length));
    };
  }

  /** Returns the fewest bytes that hold a number in two's complement. Zero takes none. */
  public static int longWidth(long value) {
    return value == 0
        ? 0
        : (Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / Byte.SIZE + 1;
  }

  /** Writes a number's low bytes, the most significant first. */
  public static void writeLong(long value, byte[] bytes, int from, int width) {
    for (int i = width - 1; i >= 0; i--, value >>= Byte.SIZE) {
      bytes[from + i] = (byte) value;
    }
  }

  public static long readLong(byte[] bytes, int from, int width) {
    long value = width == 0 ? 0 : bytes[from];
    for (int i = 1; i < width; i++) {
      value = (value << Byte.SIZE) | (bytes[from + i] & 0xFF);
    }
    return value;
  }

  /** Compares two values as SQL's operators and encoded keys do. */
  public static int compare(Type type, Object left, Object right) {
    return switch (type.kind()) {
      case BOOLEAN -> Boolean.compare((Boolean) left, (Boolean) right);
      case SMALLINT, INTEGER, BIGINT, DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          Long.compare((Long) left, (Long) right);
      case NUMERIC -> ((BigDecimal) left).compareTo((BigDecimal) right);
      // Adding zero turns -0 into 0, which SQL holds equal.
      case REAL, DOUBLE ->
          Double.compare(((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0);
      case TEXT, VARCHAR, UNKNOWN, JSON -> Texts.compare((String) left, (String) right);
      case CHAR -> Texts.compare(Texts.unpad((String) left), Texts.unpad((String) right));
      case BYTEA -> ((Bytes) left).compareTo((Bytes) right);
      case UUID, INET -> encode(type, left).compareTo(encode(type, right));
      case ENUM ->
          ((EnumType.Label) left).position().compareTo(((EnumType.Label) right).position());
      case JSONB -> ((Json) left).sortKey().compareTo(((Json) right).sortKey());
      case INTERVAL -> ((Interval) left).span().compareTo(((Interval) right).span());
      case ARRAY -> compareArrays(type.scalar(), (ArrayValue) left, (ArrayValue) right);
    };
  }

  /**
   * Compares values that may be NULL, as the elements of arrays: NULL equals itself, and comes
   * last.
   */
  public static int compareElements(Type type, @Nullable Object left, @Nullable Object right) {
    return left == null || right == null
        ? Boolean.compare(left == null, right == null)
        : compare(type, left, right);
  }

  private static int compareArrays(Type element, ArrayValue left, ArrayValue right) {
    for (int i = 0; i < Math.min(left.size(), right.size()); i++) {
      int order = compareElements(element, left.elements().get(i), right.elements().get(i));
      if (order != 0) {
        return order;
      }
    }
    return left.size() != right.size()
        ? Integer.compare(left.size(), right.size())
        : Integer.compare(left.first(), right.first());
  }

  /**
   * Rounds, pads or refuses a value so that it obeys the type's width, length and scale.
   *
   * @param explicit whether text that is too long is cut short, as in a cast, and not refused
   */
  public static Object fit(Type type, Object value, boolean explicit) {
    if (type.isInteger()) {
      return fitInteger(type, (Long) value);
    }
    if (type.length() < 0) {
      return value;
    }
    return switch (type.kind()) {
      case NUMERIC -> fitNumeric(type, (BigDecimal) value);
      case ARRAY -> ((ArrayValue) value).map(element -> fit(type.scalar(), element, explicit));
      case VARCHAR, CHAR -> fitText(type, (String) value, explicit);
      case TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimes.round((Long) value, type.length());
      default -> value;
    };
  }

  public static long fitInteger(Type type, long value) {
    if (longWidth(value) > type.width()) {
      throw outOfRange(type);
    }
    return value;
  }

  public static SqlException outOfRange(Type type) {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, type.sqlName() + " out of range");
  }

  private static BigDecimal fitNumeric(Type type, BigDecimal value) {
    BigDecimal rounded = Numerics.roundHalfUp(value, type.scale());
    if (rounded.precision() > type.length()) {
      int digits = type.length() - type.scale();
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "numeric field overflow",
          "A field with precision %d, scale %d must round to an absolute value less than %s."
              .formatted(type.length(), type.scale(), digits == 0 ? "1" : "10^" + digits),
          null);
    }
    return rounded;
  }

  private static String fitText(Type type, String value, boolean explicit) {
    int length = Texts.length(value);
    if (length <= type.length()) {
      return type.kind() == Type.Kind.CHAR && length < type.length()
          ? value + " ".repeat(type.length() - length)
          : value;
    }
    int end = value.offsetByCodePoints(0, type.length());
    if (!explicit && Texts.unpad(value).length() > end) {
      throw new SqlException(
          SqlState.STRING_DATA_RIGHT_TRUNCATION, "value too long for type " + type.sqlName());
    }
    return value.substring(0, end);
  }
}
