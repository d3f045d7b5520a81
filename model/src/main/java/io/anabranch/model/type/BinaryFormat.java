package io.anabranch.model.type;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.common.primitives.Shorts;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** The binary form of values in PostgreSQL's wire protocol. */
public final class BinaryFormat {
  private static final byte JSONB_VERSION = 1;
  private static final short POSITIVE = 0;
  private static final short NEGATIVE = 0x4000;
  private static final int GROUP_BASE = 10_000;

  private BinaryFormat() {}

  /** Reads a value and fits it to the type. */
  public static Object parse(Type type, byte[] bytes) {
    if (type.size() > 0 && !type.isEnum() && bytes.length != type.size()) {
      throw invalid(type);
    }
    ByteBuffer in = ByteBuffer.wrap(bytes);
    Object value =
        switch (type.kind()) {
          case BOOLEAN -> in.get() != 0;
          case SMALLINT, INTEGER, BIGINT ->
              type.equals(Type.OID)
                  ? Integer.toUnsignedLong(in.getInt())
                  : Values.readLong(bytes, 0, bytes.length);
          case ARRAY -> ArrayFormats.fromBinary(type.scalar(), in);
          case NUMERIC -> parseNumeric(in);
          case REAL -> in.getFloat();
          case DOUBLE -> in.getDouble();
          case TEXT, VARCHAR, CHAR, UNKNOWN ->
              type.equals(Type.LETTER) && bytes.length == 1 && bytes[0] == 0
                  ? ""
                  : Texts.fromUtf8(bytes, 0, bytes.length);
          case JSON -> JsonText.validated(Texts.fromUtf8(bytes, 0, bytes.length));
          case INET -> Inet.ofBinary(bytes);
          case TIME -> {
            long time = in.getLong();
            if (time < 0 || time > DateTimes.MICROS_PER_DAY) {
              throw DateTimes.fieldOutOfRange();
            }
            yield time;
          }
          case BYTEA -> Bytes.wrap(bytes);
          case ENUM -> type.asEnum().parse(Texts.fromUtf8(bytes, 0, bytes.length));
          case UUID -> new UUID(in.getLong(), in.getLong());
          case DATE -> parseDate(in.getInt());
          case TIMESTAMP, TIMESTAMPTZ -> {
            long timestamp = in.getLong();
            yield DateTimes.isFinite(timestamp) ? DateTimes.plus(timestamp, 0) : timestamp;
          }
          case JSONB -> {
            if (bytes.length == 0 || bytes[0] != JSONB_VERSION) {
              throw invalid(type);
            }
            yield Json.parse(Texts.fromUtf8(bytes, 1, bytes.length - 1));
          }
          case INTERVAL ->
              new Interval(
                  in.getInt(Long.BYTES + Integer.BYTES), in.getInt(Long.BYTES), in.getLong(0));
        };
    return Values.fit(type, value, false);
  }

  /** Prints a value. An integer that is too wide for the type is refused, never cut. */
  public static byte[] format(Type type, Object value) {
    if (type.equals(Type.LETTER) && value.equals("")) {
      return new byte[1];
    }
    return switch (type.kind()) {
      case BOOLEAN, TEXT, VARCHAR, CHAR, UNKNOWN, JSON -> Values.encode(type, value).array();
      case INET -> ((Inet) value).binary();
      case SMALLINT -> Shorts.toByteArray((short) Values.fitInteger(type, (Long) value));
      case INTEGER -> Ints.toByteArray((int) Values.fitInteger(type, (Long) value));
      case BIGINT, TIME, TIMESTAMP, TIMESTAMPTZ ->
          type.equals(Type.OID)
              ? Ints.toByteArray(((Long) value).intValue())
              : Longs.toByteArray((Long) value);
      case ARRAY -> ArrayFormats.toBinary(type.scalar(), (ArrayValue) value);
      case NUMERIC -> formatNumeric((BigDecimal) value);
      case REAL -> Ints.toByteArray(Float.floatToIntBits((Float) value));
      case DOUBLE -> Longs.toByteArray(Double.doubleToLongBits((Double) value));
      case BYTEA -> ((Bytes) value).array();
      case ENUM -> value.toString().getBytes(StandardCharsets.UTF_8);
      case UUID ->
          ByteBuffer.allocate(type.size())
              .putLong(((UUID) value).getMostSignificantBits())
              .putLong(((UUID) value).getLeastSignificantBits())
              .array();
      case DATE -> Ints.toByteArray(Ints.saturatedCast((Long) value));
      case JSONB -> ((char) JSONB_VERSION + value.toString()).getBytes(StandardCharsets.UTF_8);
      case INTERVAL -> {
        Interval interval = (Interval) value;
        yield ByteBuffer.allocate(type.size())
            .putLong(interval.micros())
            .putInt(interval.days())
            .putInt(interval.months())
            .array();
      }
    };
  }

  private static long parseDate(int date) {
    return switch (date) {
      case Integer.MAX_VALUE -> DateTimes.INFINITY;
      case Integer.MIN_VALUE -> DateTimes.NEGATIVE_INFINITY;
      default -> DateTimes.checkedDate(date);
    };
  }

  private static BigDecimal parseNumeric(ByteBuffer in) {
    try {
      int groups = in.getChar();
      int weight = in.getShort();
      short sign = in.getShort();
      int scale = in.getChar();
      if (sign != POSITIVE && sign != NEGATIVE) {
        throw TextFormat.numericNotFinite();
      }
      StringBuilder digits = new StringBuilder(sign == NEGATIVE ? "-0" : "0");
      for (int i = 0; i < groups; i++) {
        int group = in.getChar();
        if (group >= GROUP_BASE) {
          throw invalid(Type.NUMERIC);
        }
        digits.append(Integer.toString(GROUP_BASE + group), 1, 1 + Numerics.GROUP_DIGITS);
      }
      if (in.hasRemaining()) {
        throw invalid(Type.NUMERIC);
      }
      return Numerics.round(
          new BigDecimal(
              new BigInteger(digits.toString()), (groups - weight - 1) * Numerics.GROUP_DIGITS),
          scale,
          RoundingMode.DOWN);
    } catch (BufferUnderflowException e) {
      throw invalid(Type.NUMERIC);
    }
  }

  private static byte[] formatNumeric(BigDecimal number) {
    int weight = Numerics.weight(number);
    // Moving the point to just before the first group lines the digits up in fours.
    String fraction =
        number
            .abs()
            .scaleByPowerOfTen(-(weight + 1) * Numerics.GROUP_DIGITS)
            .stripTrailingZeros()
            .toPlainString();
    String digits = number.signum() == 0 ? "" : fraction.substring("0.".length()) + "000";
    int groups = digits.length() / Numerics.GROUP_DIGITS;
    ByteBuffer out = ByteBuffer.allocate((4 + groups) * Short.BYTES);
    out.putShort((short) groups)
        .putShort((short) weight)
        .putShort(number.signum() < 0 ? NEGATIVE : POSITIVE)
        .putShort((short) number.scale());
    for (int i = 0; i < groups; i++) {
      out.putShort(
          (short)
              Integer.parseInt(
                  digits, i * Numerics.GROUP_DIGITS, (i + 1) * Numerics.GROUP_DIGITS, 10));
    }
    return out.array();
  }

  static SqlException invalid(Type type) {
    return new SqlException(
        SqlState.INVALID_BINARY_REPRESENTATION,
        "incorrect binary data format for type " + type.kind().sqlName());
  }
}
