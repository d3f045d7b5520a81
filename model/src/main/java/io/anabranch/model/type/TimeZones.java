package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.time.zone.ZoneRules;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds time zones by name. As in PostgreSQL, the place decides what a name means: CET is a region
 * with summer time as a session's zone, and a fixed offset in an expression or in a time's text.
 */
public final class TimeZones {
  private static final int MAX_NAME_LENGTH = 255;
  private static final Pattern HOURS =
      Pattern.compile("\\s*[+-]?(?:\\d+\\.?\\d*|\\.\\d+)(?:[eE][+-]?\\d+)?");
  private static final String INTERVAL = "interval";

  private TimeZones() {}

  /**
   * Reads a session's zone: a region such as Europe/Paris, or a POSIX rule, where UTC+3 is west.
   */
  public static Zone ofSession(String name) {
    return find(name).orElseThrow(() -> unknown(name));
  }

  /** Reads the zone of AT TIME ZONE, which may be an abbreviation too. */
  public static Zone ofClock(String name) {
    return abbreviatedOr(name, ZoneAbbreviation::zone);
  }

  /** Returns the name by which AT TIME ZONE knows a session's zone. */
  public static String nameForClock(String ofSession) {
    return switch (ofSession.toUpperCase(Locale.ROOT)) {
      case "CET", "MET" -> "Europe/Brussels";
      case "EET" -> "Europe/Athens";
      case "WET" -> "Europe/Lisbon";
      default -> ofSession;
    };
  }

  /** Reads the zone of date_trunc, where an abbreviation that has changed stands for its region. */
  public static Zone ofCalendar(String name) {
    return abbreviatedOr(name, ZoneAbbreviation::region);
  }

  private static Zone abbreviatedOr(String name, Function<ZoneAbbreviation, Zone> meaning) {
    return ZoneAbbreviation.named(name.toLowerCase(Locale.ROOT))
        .map(meaning)
        .orElseGet(() -> ofSession(name));
  }

  /** Returns the zone that lies an interval east of UTC. */
  public static Zone.Fixed ofInterval(Interval east) {
    if (east.months() != 0 || east.days() != 0) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER_VALUE,
          "interval time zone \"%s\" must not include months or days"
              .formatted(IntervalText.format(east)));
    }
    return new Zone.Fixed((int) (east.micros() / DateTimes.MICROS_PER_SECOND));
  }

  /** Returns the rules that a name in lower case follows in any place, if they are a region's. */
  static Optional<ZoneRules> regionRules(String name) {
    return Stream.concat(
            ZoneAbbreviation.named(name).map(ZoneAbbreviation::region).stream(),
            Regions.named(name).stream())
        .flatMap(zone ->
            zone instanceof Zone.Changing(ZoneRules rules) ? Stream.of(rules) : Stream.empty())
        .findFirst();
  }

  static Optional<Zone> find(String name) {
    // Most sessions stay in UTC, and then need not load the JDK's rules.
    if (name.equals("UTC")) {
      return Optional.of(Zone.UTC);
    }
    return name.length() > MAX_NAME_LENGTH
        ? Optional.empty()
        : Regions.named(name).or(() -> PosixZone.parse(name));
  }

  /**
   * Checks a value of the TimeZone setting, and returns the name that {@link #ofSession} takes. A
   * bare number or an interval counts east of UTC, though an offset in a name counts westward.
   */
  public static String sessionName(String value) {
    if (value.length() > MAX_NAME_LENGTH) {
      throw unknown(value);
    }
    if (HOURS.matcher(value).matches()) {
      return checked(new Zone.Fixed((int) (Double.parseDouble(value) * 3600)), value);
    }
    if (value.regionMatches(true, 0, INTERVAL, 0, INTERVAL.length())) {
      String quoted = value.substring(INTERVAL.length()).strip();
      if (!quoted.matches("'[^']*'")) {
        throw unknown(value);
      }
      return checked(
          ofInterval(IntervalText.parse(quoted.substring(1, quoted.length() - 1), true)), value);
    }
    // PostgreSQL takes a zone that is no whole minute off in 2000 for one with leap seconds.
    if (ofSession(value).offsetAt(DateTimes.UNIX_SECONDS) % 60 != 0) {
      throw unknown(value);
    }
    return value.equals("UTC")
        ? value
        : Regions.spelling(value).orElseGet(() -> value.toUpperCase(Locale.ROOT));
  }

  private static String checked(Zone.Fixed zone, String given) {
    if (Math.abs((long) zone.offset()) >= (PosixZone.MAX_HOURS + 1) * 3600) {
      throw unknown(given);
    }
    return nameOf(zone);
  }

  /** Returns the POSIX name of an offset. */
  public static String nameOf(Zone.Fixed zone) {
    String east = DateTimeText.formatOffset(zone.offset());
    return "<" + east + ">" + (zone.offset() < 0 ? "+" : "-") + east.substring(1);
  }

  static SqlException unknown(String name) {
    return new SqlException(
        SqlState.INVALID_PARAMETER_VALUE, "time zone \"" + name + "\" not recognized");
  }
}
