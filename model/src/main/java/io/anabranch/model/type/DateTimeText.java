package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.Type.Kind;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads and prints dates and timestamps as PostgreSQL does with DateStyle "ISO, MDY". */
final class DateTimeText {
  private static final String MONTHS = "janfebmaraprmayjunjulaugsepoctnovdec";
  private static final String MONTH_NAME =
      "jan(?:uary)?|feb(?:ruary)?|mar(?:ch)?|apr(?:il)?|may|june?|july?|aug(?:ust)?|sep(?:t|tember)?|oct(?:ober)?|nov(?:ember)?|dec(?:ember)?";
  private static final String REST =
      "(?:(?:t|\\s+)(?<hour>\\d\\d?):(?<minute>\\d\\d?)(?::(?<second>\\d\\d?)(?<fraction>\\.\\d+)?)?(?:\\s*(?<half>am|pm))?)?"
          + "(?:\\s+(?<era>bc|ad))?\\s*(?:(?<sign>[+-])(?<zoneHour>\\d\\d?)(?::?(?<zoneMinute>\\d\\d)(?::(?<zoneSecond>\\d\\d))?)?|(?<zone>[a-z][a-z0-9/_+-]*))?(?:\\s+(?<lastEra>bc|ad))?";
  private static final List<Pattern> FORMS =
      Stream.of(
              "(?<year>\\d{3,7})[-/.](?<month>\\d\\d?)[-/.](?<day>\\d\\d?)",
              "(?<year>\\d{4})(?<month>\\d\\d)(?<day>\\d\\d)",
              "(?<month>\\d\\d?)[-/.](?<day>\\d\\d?)[-/.](?<year>\\d{4})",
              "(?<month>" + MONTH_NAME + ")[- ](?<day>\\d\\d?),?[- ](?<year>\\d{4})",
              "(?<day>\\d\\d?)[- ](?<month>" + MONTH_NAME + ")[- ](?<year>\\d{4})",
              "(?<year>\\d{4})[- ](?<month>" + MONTH_NAME + ")[- ](?<day>\\d\\d?)")
          .map(date -> Pattern.compile(date + REST))
          .toList();

  /** PostgreSQL takes a lone short number for a month, and checks it before it misses the rest. */
  private static final Pattern LONE_BAD_MONTH = Pattern.compile("0+|1[3-9]|[2-9]\\d");

  private static final int MAX_LENGTH = 128;
  private static final int MAX_ZONE_HOUR = 15;

  /** The shape that programs write, with a 0 for each digit. It is read without a pattern. */
  private static final String PLAIN = "0000-00-00 00:00:00.000000";

  private static final int PLAIN_SECONDS_END = PLAIN.indexOf('.');

  private DateTimeText() {}

  static long parse(Kind kind, String text, Zone zone) {
    try {
      return kind == Kind.TIMESTAMP && isPlain(text) ? readPlain(text) : read(kind, text, zone);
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
        timeOfDay(
            Integer.parseInt(text, 11, 13, 10),
            Integer.parseInt(text, 14, 16, 10),
            Integer.parseInt(text, 17, 19, 10),
            fraction));
  }

  private static long read(Kind kind, String text, Zone zone) {
    String lower = text.strip().toLowerCase(Locale.ROOT);
    return switch (lower) {
      case "infinity" -> DateTimes.INFINITY;
      case "-infinity" -> DateTimes.NEGATIVE_INFINITY;
      case "epoch" -> read(kind, "1970-01-01", Zone.UTC);
      case "now", "today", "tomorrow", "yesterday" ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "the literal '" + lower + "' is not supported",
              null,
              "Use now() or current_date.");
      default -> {
        Matcher fields =
            FORMS.stream()
                .map(form -> form.matcher(lower))
                .filter(form -> lower.length() <= MAX_LENGTH && form.matches())
                .findFirst()
                .orElseThrow(() ->
                    LONE_BAD_MONTH.matcher(lower).matches()
                        ? DateTimes.fieldOutOfRange()
                        : invalid(kind, text));
        boolean beforeChrist =
            "bc".equals(fields.group("era")) || "bc".equals(fields.group("lastEra"));
        long date =
            DateTimes.date(
                number(fields, "year"),
                beforeChrist,
                month(fields.group("month")),
                number(fields, "day"));
        long time = timeOfDay(fields);
        Zone given = zone(fields, kind, text).orElse(zone);
        if (kind == Kind.DATE) {
          yield date;
        }
        long local = DateTimes.timestamp(date, time);
        yield kind == Kind.TIMESTAMP ? local : DateTimes.toInstant(local, given);
      }
    };
  }

  private static int month(String month) {
    return Character.isDigit(month.charAt(0))
        ? Integer.parseInt(month)
        : MONTHS.indexOf(month.substring(0, 3)) / 3 + 1;
  }

  private static long timeOfDay(Matcher fields) {
    int hour = number(fields, "hour");
    if (fields.group("half") != null) {
      if (hour > 12) {
        throw DateTimes.fieldOutOfRange();
      }
      hour = hour % 12 + (fields.group("half").equals("pm") ? 12 : 0);
    }
    long fraction =
        fields.group("fraction") == null
            ? 0
            : (long)
                Math.rint(
                    Double.parseDouble(fields.group("fraction")) * DateTimes.MICROS_PER_SECOND);
    return timeOfDay(hour, number(fields, "minute"), number(fields, "second"), fraction);
  }

  private static long timeOfDay(int hour, int minute, int second, long fraction) {
    return DateTimes.timeOfDay(hour, minute, second * DateTimes.MICROS_PER_SECOND + fraction);
  }

  private static Optional<Zone> zone(Matcher fields, Kind kind, String text) {
    if (fields.group("sign") != null) {
      int hours = number(fields, "zoneHour");
      int minutes = number(fields, "zoneMinute");
      if (hours > MAX_ZONE_HOUR || minutes > 59) {
        throw new SqlException(
            SqlState.INVALID_TIME_ZONE_DISPLACEMENT_VALUE,
            "time zone displacement out of range: \"" + text + "\"");
      }
      int seconds = (hours * 60 + minutes) * 60 + number(fields, "zoneSecond");
      return Optional.of(new Zone.Fixed(fields.group("sign").equals("-") ? -seconds : seconds));
    }
    try {
      return Optional.ofNullable(fields.group("zone")).map(TimeZones::parse);
    } catch (SqlException e) {
      throw fields.group("zone").contains("/") ? e : invalid(kind, text);
    }
  }

  private static int number(Matcher fields, String name) {
    return fields.group(name) == null ? 0 : Integer.parseInt(fields.group(name));
  }

  private static SqlException invalid(Kind kind, String text) {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid input syntax for type "
            + (kind == Kind.TIMESTAMP ? "timestamp" : kind.sqlName())
            + ": \""
            + text
            + "\"");
  }

  static String format(Kind kind, long value, Zone zone) {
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

  private static String formatOffset(int seconds) {
    String id = seconds == 0 ? "+00" : ZoneOffset.ofTotalSeconds(seconds).getId();
    return seconds % 3600 == 0 ? id.substring(0, 3) : id;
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
