package io.anabranch.model.type;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.math.BigInteger;
import java.util.function.DoubleUnaryOperator;

/** A length of time in the three units that do not convert exactly into each other. */
public record Interval(int months, int days, long micros) {
  public static final Interval ZERO = new Interval(0, 0, 0);
  public static final int DAYS_PER_MONTH = 30;

  /** Returns the microseconds by which intervals compare: a month is 30 days of 24 hours. */
  public BigInteger span() {
    return BigInteger.valueOf((long) months * DAYS_PER_MONTH + days)
        .multiply(BigInteger.valueOf(DateTimes.MICROS_PER_DAY))
        .add(BigInteger.valueOf(micros));
  }

  /** Returns an interval of the given span in whole months, whole days and the rest. */
  public static Interval ofSpan(BigInteger span) {
    BigInteger[] days = span.divideAndRemainder(BigInteger.valueOf(DateTimes.MICROS_PER_DAY));
    long whole = days[0].longValue();
    int months = Math.clamp(whole / DAYS_PER_MONTH, Integer.MIN_VALUE, Integer.MAX_VALUE);
    return of(months, whole - (long) months * DAYS_PER_MONTH, days[1].longValue());
  }

  public static Interval of(long months, long days, long micros) {
    if (months != (int) months || days != (int) days) {
      throw outOfRange();
    }
    return new Interval((int) months, (int) days, micros);
  }

  public Interval plus(Interval other) {
    try {
      return of(
          (long) months + other.months,
          (long) days + other.days,
          Math.addExact(micros, other.micros));
    } catch (ArithmeticException e) {
      throw outOfRange();
    }
  }

  public Interval negated() {
    if (micros == Long.MIN_VALUE) {
      throw outOfRange();
    }
    return of(-(long) months, -(long) days, -micros);
  }

  /** Scales each unit, and spills the fractions of months into days and of days into time. */
  public Interval scaled(DoubleUnaryOperator scale) {
    double scaledMonths = scale.applyAsDouble(months);
    double scaledDays = scale.applyAsDouble(days);
    double spilledDays = toMicroPrecision((scaledMonths % 1) * DAYS_PER_MONTH);
    double secondsPerDay = (double) DateTimes.MICROS_PER_DAY / DateTimes.MICROS_PER_SECOND;
    double spilledSeconds = toMicroPrecision((scaledDays % 1 + spilledDays % 1) * secondsPerDay);
    long carriedDays = (long) spilledDays + (long) (spilledSeconds / secondsPerDay);
    double scaledMicros =
        Math.rint(
            scale.applyAsDouble((double) micros)
                + (spilledSeconds % secondsPerDay) * DateTimes.MICROS_PER_SECOND);
    if (!(Math.abs(scaledMicros) < 0x1p63 && Math.abs(scaledDays) < 0x1p62)) {
      throw outOfRange();
    }
    return of((long) scaledMonths, (long) scaledDays + carriedDays, (long) scaledMicros);
  }

  public Interval dividedBy(double divisor) {
    if (divisor == 0) {
      throw Numerics.divisionByZero();
    }
    return scaled(unit -> unit / divisor);
  }

  private static double toMicroPrecision(double value) {
    return Math.rint(value * 1e6) / 1e6;
  }

  public static SqlException outOfRange() {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, "interval out of range");
  }
}
