package io.anabranch.model.expr;

import static io.anabranch.model.type.DateTimes.MICROS_PER_DAY;
import static io.anabranch.model.type.DateTimes.MICROS_PER_SECOND;
import static io.anabranch.model.type.DateTimes.isFinite;
import static io.anabranch.model.type.Type.Kind.BOOLEAN;
import static io.anabranch.model.type.Type.Kind.DATE;
import static io.anabranch.model.type.Type.Kind.DOUBLE;
import static io.anabranch.model.type.Type.Kind.INTEGER;
import static io.anabranch.model.type.Type.Kind.INTERVAL;
import static io.anabranch.model.type.Type.Kind.NUMERIC;
import static io.anabranch.model.type.Type.Kind.TEXT;
import static io.anabranch.model.type.Type.Kind.TIMESTAMP;
import static io.anabranch.model.type.Type.Kind.TIMESTAMPTZ;

import com.google.common.math.LongMath;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.Interval;
import io.anabranch.model.type.OriginalTimes;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Type.Kind;
import io.anabranch.model.type.Zone;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on dates, timestamps and intervals. A timestamp without a zone is computed as one in
 * UTC.
 */
final class TimeFunctions {
  private static final Predicate<List<Expr>> NEEDS_ESCAPES =
      Revisions.whenArgument(1, String.class, TimeTemplate::needsEscapes);

  /** Pinning its environment fixes it like a stable function, but otherwise it is volatile. */
  static final String CLOCK = "clock_timestamp";

  /**
   * From a later origin, date_bin overflows only after the year 292,000, and is right there too.
   */
  private static final long FIRST_ORDINARY_ORIGIN =
      DateTimes.timestamp(LocalDateTime.of(1, 1, 1, 0, 0));

  private TimeFunctions() {}

  static void defineIn(Library library) {
    library
        .define("now transaction_timestamp current_timestamp", TIMESTAMPTZ)
        .stable()
        .as(Arguments::now);
    library.define("statement_timestamp", TIMESTAMPTZ).stable().as(Arguments::statementStart);
    library.define(CLOCK, TIMESTAMPTZ).stable().as(Arguments::clock);
    library
        .define("localtimestamp", TIMESTAMP)
        .stable()
        .as(a -> DateTimes.toLocal(a.now(), a.zone()));
    library
        .define("current_date", DATE)
        .stable()
        .as(a -> DateTimes.dateOf(DateTimes.toLocal(a.now(), a.zone())));
    library.define("to_timestamp", TIMESTAMPTZ, DOUBLE).as(a -> fromUnixSeconds(a.floating(0)));
    defineZones(library);
    defineDates(library);
    defineTimestamps(library, TIMESTAMP, Volatility.IMMUTABLE);
    defineTimestamps(library, TIMESTAMPTZ, Volatility.STABLE);
    defineIntervals(library);
  }

  private static void defineZones(Library library) {
    library
        .define("timezone", TIMESTAMP, TEXT, TIMESTAMPTZ)
        .revised(whenZoneChanged(0, TimeZones::ofClock))
        .as(a -> DateTimes.toLocal(a.integer(1), zone(a, 0, TimeZones::ofClock)));
    library
        .define("timezone", TIMESTAMPTZ, TEXT, TIMESTAMP)
        .revised(whenZoneChanged(0, TimeZones::ofClock))
        .as(a -> DateTimes.toInstant(a.integer(1), zone(a, 0, TimeZones::ofClock)));
    library
        .define("timezone", TIMESTAMP, INTERVAL, TIMESTAMPTZ)
        .as(a -> DateTimes.toLocal(a.integer(1), TimeZones.ofInterval(a.interval(0))));
    library
        .define("timezone", TIMESTAMPTZ, INTERVAL, TIMESTAMP)
        .as(a -> DateTimes.toInstant(a.integer(1), TimeZones.ofInterval(a.interval(0))));
    library
        .define("date_trunc", TIMESTAMPTZ, TEXT, TIMESTAMPTZ, TEXT)
        .revised(whenZoneChanged(2, TimeZones::ofCalendar))
        .as(a -> TimeFields.truncate(a.text(0), a.integer(1), zone(a, 2, TimeZones::ofCalendar)));
  }

  private static Predicate<List<Expr>> whenZoneChanged(int index, Function<String, Zone> lookUp) {
    return Revisions.whenArgument(index, String.class, name -> Revisions.changedZone(name, lookUp));
  }

