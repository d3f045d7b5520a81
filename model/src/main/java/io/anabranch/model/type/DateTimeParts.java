package io.anabranch.model.type;

import com.google.common.primitives.Ints;
import io.anabranch.base.SqlException;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;

/** What a time's text has said so far. Nothing may be said twice. */
final class DateTimeParts {
  enum Part {
    YEAR,
    MONTH,
    DAY,
    DAY_OF_YEAR,
    HOUR,
    MINUTE,
    SECOND,
    ZONE,
    /** Said by DST, or by an abbreviation for summer time. */
    SUMMER,
    /** Said by an abbreviation whose offset depends on the date. */
    CHANGING_ZONE,
    WEEKDAY,
    /** 0 for AM, and 12 for PM. */
    HALF_DAY,
    /** 1 for BC. */
    ERA
  }

  /** A year of two digits is the one from 1970 to 2069. */
  private static final int FIRST_SHORT_YEAR = 70;

  private final Map<Part, Integer> values = new EnumMap<>(Part.class);
  private final Supplier<SqlException> invalid;
  private boolean shortYear;
  private boolean julian;
  private long fraction;

  DateTimeParts(Supplier<SqlException> invalid) {
    this.invalid = invalid;
  }

  boolean has(Part part) {
    return values.containsKey(part);
  }

  int get(Part part) {
    return values.getOrDefault(part, 0);
  }

  void set(Part part, int value) {
    if (values.put(part, value) != null) {
      throw invalid.get();
    }
  }

  boolean hasDate() {
    return has(Part.YEAR) && has(Part.MONTH) && has(Part.DAY);
  }

  boolean hasSomeDate() {
    return has(Part.YEAR) || has(Part.MONTH) || has(Part.DAY);
  }

  boolean hasTime() {
    return has(Part.HOUR) && has(Part.MINUTE) && has(Part.SECOND);
  }

  boolean hasSomeTime() {
    return has(Part.HOUR) || has(Part.MINUTE) || has(Part.SECOND);
  }

  /** Returns whether there is a whole date, and besides it at most a zone. */
  boolean hasOnlyDate() {
    return hasDate()
        && values.size() == 3 + (has(Part.DAY_OF_YEAR) ? 1 : 0) + (has(Part.ZONE) ? 1 : 0);
  }

  void setYear(String digits) {
    set(Part.YEAR, number(digits));
    shortYear = digits.length() <= 2;
  }

  /** A number that was taken for the month is the day if the month's name follows. */
  void setNamedMonth(int month, boolean namedBefore) {
    int earlier = get(Part.MONTH);
    if (!namedBefore && !has(Part.DAY) && earlier >= 1 && earlier <= 31) {
      values.remove(Part.MONTH);
      set(Part.DAY, earlier);
    }
    set(Part.MONTH, month);
  }

  /**
   * Gives a number the next free place in a date: month, day, year, unless a long year is first.
   */
  void addToDate(String digits, int width, boolean namedMonth) {
    int value = number(digits);
    boolean year = has(Part.YEAR);
    boolean month = has(Part.MONTH);
    boolean day = has(Part.DAY);
    if (year && !month && !day && width == 3 && value >= 1 && value <= 366) {
      set(Part.DAY_OF_YEAR, value);
      set(Part.MONTH, 1);
      set(Part.DAY, 1);
    } else if (!year && (day ? month : width >= 3 && (!month || namedMonth))) {
      set(Part.YEAR, value);
      shortYear = width <= 2;
    } else if (month) {
      set(Part.DAY, value);
    } else if (year && day) {
      throw invalid.get();
    } else {
      set(Part.MONTH, value);
    }
  }

  void setJulianDay(int day) {
    LocalDate date = LocalDate.EPOCH.with(JulianFields.JULIAN_DAY, day);
    set(Part.YEAR, date.getYear());
    set(Part.MONTH, date.getMonthValue());
    set(Part.DAY, date.getDayOfMonth());
    julian = true;
  }

  void setTime(int hour, int minute, int second) {
    set(Part.HOUR, hour);
    set(Part.MINUTE, minute);
    set(Part.SECOND, second);
  }

  void setFraction(long micros) {
    fraction = micros;
  }

  /** Reads digits, of which none are zero. */
  static int number(String digits) {
    Integer number = digits.isEmpty() ? Integer.valueOf(0) : Ints.tryParse(digits);
    if (number == null) {
      throw DateTimes.fieldOutOfRange();
    }
    return number;
  }

  /** Returns the microseconds since midnight. */
  long time() {
    int hour = get(Part.HOUR);
    if (has(Part.HALF_DAY)) {
      if (hour > 12) {
        throw DateTimes.fieldOutOfRange();
      }
      hour = hour % 12 + get(Part.HALF_DAY);
    }
    return hour * DateTimes.MICROS_PER_HOUR
        + get(Part.MINUTE) * DateTimes.MICROS_PER_MINUTE
        + get(Part.SECOND) * DateTimes.MICROS_PER_SECOND
        + fraction;
  }

  /** Returns the date. As in PostgreSQL, a part out of range is reported before a missing one. */
  LocalDate date() {
    LocalDate date;
    try {
      date =
          LocalDate.of(
              has(Part.YEAR) ? year() : 0,
              values.getOrDefault(Part.MONTH, 1),
              hasDate() ? get(Part.DAY) : 1);
    } catch (DateTimeException _) {
      throw DateTimes.fieldOutOfRange();
    }
    if (has(Part.DAY) && (get(Part.DAY) < 1 || get(Part.DAY) > 31)) {
      throw DateTimes.fieldOutOfRange();
    }
    if (!hasDate()) {
      throw invalid.get();
    }
    return has(Part.DAY_OF_YEAR) ? date.plusDays(get(Part.DAY_OF_YEAR) - 1L) : date;
  }

  private int year() {
    int year = get(Part.YEAR);
    boolean beforeChrist = get(Part.ERA) == 1;
    if (julian) {
      return year;
    }
    if (shortYear && !beforeChrist) {
      return year + (year < FIRST_SHORT_YEAR ? 2000 : 1900);
    }
    if (year == 0) {
      throw DateTimes.fieldOutOfRange();
    }
    return beforeChrist ? 1 - year : year;
  }
}
