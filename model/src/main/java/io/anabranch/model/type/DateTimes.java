package io.anabranch.model.type;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneOffset;

/** Dates and timestamps as numbers, counted from 2000-01-01, and their conversions. */
public final class DateTimes {
  public static final long MICROS_PER_SECOND = 1_000_000;
  public static final long MICROS_PER_MINUTE = 60 * MICROS_PER_SECOND;
  public static final long MICROS_PER_HOUR = 60 * MICROS_PER_MINUTE;
  public static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;
  public static final long INFINITY = Long.MAX_VALUE;
  public static final long NEGATIVE_INFINITY = Long.MIN_VALUE;

  /** The seconds from 1970-01-01 to 2000-01-01. */
  public static final long UNIX_SECONDS = 946_684_800;

  private static final long UNIX_DAYS = UNIX_SECONDS / 86_400;
  private static final long FIRST_DAY = LocalDate.of(-4713, 11, 24).toEpochDay() - UNIX_DAYS;
  private static final long DATES_END = LocalDate.of(5_874_898, 1, 1).toEpochDay() - UNIX_DAYS;
  private static final long TIMESTAMPS_END = LocalDate.of(294_277, 1, 1).toEpochDay() - UNIX_DAYS;

  private DateTimes() {}

  public static boolean isFinite(long value) {
    return value != INFINITY && value != NEGATIVE_INFINITY;
  }

  public static long ofEpochMillis(long millis) {
    return millis * 1000 - UNIX_SECONDS * MICROS_PER_SECOND;
  }

  public static long date(LocalDate date) {
    return checkedDate(uncheckedDate(date));
  }

  static long uncheckedDate(LocalDate date) {
    return date.toEpochDay() - UNIX_DAYS;
  }

  public static long date(int year, boolean beforeChrist, int month, int day) {
    if (year < 1 || year > Year.MAX_VALUE || month < 1 || month > 12) {
      throw fieldOutOfRange();
    }
    YearMonth yearMonth = YearMonth.of(beforeChrist ? 1 - year : year, month);
    if (!yearMonth.isValidDay(day)) {
      throw fieldOutOfRange();
    }
    return date(yearMonth.atDay(day));
  }

  /** Returns the microseconds since midnight. A leap second and 24:00:00 are allowed. */
  public static long timeOfDay(long hour, long minute, long micros) {
    long total = hour * MICROS_PER_HOUR + minute * MICROS_PER_MINUTE + micros;
    if (hour < 0
        || hour > 24
        || minute < 0
        || minute > 59
        || micros < 0
        || micros >= 61 * MICROS_PER_SECOND
        || total > MICROS_PER_DAY) {
      throw fieldOutOfRange();
    }
    return total;
  }

  public static SqlException fieldOutOfRange() {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "date/time field value out of range");
  }

  public static LocalDate localDate(long date) {
    return LocalDate.ofEpochDay(date + UNIX_DAYS);
  }

  public static long timestamp(LocalDateTime time) {
    return timestamp(
        time.toLocalDate().toEpochDay() - UNIX_DAYS, time.toLocalTime().toNanoOfDay() / 1000);
  }

  /** Returns the timestamp that lies so many microseconds after the start of a date. */
  public static long timestamp(long date, long micros) {
    return isFinite(date) ? plus(LongMath.saturatedMultiply(date, MICROS_PER_DAY), micros) : date;
  }

  public static LocalDateTime localDateTime(long timestamp) {
    return LocalDateTime.ofEpochSecond(
        unixSeconds(timestamp),
        (int) Math.floorMod(timestamp, MICROS_PER_SECOND) * 1000,
        ZoneOffset.UTC);
  }

  public static long dateOf(long timestamp) {
    return isFinite(timestamp) ? Math.floorDiv(timestamp, MICROS_PER_DAY) : timestamp;
  }

  public static long checkedDate(long date) {
    if (date < FIRST_DAY || date >= DATES_END) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "date out of range");
    }
    return date;
  }

  /** Adds to a finite timestamp, and refuses a result out of range. */
  public static long plus(long timestamp, long micros) {
    long sum = LongMath.saturatedAdd(timestamp, micros);
    if (!isFinite(timestamp)
        || sum < FIRST_DAY * MICROS_PER_DAY
        || sum >= TIMESTAMPS_END * MICROS_PER_DAY) {
      throw new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "timestamp out of range");
    }
    return sum;
  }

  public static int offsetSeconds(long instant, Zone zone) {
    return zone.offsetAt(unixSeconds(instant));
  }

  private static long unixSeconds(long timestamp) {
    return Math.floorDiv(timestamp, MICROS_PER_SECOND) + UNIX_SECONDS;
  }

  /** Returns what the zone's clocks show at an instant. */
  public static long toLocal(long instant, Zone zone) {
    return isFinite(instant)
        ? plus(instant, offsetSeconds(instant, zone) * MICROS_PER_SECOND)
        : instant;
  }

  /** Returns the instant of a clock reading. One that was skipped or repeated is standard time. */
  public static long toInstant(long local, Zone zone) {
    return isFinite(local)
        ? plus(local, -zone.offsetOfReading(unixSeconds(local)) * MICROS_PER_SECOND)
        : local;
  }

  static long round(long timestamp, int precision) {
    if (!isFinite(timestamp)) {
      return timestamp;
    }
    long unit = MICROS_PER_SECOND / LongMath.pow(10, precision);
    return LongMath.divide(timestamp, unit, RoundingMode.HALF_UP) * unit;
  }
}