  private static Zone zone(Arguments a, int index, Function<String, Zone> lookUp) {
    return a.zone(index, a.revised() ? lookUp : OriginalTimes::zoneNamed);
  }

  /** Returns the argument that names a zone, if the function has one. */
  static @Nullable Expr zoneName(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    return switch (call.function()) {
      case "timezone" -> arguments.getFirst().type().isText() ? arguments.getFirst() : null;
      case "date_trunc" -> arguments.size() == 3 ? arguments.getLast() : null;
      default -> null;
    };
  }

  private static void defineDates(Library library) {
    library.define("+", DATE, DATE, INTEGER).as(a -> plusDays(a.integer(0), a.integer(1)));
    library.define("+", DATE, INTEGER, DATE).as(a -> plusDays(a.integer(1), a.integer(0)));
    library.define("-", DATE, DATE, INTEGER).as(a -> plusDays(a.integer(0), -a.integer(1)));
    library.define("-", INTEGER, DATE, DATE).as(a -> difference(a, "dates"));
    library
        .define("+", TIMESTAMP, DATE, INTERVAL)
        .as(a -> plus(DateTimes.timestamp(a.integer(0), 0), a.interval(1), Zone.UTC));
    library
        .define("+", TIMESTAMP, INTERVAL, DATE)
        .as(a -> plus(DateTimes.timestamp(a.integer(1), 0), a.interval(0), Zone.UTC));
    library
        .define("-", TIMESTAMP, DATE, INTERVAL)
        .as(a -> plus(DateTimes.timestamp(a.integer(0), 0), a.interval(1).negated(), Zone.UTC));
    library.define("date", DATE, DATE).as(a -> a.value(0));
    library.define("isfinite", BOOLEAN, DATE).as(a -> isFinite(a.integer(0)));
    library.define("make_date", DATE, INTEGER, INTEGER, INTEGER).as(TimeFunctions::makeDate);
    library
        .define("make_timestamp", TIMESTAMP, INTEGER, INTEGER, INTEGER, INTEGER, INTEGER, DOUBLE)
        .revised(Revisions.whenArgument(5, Double.class, seconds -> seconds > 60))
        .as(TimeFunctions::makeTimestamp);
    library
        .define("extract", NUMERIC, TEXT, DATE)
        .revised(TimeFields.whenRevised(Type.DATE))
        .as(a -> TimeFields.of(a, Type.DATE, a.integer(1), Zone.UTC));
    library
        .define("date_part", DOUBLE, TEXT, DATE)
        .revised(TimeFields.whenRevised(Type.TIMESTAMP))
        .as(
            floating(a ->
                TimeFields.of(a, Type.TIMESTAMP, DateTimes.timestamp(a.integer(1), 0), Zone.UTC)));
  }

  private static void defineTimestamps(Library library, Kind kind, Volatility zoned) {
    Function<Arguments, Zone> zone = a -> kind == TIMESTAMP ? Zone.UTC : a.zone();
    library
        .define("+", kind, kind, INTERVAL)
        .volatility(zoned)
        .as(a -> plus(a.integer(0), a.interval(1), zone.apply(a)));
    library
        .define("+", kind, INTERVAL, kind)
        .volatility(zoned)
        .as(a -> plus(a.integer(1), a.interval(0), zone.apply(a)));
    library
        .define("-", kind, kind, INTERVAL)
        .volatility(zoned)
        .as(a -> plus(a.integer(0), a.interval(1).negated(), zone.apply(a)));
    library
        .define("-", INTERVAL, kind, kind)
        .as(a -> {
          long micros = difference(a, "timestamps");
          return Interval.of(0, micros / MICROS_PER_DAY, micros % MICROS_PER_DAY);
        });
    library.define("isfinite", BOOLEAN, kind).as(a -> isFinite(a.integer(0)));
    library
        .define("date", DATE, kind)
        .volatility(zoned)
        .as(a -> DateTimes.dateOf(DateTimes.toLocal(a.integer(0), zone.apply(a))));
    library
        .define("date_trunc", kind, TEXT, kind)
        .volatility(zoned)
        .as(a -> TimeFields.truncate(a.text(0), a.integer(1), zone.apply(a)));
    library
        .define("date_bin", kind, INTERVAL, kind, kind)
        .revised(Revisions.whenArgument(2, Long.class, origin -> origin < FIRST_ORDINARY_ORIGIN))
        .as(a -> bin(a.interval(0), a.integer(1), a.integer(2), a.revised()));
    library
        .define("age", INTERVAL, kind, kind)
        .volatility(zoned)
        .as(a ->
            age(
                DateTimes.toLocal(a.integer(0), zone.apply(a)),
                DateTimes.toLocal(a.integer(1), zone.apply(a))));
    library
        .define("age", INTERVAL, kind)
        .stable()
        .as(a ->
            age(
                DateTimes.timestamp(DateTimes.dateOf(DateTimes.toLocal(a.now(), a.zone())), 0),
                DateTimes.toLocal(a.integer(0), zone.apply(a))));
    library
        .define("to_char", TEXT, kind, TEXT)
        .revised(NEEDS_ESCAPES)
        .stable()
        .as(a ->
            (isFinite(a.integer(0)) && !a.text(1).isEmpty())
                ? TimeTemplate.format(
                    a.text(1),
                    DateTimes.localDateTime(DateTimes.toLocal(a.integer(0), zone.apply(a))),
                    a.sessionRevised(),
                    a.revised(),
                    a)
                : null);
    defineExtract(
        library, kind, zoned, a -> TimeFields.of(a, a.type(1), a.integer(1), zone.apply(a)));
  }

