package io.anabranch.model.type;

import com.google.common.base.CharMatcher;
import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type.Kind;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import java.util.regex.Pattern;

/** The text form of values, as PostgreSQL's input and output functions define it. */
public final class TextFormat {
  private static final Pattern DECIMAL =
      Pattern.compile("[+-]?(?:\\d++(?:\\.\\d*+)?|\\.\\d++)(?:[eE][+-]?\\d++)?");
  private static final Pattern NOT_FINITE =
      Pattern.compile("[+-]?(?:nan|inf|infinity)", Pattern.CASE_INSENSITIVE);
  private static final Pattern NOT_ZERO = Pattern.compile("[^eE1-9]*+[1-9]");
  private static final Pattern UUID_DIGITS =
      Pattern.compile("(?:\\p{XDigit}{4}-?){7}\\p{XDigit}{4}");
  private static final Pattern OCTAL_BYTE = Pattern.compile("[0-3][0-7][0-7]");

  /** Longer digit strings are out of numeric's range, and would take long to find so. */
  private static final int MAX_NUMERIC_LENGTH = 150_000;

  private TextFormat() {}

  /** Reads a value and fits it to the type. The zone is for a timestamptz that names none. */
  public static Object parse(Type type, String text, Zone zone) {
    Object value =
        switch (type.kind()) {
          case BOOLEAN -> parseBoolean(text);
          case SMALLINT, INTEGER, BIGINT -> parseInteger(type, text);
          case NUMERIC -> parseNumeric(text);
          case REAL -> (float) parseFloating(type, text);
          case DOUBLE -> parseFloating(type, text);
          case TEXT, VARCHAR, CHAR, UNKNOWN -> text;
          case BYTEA ->
              text.startsWith("\\x") ? parseHex(text.substring(2)) : parseEscapedBytes(text);
          case UUID -> parseUuid(text);
          case DATE, TIME, TIMESTAMP, TIMESTAMPTZ -> DateTimeText.parse(type.kind(), text, zone);
          case JSON -> JsonText.validated(text);
          case JSONB -> Json.parse(text);
          case INET -> Inet.parse(text);
          case ENUM -> type.asEnum().parse(text);
          case ARRAY -> ArrayText.parse(type, text, zone);
          case INTERVAL -> IntervalText.parse(text, !(zone instanceof OriginalTimes));
        };
    return type.length() < 0 ? value : Values.fit(type, value, false);
  }

  public static String format(Type type, Object value, Zone zone) {
    return switch (type.kind()) {
      case BOOLEAN -> (Boolean) value ? "t" : "f";
      case SMALLINT, INTEGER, BIGINT, TEXT, VARCHAR, CHAR, UNKNOWN, UUID, JSON, JSONB, INET, ENUM ->
          value.toString();
      case NUMERIC -> ((BigDecimal) value).toPlainString();
      case REAL, DOUBLE ->
          FloatText.format((Number) value, decimalDigits(type), !(zone instanceof OriginalTimes));
      case BYTEA -> "\\x" + HexFormat.of().formatHex(((Bytes) value).array());
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ ->
          DateTimeText.format(type.kind(), (Long) value, zone);
      case INTERVAL ->
          zone instanceof IsoIntervals
              ? IntervalText.formatIso((Interval) value)
              : IntervalText.format((Interval) value);
      case ARRAY -> ArrayText.format(type, (ArrayValue) value, zone);
    };
  }

  public static Object parse(Type type, String text, java.time.ZoneOffset offset) {
    return parse(type, text, Zone.of(offset));
  }

  public static String format(Type type, Object value, java.time.ZoneOffset offset) {
    return format(type, value, Zone.of(offset));
  }

  /** Returns how many decimal digits a floating-point type always keeps. */
  static int decimalDigits(Type type) {
    return type.kind() == Kind.REAL ? 6 : 15;
  }

