package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type.Kind;
import java.time.LocalDate;

/** Reads and prints dates and timestamps as PostgreSQL does with DateStyle "ISO, MDY". */
final class DateTimeText {
  /** The shape that programs write, with a 0 for each digit. It is read without a pattern. */
  private static final String PLAIN = "0000-00-00 00:00:00.000000";

  private static final int PLAIN_SECONDS_END = PLAIN.indexOf('.');

  private DateTimeText() {}

  static long parse(Kind kind, String text, Zone zone) {
    try {
      if (kind == Kind.TIME) {
        return new DateTimeReader(kind, text).readTime();
      }
      if (kind == Kind.TIMESTAMP && isPlain(text)) {
        return readPlain(text);
      }
      return zone instanceof OriginalTimes
          ? OriginalTimes.read(kind, text, zone)
          : new DateTimeReader(kind, text).read(zone);
    } catch (SqlException e) {
      throw e.state() == SqlState.DATETIME_FIELD_OVERFLOW
          ? new SqlException(e.state(), e.getMessage() + ": \"" + text + "\"")
          : e;
    }
  }

  private static boolean isPlain(String text) {
    boolean plain = text.length() >= PLAIN_SECONDS_END && text.length() <= PLAIN.length();
    for (int i = 0; plain && i < text.length(); i++) {
      char c = text.charAt(i);
      plain = PLAIN.charAt(i) == (c >= '0' && c <= '9' ? '0' : c);
    }
    return plain;
  }

  private static long readPlain(String text) {
    long fraction = 0;
    for (int i = PLAIN_SECONDS_END + 1; i < PLAIN.length(); i++) {
      fraction = fraction * 10 + (i < text.length() ? text.charAt(i) - '0' : 0);
    }
    long date =
        DateTimes.date(
            Integer.parseInt(text, 0, 4, 10),
            false,
            Integer.parseInt(text, 5, 7, 10),
            Integer.parseInt(text, 8, 10, 10));
    return DateTimes.timestamp(
        date,
        DateTimes.timeOfDay(
            Integer.parseInt(text, 11, 13, 10),
            Integer.parseInt(text, 14, 16, 10),
            Integer.parseInt(text, 17, 19, 10) * DateTimes.MICROS_PER_SECOND + fraction));
  }

  static SqlException moving(String literal) {
    return new SqlException(
        SqlState.FEATURE_NOT_SUPPORTED,
        "the literal '" + literal + "' is not supported",
        null,
        "Use now() or current_date.");
  }

  static SqlException badOffset(String text) {
    return new SqlException(
        SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
        "time zone displacement out of range: \"" + text + "\"");
  }

  static SqlException invalid(Kind kind, String text) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid input syntax for type "
            + (kind == Kind.TIMESTAMPTZ ? kind.sqlName() : kind.catalogName())
            + ": \""
            + text
            + "\"");
  }

  static String format(Kind kind, long value, Zone zone) {
    if (kind == Kind.TIME) {
      return appendClock(new StringBuilder(), value).toString();
    }
    if (!DateTimes.isFinite(value)) {
      return value > 0 ? "infinity" : "-infinity";
    }
    int offset = kind == Kind.TIMESTAMPTZ ? DateTimes.offsetSeconds(value, zone) : 0;
    long local = value + offset * DateTimes.MICROS_PER_SECOND;
    LocalDate date = DateTimes.localDate(kind == Kind.DATE ? value : DateTimes.dateOf(local));
    StringBuilder out = new StringBuilder(32);
    pad(out, date.getYear() > 0 ? date.getYear() : 1 - date.getYear(), 4).append('-');
    pad(pad(out, date.getMonthValue(), 2).append('-'), date.getDayOfMonth(), 2);
    if (kind != Kind.DATE) {
      appendClock(out.append(' '), Math.floorMod(local, DateTimes.MICROS_PER_DAY));
    }
    if (kind == Kind.TIMESTAMPTZ) {
      out.append(formatOffset(offset));
    }
    return out.append(date.getYear() > 0 ? "" : " BC").toString();
  }

  /** Returns a signed offset, with its minutes and seconds only where they are needed. */
  static String formatOffset(int seconds) {
    int size = Math.abs(seconds);
    StringBuilder out = pad(new StringBuilder(seconds < 0 ? "-" : "+"), size / 3600, 2);
    if (size % 3600 != 0) {
      pad(out.append(':'), size / 60 % 60, 2);
    }
    if (size % 60 != 0) {
      pad(out.append(':'), size % 60, 2);
    }
    return out.toString();
  }

  /** Appends hours, minutes, seconds and their fraction, without a sign. */
  static StringBuilder appendClock(StringBuilder out, long micros) {
    pad(out, Math.abs(micros / DateTimes.MICROS_PER_HOUR), 2).append(':');
    pad(out, Math.abs(micros / DateTimes.MICROS_PER_MINUTE % 60), 2).append(':');
    pad(out, Math.abs(micros / DateTimes.MICROS_PER_SECOND % 60), 2);
    if (micros % DateTimes.MICROS_PER_SECOND != 0) {
      pad(out.append('.'), Math.abs(micros % DateTimes.MICROS_PER_SECOND), 6);
      while (out.charAt(out.length() - 1) == '0') {
        out.setLength(out.length() - 1);
      }
    }
    return out;
  }

  private static StringBuilder pad(StringBuilder out, long number, int width) {
    long limit = 10;
    for (int digits = 1; digits < width; digits++, limit *= 10) {
      if (number < limit) {
        out.append('0');
      }
    }
    return out.append(number);
  }
}
