package io.anabranch.model.type;

import com.fasterxml.jackson.core.io.NumberInput;
import com.google.common.base.CharMatcher;
import com.google.common.primitives.Ints;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** PostgreSQL's rules for numeric: its range, and the scale that it gives a quotient. */
public final class Numerics {
  /** PostgreSQL works in base 10,000, and some of its choices of scale show it. */
  static final int GROUP_DIGITS = 4;

  private static final int MAX_WHOLE_DIGITS = 131_072;
  private static final int MAX_SCALE = 16_383;
  private static final int MIN_SIGNIFICANT_DIGITS = 16;
  private static final int MAX_COMPUTED_SCALE = 1000;

  private static final int MANY_DIGITS = 1000;

  private Numerics() {}

  /** Returns the number with a scale of zero or more, or refuses one out of range. */
  public static BigDecimal checked(BigDecimal number) {
    requireRange(
        number.signum() == 0 ? 0 : (long) number.precision() - number.scale(), number.scale());
    return number.scale() < 0 ? number.setScale(0) : number;
  }

  static void requireRange(long wholeDigits, int scale) {
    if (scale > MAX_SCALE || wholeDigits > MAX_WHOLE_DIGITS) {
      throw overflow();
    }
  }

  /** Does as BigDecimal's constructor, whose time grows with the square of the digits. */
  static BigDecimal parse(String number) {
    return number.length() < MANY_DIGITS
        ? new BigDecimal(number)
        : NumberInput.parseBigDecimal(number, true);
  }

  public static SqlException overflow() {
    return new SqlException(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, "value overflows numeric format");
  }

  public static SqlException divisionByZero() {
    return new SqlException(SqlState.DIVISION_BY_ZERO, "division by zero");
  }

  public static BigDecimal round(BigDecimal number, long scale, RoundingMode mode) {
    return checked(number.setScale(Math.clamp(scale, -MAX_WHOLE_DIGITS, MAX_SCALE), mode));
  }

  /** Rounds half away from zero. A tiny number is spared the division by a long power of ten. */
  static BigDecimal roundHalfUp(BigDecimal number, int scale) {
    return (long) number.precision() - number.scale() + scale < 0
        ? BigDecimal.valueOf(0, scale)
        : number.setScale(scale, RoundingMode.HALF_UP);
  }

  public static BigDecimal multiply(BigDecimal left, BigDecimal right) {
    return round(left.multiply(right), left.scale() + right.scale(), RoundingMode.HALF_UP);
  }

  public static BigDecimal divide(BigDecimal dividend, BigDecimal divisor) {
    if (divisor.signum() == 0) {
      throw divisionByZero();
    }
    int weight =
        weight(dividend) - weight(divisor) - (firstGroup(dividend) <= firstGroup(divisor) ? 1 : 0);
    return checked(
        dividend.divide(
            divisor, scaleFor(weight * GROUP_DIGITS, dividend, divisor), RoundingMode.HALF_UP));
  }

  /** Returns the scale of an inexact result that has about so many whole digits. */
  public static int scaleFor(int wholeDigits, BigDecimal... inputs) {
    int scale = MIN_SIGNIFICANT_DIGITS - wholeDigits;
    for (BigDecimal input : inputs) {
      scale = Math.max(scale, input.scale());
    }
    return Math.clamp(scale, 0, MAX_COMPUTED_SCALE);
  }

  /** Returns the power of 10,000 of the first group of digits. */
  public static int weight(BigDecimal number) {
    return number.signum() == 0
        ? 0
        : Math.floorDiv(number.precision() - number.scale() - 1, GROUP_DIGITS);
  }

  private static int firstGroup(BigDecimal number) {
    return number.abs().scaleByPowerOfTen(-weight(number) * GROUP_DIGITS).intValue();
  }

  /** Returns prefix-free bytes that sort as the numbers do: sign, exponent, then the digits. */
  public static byte[] sortKey(BigDecimal number) {
    return sortKey(
        number.signum(),
        CharMatcher.is('0').trimTrailingFrom(number.unscaledValue().abs().toString()),
        number.precision() - number.scale());
  }

  static byte[] sortKey(int signum, String digits, int exponent) {
    ByteArrayOutputStream key = new ByteArrayOutputStream();
    key.write(signum + 2);
    if (signum == 0) {
      return key.toByteArray();
    }
    key.writeBytes(Ints.toByteArray(exponent ^ Integer.MIN_VALUE));
    key.writeBytes(digits.getBytes(StandardCharsets.US_ASCII));
    key.write(0);
    byte[] bytes = key.toByteArray();
    for (int i = 1; signum < 0 && i < bytes.length; i++) {
      bytes[i] = (byte) ~bytes[i];
    }
    return bytes;
  }

  /** Reads a number that {@link #sortKey} wrote, with the least scale that holds it. */
  public static BigDecimal fromSortKey(ByteBuffer key) {
    int sign = key.get() - 2;
    if (sign == 0) {
      return BigDecimal.ZERO;
    }
    int mask = sign < 0 ? -1 : 0;
    int exponent = key.getInt() ^ mask ^ Integer.MIN_VALUE;
    StringBuilder digits = new StringBuilder(sign < 0 ? "-0." : "0.");
    for (int digit = key.get() ^ mask; digit != 0; digit = key.get() ^ mask) {
      digits.append((char) digit);
    }
    return checked(parse(digits.toString()).scaleByPowerOfTen(exponent));
  }
}