  private static boolean parseBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "t", "tr", "tru", "true", "y", "ye", "yes", "on", "1" -> true;
      case "f", "fa", "fal", "fals", "false", "n", "no", "of", "off", "0" -> false;
      default -> throw invalid(Type.BOOLEAN, text);
    };
  }

  private static long parseInteger(Type type, String text) {
    String number = text.strip();
    int first = number.startsWith("-") || number.startsWith("+") ? 1 : 0;
    boolean digits = first < number.length();
    for (int i = first; i < number.length(); i++) {
      digits &= number.charAt(i) >= '0' && number.charAt(i) <= '9';
    }
    if (!digits) {
      throw invalid(type, text);
    }
    try {
      return Values.fitInteger(type, Long.parseLong(number));
    } catch (NumberFormatException | SqlException e) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "value \"" + text + "\" is out of range for type " + type.sqlName());
    }
  }

  private static BigDecimal parseNumeric(String text) {
    String number = text.strip();
    if (!DECIMAL.matcher(number).matches()) {
      throw NOT_FINITE.matcher(number).matches() ? numericNotFinite() : invalid(Type.NUMERIC, text);
    }
    if (number.length() > MAX_NUMERIC_LENGTH) {
      throw Numerics.overflow();
    }
    try {
      return Numerics.checked(Numerics.parse(number));
    } catch (NumberFormatException e) {
      throw Numerics.overflow();
    }
  }

  static SqlException numericNotFinite() {
    return SqlException.unsupported("NaN or infinity as a numeric");
  }

  private static double parseFloating(Type type, String text) {
    String number = text.strip();
    if (NOT_FINITE.matcher(number).matches()) {
      return number.toLowerCase(Locale.ROOT).endsWith("nan")
          ? Double.NaN
          : number.startsWith("-") ? Double.NEGATIVE_INFINITY : Double.POSITIVE_INFINITY;
    }
    if (!DECIMAL.matcher(number).matches()) {
      throw invalid(type, text);
    }
    double value = type.kind() == Kind.REAL ? Float.parseFloat(number) : Double.parseDouble(number);
    if (Double.isInfinite(value) || (value == 0 && NOT_ZERO.matcher(number).lookingAt())) {
      throw new SqlException(
          SqlState.NUMERIC_VALUE_OUT_OF_RANGE,
          "\"" + text + "\" is out of range for type " + type.sqlName());
    }
    return value;
  }

  private static Object parseUuid(String text) {
    String digits =
        text.startsWith("{") && text.endsWith("}") ? text.substring(1, text.length() - 1) : text;
    if (!UUID_DIGITS.matcher(digits).matches()) {
      throw invalid(Type.UUID, text);
    }
    return BinaryFormat.parse(Type.UUID, HexFormat.of().parseHex(digits.replace("-", "")));
  }

  public static Bytes parseHex(String digits) {
    try {
      return Bytes.wrap(HexFormat.of().parseHex(CharMatcher.anyOf(" \t\r\n").removeFrom(digits)));
    } catch (IllegalArgumentException e) {
      throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "invalid hexadecimal data");
    }
  }

  /** Reads bytea's older form, in which a backslash starts a backslash or three octal digits. */
  public static Bytes parseEscapedBytes(String text) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    int from = 0;
    for (int slash = text.indexOf('\\'); slash >= 0; slash = text.indexOf('\\', from)) {
      bytes.writeBytes(text.substring(from, slash).getBytes(StandardCharsets.UTF_8));
      if (text.startsWith("\\", slash + 1)) {
        bytes.write('\\');
        from = slash + 2;
      } else if (OCTAL_BYTE.matcher(text).region(slash + 1, text.length()).lookingAt()) {
        from = slash + 4;
        bytes.write(Integer.parseInt(text, slash + 1, from, 8));
      } else {
        throw invalid("bytea");
      }
    }
    bytes.writeBytes(text.substring(from).getBytes(StandardCharsets.UTF_8));
    return Bytes.wrap(bytes.toByteArray());
  }

  private static SqlException invalid(Type type, String text) {
    return invalid(type.kind().sqlName() + ": \"" + text + "\"");
  }

  static SqlException invalid(String what) {
    return new SqlException(
        SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type " + what);
  }
}