  private static void defineIntervals(Library library) {
    library.define("+", INTERVAL, INTERVAL, INTERVAL).as(a -> a.interval(0).plus(a.interval(1)));
    library
        .define("-", INTERVAL, INTERVAL, INTERVAL)
        .as(a -> a.interval(0).plus(a.interval(1).negated()));
    library.define("-", INTERVAL, INTERVAL).as(a -> a.interval(0).negated());
    library
        .define("*", INTERVAL, INTERVAL, DOUBLE)
        .as(a -> a.interval(0).scaled(unit -> unit * a.floating(1)));
    library
        .define("*", INTERVAL, DOUBLE, INTERVAL)
        .as(a -> a.interval(1).scaled(unit -> unit * a.floating(0)));
    library.define("/", INTERVAL, INTERVAL, DOUBLE).as(a -> a.interval(0).dividedBy(a.floating(1)));
    library
        .define("justify_interval", INTERVAL, INTERVAL)
        .revised(_ -> true)
        .as(a -> justify(a.interval(0), a.revised()));
    library
        .define("to_date", DATE, TEXT, TEXT)
        .revised(NEEDS_ESCAPES)
        .stable()
        .as(a -> DateTimes.dateOf(read(a)));
    library
        .define("to_timestamp", TIMESTAMPTZ, TEXT, TEXT)
        .revised(NEEDS_ESCAPES)
        .stable()
        .as(a -> DateTimes.toInstant(read(a), a.zone()));
    defineExtract(
        library,
        INTERVAL,
        Volatility.IMMUTABLE,
        a -> TimeFields.ofInterval(a.text(0), a.interval(1)));
  }

  private static void defineExtract(
      Library library, Kind source, Volatility volatility, Signature.Body extract) {
    Predicate<List<Expr>> revised =
        source == INTERVAL ? _ -> false : TimeFields.whenRevised(Type.of(source));
    library
        .define("extract", NUMERIC, TEXT, source)
        .volatility(volatility)
        .revised(revised)
        .as(extract);
    library
        .define("date_part", DOUBLE, TEXT, source)
        .volatility(volatility)
        .revised(revised)
        .as(floating(extract));
  }

  private static Signature.Body floating(Signature.Body extract) {
    return a -> extract.apply(a) instanceof BigDecimal number ? number.doubleValue() : null;
  }

  private static long read(Arguments a) {
    return a.sessionRevised()
        ? TemplateReader.read(a.text(1), a.text(0), a.revised(), a)
        : TimeTemplate.readOriginally(a.text(1), a.text(0), a);
  }

  private static long plusDays(long date, long days) {
    return isFinite(date) ? DateTimes.checkedDate(date + days) : date;
  }

  private static long difference(Arguments a, String what) {
    long difference = LongMath.saturatedSubtract(a.integer(0), a.integer(1));
    if (!isFinite(a.integer(0)) || !isFinite(a.integer(1)) || !isFinite(difference)) {
      throw outOfRange("cannot subtract infinite " + what);
    }
    return difference;
  }

