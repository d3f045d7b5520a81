package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.model.type.Type.Kind;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A zone in which names and text are read as they were before expressions had revisions, mistakes
 * included. Stored rows and index entries were computed this way, so nothing here may change. It
 * also makes floating-point numbers print as they did then.
 */
public record OriginalTimes(Zone zone) implements Zone {
  private static final Pattern POSIX =
      Pattern.compile("(?:[a-z]{3,5})?([+-]?)(\\d\\d?)(?::(\\d\\d))?");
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

  @Override
  public int offsetAt(long instant) {
    return zone.offsetAt(instant);
  }

  @Override
  public int offsetOfReading(long reading) {
    return zone.offsetOfReading(reading);
  }

  public static Zone zoneNamed(String name) {
    String lower = name.toLowerCase(Locale.ROOT);
    try {
      return Zone.of(
          switch (lower) {
            case "utc", "gmt", "z", "zulu", "wet" -> ZoneOffset.UTC;
            case "cet", "bst" -> ZoneOffset.ofHours(1);
            case "cest", "eet" -> ZoneOffset.ofHours(2);
            case "eest", "msk" -> ZoneOffset.ofHours(3);
            case "jst" -> ZoneOffset.ofHours(9);
            case "edt" -> ZoneOffset.ofHours(-4);
            case "est", "cdt" -> ZoneOffset.ofHours(-5);
            case "cst", "mdt" -> ZoneOffset.ofHours(-6);
            case "mst", "pdt" -> ZoneOffset.ofHours(-7);
            case "pst" -> ZoneOffset.ofHours(-8);
            default -> offsetOrRegion(name, lower);
          });
    } catch (DateTimeException e) {
      throw TimeZones.unknown(name);
    }
  }

  private static ZoneId offsetOrRegion(String name, String lower) {
    Matcher posix = POSIX.matcher(lower);
    if (!posix.matches()) {
      return ZoneId.of(Regions.inJdk(lower).orElse(name));
    }
    int seconds =
        Integer.parseInt(posix.group(2)) * 3600
            + (posix.group(3) == null ? 0 : Integer.parseInt(posix.group(3)) * 60);
    return ZoneOffset.ofTotalSeconds(posix.group(1).equals("-") ? seconds : -seconds);
  }

  static long read(Kind kind, String text, Zone zone) {
    String lower = text.strip().toLowerCase(Locale.ROOT);
    return switch (lower) {
      case "infinity" -> DateTimes.INFINITY;
      case "-infinity" -> DateTimes.NEGATIVE_INFINITY;
      case "epoch" -> read(kind, "1970-01-01", Zone.UTC);
      case "now", "today", "tomorrow", "yesterday" -> throw DateTimeText.moving(lower);
      default -> {
        Matcher fields =
            FORMS.stream()
                .map(form -> form.matcher(lower))
                .filter(form -> lower.length() <= MAX_LENGTH && form.matches())
                .findFirst()
                .orElseThrow(() ->
                    LONE_BAD_MONTH.matcher(lower).matches()
                        ? DateTimes.fieldOutOfRange()
                        : DateTimeText.invalid(kind, text));
        boolean beforeChrist =
            "bc".equals(fields.group("era")) || "bc".equals(fields.group("lastEra"));
        long date =
            DateTimes.date(
                number(fields, "year"),
                beforeChrist,
                month(fields.group("month")),
                number(fields, "day"));
        long time = timeOfDay(fields);
        Zone given = givenZone(fields, kind, text).orElse(zone);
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
    return DateTimes.timeOfDay(
        hour,
        number(fields, "minute"),
        number(fields, "second") * DateTimes.MICROS_PER_SECOND + fraction);
  }

  private static Optional<Zone> givenZone(Matcher fields, Kind kind, String text) {
    if (fields.group("sign") != null) {
      int hours = number(fields, "zoneHour");
      int minutes = number(fields, "zoneMinute");
      if (hours > MAX_ZONE_HOUR || minutes > 59) {
        throw DateTimeText.badOffset(text);
      }
      int seconds = (hours * 60 + minutes) * 60 + number(fields, "zoneSecond");
      return Optional.of(new Zone.Fixed(fields.group("sign").equals("-") ? -seconds : seconds));
    }
    try {
      return Optional.ofNullable(fields.group("zone")).map(OriginalTimes::zoneNamed);
    } catch (SqlException e) {
      throw fields.group("zone").contains("/") ? e : DateTimeText.invalid(kind, text);
    }
  }

  private static int number(Matcher fields, String name) {
    return fields.group(name) == null ? 0 : Integer.parseInt(fields.group(name));
  }
}
