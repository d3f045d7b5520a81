package io.anabranch.model.expr;

import static io.anabranch.model.type.DateTimes.MICROS_PER_DAY;
import static io.anabranch.model.type.Type.Kind.DATE;
import static io.anabranch.model.type.Type.Kind.DOUBLE;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.INTERVAL;
import static io.anabranch.model.type.Type.Kind.NUMERIC;
import static io.anabranch.model.type.Type.Kind.TEXT;
import static io.anabranch.model.type.Type.Kind.TIME;
import static io.anabranch.model.type.Type.Kind.TIMESTAMP;

import io.anabranch.base.SqlException;
import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.Interval;
import java.time.LocalDate;
import java.time.LocalTime;
import org.jspecify.annotations.Nullable;

/** Arithmetic on times of day, which wraps around at midnight. */
final class TimeOfDayFunctions {
  /** Two dates that differ in every field, so that a template which shows one can be told. */
  private static final LocalDate ONE_DATE = LocalDate.of(2001, 1, 1);

  private static final LocalDate OTHER_DATE = LocalDate.of(-1554, 8, 24);

  private TimeOfDayFunctions() {}

  static void defineIn(Library library) {
    library
        .define("localtime", TIME)
        .stable()
        .as(a -> plus(0, DateTimes.toLocal(a.now(), a.zone())));
    library.define("+", TIME, TIME, INTERVAL).as(a -> plus(a.integer(0), a.interval(1).micros()));
    library.define("+", TIME, INTERVAL, TIME).as(a -> plus(a.integer(1), a.interval(0).micros()));
    library
        .define("-", TIME, TIME, INTERVAL)
        .as(a -> plus(a.integer(0), -(a.interval(1).micros() % MICROS_PER_DAY)));
    library
        .define("-", INTERVAL, TIME, TIME)
        .as(a -> new Interval(0, 0, a.integer(0) - a.integer(1)));
    library
        .define("+", TIMESTAMP, DATE, TIME)
        .as(a -> DateTimes.timestamp(a.integer(0), a.integer(1)));
    library
        .define("+", TIMESTAMP, TIME, DATE)
        .as(a -> DateTimes.timestamp(a.integer(1), a.integer(0)));
    library.define("make_time", TIME, INTEGER, INTEGER, DOUBLE).as(TimeOfDayFunctions::make);
    library
        .define("extract", NUMERIC, TEXT, TIME)
        .as(a -> TimeFields.ofTime(a.text(0), a.integer(1)));
    library
        .define("date_part", DOUBLE, TEXT, TIME)
        .as(a -> TimeFields.ofTime(a.text(0), a.integer(1)).doubleValue());
    library
        .define("to_char", TEXT, TIME, TEXT)
        .stable()
        .as(a -> format(a.text(1), a.integer(0), a));
  }

  private static long plus(long time, long micros) {
    return Math.floorMod(time + micros % MICROS_PER_DAY, MICROS_PER_DAY);
  }

  private static long make(Arguments a) {
    double micros = Math.rint(a.floating(2) * DateTimes.MICROS_PER_SECOND);
    return DateTimes.timeOfDay(
        a.integer(0), a.integer(1), micros <= DateTimes.MICROS_PER_MINUTE ? (long) micros : -1);
  }

  private static @Nullable String format(String template, long time, Arguments call) {
    if (time == MICROS_PER_DAY) {
      throw SqlException.unsupported("to_char of the time 24:00");
    }
    LocalTime clock = LocalTime.ofNanoOfDay(time * 1000);
    String text = TimeTemplate.format(template, ONE_DATE.atTime(clock), true, true, call);
    if (!text.equals(TimeTemplate.format(template, OTHER_DATE.atTime(clock), true, true, call))) {
      throw SqlException.unsupported("to_char of a time with the fields of a date");
    }
    return template.isEmpty() ? null : text;
  }
}
