package io.anabranch.model.type;

import com.google.common.base.Splitter;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.MonthDay;
import java.time.temporal.TemporalAdjusters;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A zone with summer time that is given by a POSIX rule, such as CET-1CEST,M3.5.0,M10.5.0/3. */
final class PosixZone implements Zone {
  static final int MAX_HOURS = 167;

  private static final int HOUR = 3600;
  private static final int DAY = 24 * HOUR;
  private static final String CLOCK = "[+-]?\\d++(?::\\d++){0,2}+";
  private static final Pattern NAME =
      Pattern.compile(
          ("(?:<[^>]*+>|(?![<:])[^\\d,+-]*+)(?<standard>@)"
                  + "(?<daylight>(?:<[^>]++>|(?![<:])[^\\d,+-]++)(?<summer>@)?"
                  + "(?:,(?<start>[^,]+),(?<end>[^,]+))?)?")
              .replace("@", CLOCK));
  private static final Pattern CHANGE =
      Pattern.compile(
          "(?:M(?<month>0*(?:[1-9]|1[0-2]))\\.(?<week>[1-5])\\.(?<weekday>[0-6])|(?<julian>J)?(?<day>\\d{1,3}))(?:/(?<time>"
              + CLOCK
              + "))?");

  /** A rule that names summer time and gives no dates follows the United States. */
  private static final List<String> DEFAULT_CHANGES = List.of("M3.2.0", "M11.1.0");

  /** The day of a change in each year, and the seconds after its midnight on the old clock. */
  private record Change(IntFunction<LocalDate> day, int time) {
    long instant(int year, int offsetBefore) {
      return day.apply(year).toEpochDay() * DAY + time - offsetBefore;
    }
  }

  private final int standard;
  private final int summer;
  private final Change start;
  private final Change end;

  private PosixZone(int standard, int summer, Change start, Change end) {
    this.standard = standard;
    this.summer = summer;
    this.start = start;
    this.end = end;
  }

  /** Reads a rule with or without summer time. Its offsets count westward. */
  static Optional<Zone> parse(String name) {
    Matcher parts = NAME.matcher(name.toUpperCase(Locale.ROOT));
    if (!parts.matches()) {
      return Optional.empty();
    }
    try {
      int standard = -seconds(parts.group("standard"), 0);
      if (parts.group("daylight") == null) {
        return Optional.of(new Fixed(standard));
      }
      List<String> changes =
          parts.group("start") == null
              ? DEFAULT_CHANGES
              : List.of(parts.group("start"), parts.group("end"));
      return Optional.of(
          new PosixZone(
              standard,
              -seconds(parts.group("summer"), -standard - HOUR),
              change(changes.getFirst()),
              change(changes.getLast())));
    } catch (IllegalArgumentException _) {
      return Optional.empty();
    }
  }

  private static int seconds(@Nullable String clock, int otherwise) {
    if (clock == null) {
      return otherwise;
    }
    List<String> parts = Splitter.on(':').splitToList(clock.replace("-", "") + ":0:0");
    int size =
        within(parts.get(0), 0, MAX_HOURS) * HOUR
            + within(parts.get(1), 0, 59) * 60
            + within(parts.get(2), 0, 60);
    return clock.startsWith("-") ? -size : size;
  }

  private static int within(String digits, int least, int most) {
    int number = Integer.parseInt(digits);
    if (number < least || number > most) {
      throw new IllegalArgumentException(digits);
    }
    return number;
  }

  private static Change change(String text) {
    Matcher parts = CHANGE.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(text);
    }
    return new Change(day(parts), seconds(parts.group("time"), 2 * HOUR));
  }

  private static IntFunction<LocalDate> day(Matcher parts) {
    if (parts.group("julian") != null) {
      // These days are counted as in a year without February 29.
      return MonthDay.from(LocalDate.ofYearDay(1, within(parts.group("day"), 1, 365)))::atYear;
    }
    if (parts.group("day") != null) {
      int days = within(parts.group("day"), 0, 365);
      return year -> LocalDate.ofYearDay(year, 1).plusDays(days);
    }
    int month = Integer.parseInt(parts.group("month"));
    int week = Integer.parseInt(parts.group("week"));
    DayOfWeek weekday = DayOfWeek.SUNDAY.plus(Integer.parseInt(parts.group("weekday")));
    return year ->
        LocalDate.of(year, month, 1)
            .with(TemporalAdjusters.dayOfWeekInMonth(week == 5 ? -1 : week, weekday));
  }

  @Override
  public int offsetAt(long instant) {
    // A change may lie up to two weeks outside its own year, so the neighbours count too.
    int year = LocalDate.ofEpochDay(Math.floorDiv(instant, DAY)).getYear();
    long lastStart = Long.MIN_VALUE;
    long lastEnd = Long.MIN_VALUE;
    for (int near = year - 2; near <= year + 1; near++) {
      long started = start.instant(near, standard);
      long ended = end.instant(near, summer);
      lastStart = started <= instant ? started : lastStart;
      lastEnd = ended <= instant ? ended : lastEnd;
    }
    return lastStart >= lastEnd ? summer : standard;
  }

  /** The lesser offset is the one before a skipped reading, and the one after a repeated one. */
  @Override
  public int offsetOfReading(long reading) {
    int lesser = Math.min(standard, summer);
    int greater = Math.max(standard, summer);
    return offsetAt(reading - lesser) == greater && offsetAt(reading - greater) == greater
        ? greater
        : lesser;
  }
}
