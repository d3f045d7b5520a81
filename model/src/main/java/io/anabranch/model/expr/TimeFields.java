package io.anabranch.model.expr;

import static io.anabranch.model.type.DateTimes.MICROS_PER_DAY;
import static io.anabranch.model.type.DateTimes.MICROS_PER_HOUR;
import static io.anabranch.model.type.DateTimes.MICROS_PER_MINUTE;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.Interval;
import io.anabranch.model.type.Numerics;
import io.anabranch.model.type.TimeUnitName;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.temporal.IsoFields;
import java.time.temporal.JulianFields;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The fields of times, for extract and date_trunc. */
final class TimeFields {
  private static final long SECONDS_PER_DAY = 86_400;

  /** The epoch of an interval counts 365.25 days to a year. */
  private static final long SECONDS_PER_YEAR = 31_557_600;

  private static final Set<String> GROWING =
      Set.of("epoch", "year", "decade", "century", "millennium", "isoyear");

  private TimeFields() {}

  /** The corrections concern only fields that used to be refused for every finite time. */
  static Predicate<List<Expr>> whenRevised(Type type) {
    return Revisions.whenArgument(
        0,
        String.class,
        field ->
            Revisions.differ(
                () -> Optional.ofNullable(original(field, type, 0, Zone.UTC)),
                () -> Optional.ofNullable(revised(field, type, 0, Zone.UTC))));
  }

  /** Returns the field of a date or a timestamp that a call's first argument names. */
  static @Nullable BigDecimal of(Arguments a, Type type, long time, Zone zone) {
    return a.revised()
        ? revised(a.text(0), type, time, zone)
        : original(a.text(0), type, time, zone);
  }

  private static @Nullable BigDecimal revised(String field, Type type, long time, Zone zone) {
    String name = canonical(field);
    if (!DateTimes.isFinite(time)) {
      // The field must be one that the type has, although its value is not wanted.
      revised(name, type, 0, zone);
      if (name.equals("julian")) {
        throw SqlException.unsupported("the Julian day of an infinite time");
      }
      return ofInfinity(name);
    }
    boolean zoned = type.kind() == Type.Kind.TIMESTAMPTZ;
    return switch (name) {
      case "julian" ->
          type.kind() == Type.Kind.DATE
              ? BigDecimal.valueOf(julianDay(time))
              : julian(DateTimes.toLocal(time, zone));
      case String _ when zoned && name.equals("timezone_hour") ->
          BigDecimal.valueOf(DateTimes.offsetSeconds(time, zone) / 3600);
      case String _ when zoned && name.equals("timezone_minute") ->
          BigDecimal.valueOf(DateTimes.offsetSeconds(time, zone) / 60 % 60);
      default -> original(name, type, time, zone);
    };
  }

  private static long julianDay(long date) {
    return DateTimes.localDate(date).getLong(JulianFields.JULIAN_DAY);
  }

  private static BigDecimal julian(long local) {
    return Numerics.divide(
            BigDecimal.valueOf(Math.floorMod(local, MICROS_PER_DAY)),
            BigDecimal.valueOf(MICROS_PER_DAY))
        .add(BigDecimal.valueOf(julianDay(DateTimes.dateOf(local))));
  }

  private static @Nullable BigDecimal original(String field, Type type, long time, Zone zone) {
    return type.kind() == Type.Kind.DATE
        ? ofDate(field, time)
        : ofTimestamp(field, type, time, zone);
  }

  private static @Nullable BigDecimal ofDate(String field, long date) {
    String name = canonical(field);
    if (!DateTimes.isFinite(date)) {
      return ofInfinity(name);
    }
    return BigDecimal.valueOf(
        name.equals("epoch")
            ? date * SECONDS_PER_DAY + DateTimes.UNIX_SECONDS
            : ofCalendar(name, DateTimes.localDate(date), Type.DATE));
  }

  private static @Nullable BigDecimal ofTimestamp(
      String field, Type type, long timestamp, Zone zone) {
    String name = canonical(field);
    if (!DateTimes.isFinite(timestamp)) {
      return ofInfinity(name);
    }
    long local = DateTimes.toLocal(timestamp, zone);
    if (name.equals("epoch")) {
      return BigDecimal.valueOf(timestamp, 6).add(BigDecimal.valueOf(DateTimes.UNIX_SECONDS));
    }
    if (name.equals("timezone") && type.kind() == Type.Kind.TIMESTAMPTZ) {
      return BigDecimal.valueOf(DateTimes.offsetSeconds(timestamp, zone));
    }
    return ofClock(name, Math.floorMod(local, MICROS_PER_DAY))
        .orElseGet(() ->
            BigDecimal.valueOf(
                ofCalendar(name, DateTimes.localDate(DateTimes.dateOf(local)), type)));
  }