  /** Months and days move the zone's clock, and the rest moves real time. */
  private static long plus(long timestamp, Interval interval, Zone zone) {
    if (!isFinite(timestamp)) {
      return timestamp;
    }
    if (interval.months() != 0) {
      LocalDateTime local = DateTimes.localDateTime(DateTimes.toLocal(timestamp, zone));
      timestamp =
          DateTimes.toInstant(DateTimes.timestamp(local.plusMonths(interval.months())), zone);
    }
    if (interval.days() != 0) {
      LocalDateTime local = DateTimes.localDateTime(DateTimes.toLocal(timestamp, zone));
      timestamp = DateTimes.toInstant(DateTimes.timestamp(local.plusDays(interval.days())), zone);
    }
    return DateTimes.plus(timestamp, interval.micros());
  }

  /** Subtracts field by field. A borrowed month has the length of the earlier time's month. */
  private static Interval age(long later, long earlier) {
    if (!isFinite(later) || !isFinite(earlier)) {
      throw outOfRange("timestamp out of range");
    }
    if (later < earlier) {
      return age(/* later= */ earlier, /* earlier= */ later).negated();
    }
    LocalDate to = DateTimes.localDate(DateTimes.dateOf(later));
    LocalDate from = DateTimes.localDate(DateTimes.dateOf(earlier));
    long micros = Math.floorMod(later, MICROS_PER_DAY) - Math.floorMod(earlier, MICROS_PER_DAY);
    int days = to.getDayOfMonth() - from.getDayOfMonth() - (micros < 0 ? 1 : 0);
    int months =
        (to.getYear() - from.getYear()) * 12
            + to.getMonthValue()
            - from.getMonthValue()
            - (days < 0 ? 1 : 0);
    return new Interval(
        months,
        Math.floorMod(days, days < 0 ? from.lengthOfMonth() : Integer.MAX_VALUE),
        Math.floorMod(micros, MICROS_PER_DAY));
  }

  private static long bin(Interval stride, long timestamp, long origin, boolean revised) {
    if (!isFinite(timestamp)) {
      return timestamp;
    }
    if (stride.months() != 0) {
      throw SqlException.unsupported("date_bin with an interval of months or years");
    }
    if (stride.span().signum() <= 0
        || stride.span().bitLength() >= Long.SIZE - 1
        || !isFinite(origin)) {
      throw outOfRange("stride or origin out of range");
    }
    if (revised && !isFinite(LongMath.saturatedSubtract(timestamp, origin))) {
      throw Interval.outOfRange();
    }
    long length = stride.span().longValue();
    return DateTimes.plus(
        timestamp,
        -Math.floorMod(Math.floorMod(timestamp, length) - Math.floorMod(origin, length), length));
  }

  private static long fromUnixSeconds(double seconds) {
    if (Double.isNaN(seconds)) {
      throw outOfRange("timestamp cannot be NaN");
    }
    long micros = (long) Math.rint((seconds - DateTimes.UNIX_SECONDS) * MICROS_PER_SECOND);
    return Double.isInfinite(seconds) ? micros : DateTimes.plus(0, micros);
  }

  private static long makeDate(Arguments a) {
    int year = (int) a.integer(0);
    return DateTimes.date(Math.abs(year), year < 0, (int) a.integer(1), (int) a.integer(2));
  }

  private static Interval justify(Interval interval, boolean revised) {
    Interval justified = Interval.ofSpan(interval.span());
    if (revised && Math.abs(justified.days()) >= Interval.DAYS_PER_MONTH) {
      throw outOfRange("interval out of range");
    }
    return justified;
  }

  private static long makeTimestamp(Arguments a) {
    long micros =
        Double.isNaN(a.floating(5)) ? -1 : (long) Math.rint(a.floating(5) * MICROS_PER_SECOND);
    if (a.revised() && micros > 60 * MICROS_PER_SECOND) {
      throw DateTimes.fieldOutOfRange();
    }
    return DateTimes.timestamp(
        makeDate(a), DateTimes.timeOfDay(a.integer(3), a.integer(4), micros));
  }

  private static SqlException outOfRange(String message) {
    return new SqlException(SqlState.DATETIME_FIELD_OVERFLOW, message);
  }
}