  static BigDecimal ofTime(String field, long time) {
    String name = canonical(field);
    return name.equals("epoch")
        ? BigDecimal.valueOf(time, 6)
        : ofClock(name, time).orElseThrow(() -> badUnit(name, Type.TIME));
  }

  static BigDecimal ofInterval(String field, Interval interval) {
    String name = canonical(field);
    int months = interval.months();
    if (name.equals("epoch")) {
      long days = (long) (months % 12) * Interval.DAYS_PER_MONTH + interval.days();
      return BigDecimal.valueOf(interval.micros(), 6)
          .add(BigDecimal.valueOf(months / 12 * SECONDS_PER_YEAR + days * SECONDS_PER_DAY));
    }
    return ofClock(name, interval.micros())
        .orElseGet(() ->
            BigDecimal.valueOf(
                switch (name) {
                  case "day" -> interval.days();
                  case "month" -> months % 12;
                  case "quarter" -> months % 12 / 3 + 1;
                  case "year", "decade", "century", "millennium" ->
                      months / TimeUnitName.of(name).orElseThrow().length().months();
                  default -> throw badUnit(name, Type.INTERVAL);
                }));
  }

  private static String canonical(String field) {
    return TimeUnitName.of(field).map(Enum::name).orElse(field).toLowerCase(Locale.ROOT);
  }

  private static @Nullable BigDecimal ofInfinity(String name) {
    if (GROWING.contains(name)) {
      throw SqlException.unsupported("the " + name + " of an infinite time");
    }
    return null;
  }

  private static Optional<BigDecimal> ofClock(String name, long micros) {
    return Optional.ofNullable(
        switch (name) {
          case "hour" -> BigDecimal.valueOf(micros / MICROS_PER_HOUR);
          case "minute" -> BigDecimal.valueOf(micros % MICROS_PER_HOUR / MICROS_PER_MINUTE);
          case "second" -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 6);
          case "millisecond" -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE, 3);
          case "microsecond" -> BigDecimal.valueOf(micros % MICROS_PER_MINUTE);
          default -> null;
        });
  }

  private static long ofCalendar(String name, LocalDate date, Type type) {
    return switch (name) {
      case "day" -> date.getDayOfMonth();
      case "dow" -> date.getDayOfWeek().getValue() % 7;
      case "isodow" -> date.getDayOfWeek().getValue();
      case "doy" -> date.getDayOfYear();
      case "week" -> date.get(IsoFields.WEEK_OF_WEEK_BASED_YEAR);
      case "month" -> date.getMonthValue();
      case "quarter" -> date.get(IsoFields.QUARTER_OF_YEAR);
      case "year" -> withoutZero(date.getYear());
      case "isoyear" -> withoutZero(date.get(IsoFields.WEEK_BASED_YEAR));
      case "decade" -> Math.floorDiv(date.getYear(), 10);
      case "century" -> withoutZero(Math.ceilDiv(date.getYear(), 100));
      case "millennium" -> withoutZero(Math.ceilDiv(date.getYear(), 1000));
      default -> throw badUnit(name, type);
    };
  }

  /** Years, centuries and millennia go from -1 straight to 1. */
  private static int withoutZero(int count) {
    return count > 0 ? count : count - 1;
  }

  static long truncate(String field, long timestamp, Zone zone) {
    if (!DateTimes.isFinite(timestamp)) {
      return timestamp;
    }
    TimeUnitName unit = TimeUnitName.of(field).orElseThrow(() -> badUnit(field, Type.TIMESTAMP));
    long local = DateTimes.toLocal(timestamp, zone);
    if (unit.length().micros() > 0) {
      return timestamp - Math.floorMod(local, unit.length().micros());
    }
    LocalDate date = DateTimes.localDate(DateTimes.dateOf(local));
    int years = unit.length().months() / 12;
    LocalDate start =
        switch (unit) {
          case WEEK -> date.with(DayOfWeek.MONDAY);
          case MONTH -> date.withDayOfMonth(1);
          case QUARTER -> date.with(IsoFields.DAY_OF_QUARTER, 1);
          case YEAR, DECADE -> LocalDate.ofYearDay(Math.floorDiv(date.getYear(), years) * years, 1);
          case CENTURY, MILLENNIUM ->
              LocalDate.ofYearDay(Math.floorDiv(date.getYear() - 1, years) * years + 1, 1);
          default -> date;
        };
    return DateTimes.toInstant(DateTimes.timestamp(start.atStartOfDay()), zone);
  }

  private static SqlException badUnit(String name, Type type) {
    boolean known =
        TimeUnitName.of(name).isPresent()
            || GROWING.contains(name)
            || Set.of("dow", "isodow", "doy", "julian").contains(name)
            || name.startsWith("timezone");
    return new SqlException(
        known ? SqlState.FEATURE_NOT_SUPPORTED : SqlState.INVALID_PARAMETER_VALUE,
        "unit \"%s\" not %s for type %s"
            .formatted(name, known ? "supported" : "recognized", type.kind().sqlName()));
  }
}
