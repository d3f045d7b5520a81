package io.anabranch.model.type;

import com.google.common.base.CharMatcher;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads and prints intervals, in PostgreSQL's own style or ISO 8601's. */
final class IntervalText {
  private static final String NUMBER = "[+-]?(?:\\d{1,20}(?:\\.\\d{0,20})?|\\.\\d{1,20})";
  private static final Pattern ITEM =
      Pattern.compile(
          "\\G\\s*(?:(?<sign>[+-]?)(?:(?<hours>\\d{1,12}):(?<minutes>\\d\\d?)(?::(?<seconds>\\d\\d?(?:\\.\\d{0,20})?))?|(?<years>\\d{1,9})-(?<months>\\d\\d?))|(?<number>"
              + NUMBER
              + ")\\s*(?<unit>[a-z]*))(?![\\d.:]|(?<=\\d)-)");
  private static final Pattern ISO =
      Pattern.compile(
          "p(?=.)(?:(N)y)?(?:(N)m)?(?:(N)w)?(?:(N)d)?(?:t(?:(N)h)?(?:(N)m)?(?:(N)s)?)?"
              .replace("N", NUMBER));
  private static final Pattern ISO_LIKE_A_DATE =
      Pattern.compile("p(\\d{4})-?(\\d\\d)-?(\\d\\d)t(\\d\\d):?(\\d\\d):?(\\d\\d(?:\\.\\d+)?)");

  /** ISO 8601's form allows neither lower case nor spaces. */
  private static final CharMatcher ISO_LETTERS = CharMatcher.anyOf("PYMWDTHS0123456789+-.:");

  /** A clock of two parts is hours and minutes, unless it has a fraction. */
  private static final Pattern MINUTES_FIRST = Pattern.compile("(?<![\\d:.])\\d\\d?:\\d\\d?\\.");

  /** A number without a unit is days only if hours follow. */
  private static final Pattern HOURS =
      Pattern.compile("\\s*[+-]?[\\d.]+(?::|\\s*(?:h|hrs?|hours?)\\b)");

  private static final List<TimeUnitName> ISO_UNITS =
      List.of(
          TimeUnitName.YEAR,
          TimeUnitName.MONTH,
          TimeUnitName.WEEK,
          TimeUnitName.DAY,
          TimeUnitName.HOUR,
          TimeUnitName.MINUTE,
          TimeUnitName.SECOND);
  private static final BigDecimal SIXTY = BigDecimal.valueOf(60);

  private final String original;

  /** False for a stored expression that must go on reading as {@link OriginalTimes} describes. */
  private final boolean revised;

  private final Set<TimeUnitName> seen = EnumSet.noneOf(TimeUnitName.class);
  private Interval total = Interval.ZERO;

  private IntervalText(String original, boolean revised) {
    this.revised = revised;
    this.original = original;
  }

  static Interval parse(String text, boolean revised) {
    try {
      return new IntervalText(text, revised)
          .read(revised ? respelled(text) : text.strip().toLowerCase(Locale.ROOT));
    } catch (ArithmeticException e) {
      throw fieldOverflow(text);
    }
  }

  /** Rewrites the rarer spellings as common ones. */
  private static String respelled(String text) {
    String lower = text.strip().toLowerCase(Locale.ROOT);
    Matcher iso = ISO_LIKE_A_DATE.matcher(lower);
    return iso.matches()
        ? iso.replaceFirst("p$1y$2m$3dt$4h$5m$6s")
        : MINUTES_FIRST
            .matcher(lower.replace(',', ' ').replace("- ", "-").replace("+ ", "+").strip())
            .replaceFirst("0:$0");
  }

  private Interval read(String text) {
    Matcher iso = ISO.matcher(text);
    if (iso.matches()) {
      if (revised && !ISO_LETTERS.matchesAllOf(original)) {
        throw invalid();
      }
      for (int i = 0; i < ISO_UNITS.size(); i++) {
        if (iso.group(i + 1) != null) {
          add(new BigDecimal(iso.group(i + 1)), ISO_UNITS.get(i));
        }
      }
      return total;
    }
    boolean ago = text.endsWith(" ago");
    String items =
        text.substring(text.startsWith("@") ? 1 : 0, text.length() - (ago ? " ago".length() : 0))
            .strip();
    Matcher item = ITEM.matcher(items);
    int end = 0;
    while (item.find()) {
      end = item.end();
      if (revised
          && end < items.length()
          && "".equals(item.group("unit"))
          && !HOURS.matcher(items).region(end, items.length()).lookingAt()) {
        throw invalid();
      }
      addItem(item, end == items.length());
    }
    if (end == 0 || end < items.length()) {
      throw invalid();
    }
    return ago ? total.negated() : total;
  }

  private void addItem(Matcher item, boolean last) {
    String sign = item.group("sign");
    if (item.group("hours") != null) {
      BigDecimal minutes = new BigDecimal(sign + item.group("minutes"));
      BigDecimal seconds =
          new BigDecimal(sign + Objects.requireNonNullElse(item.group("seconds"), "0"));
      if (minutes.abs().compareTo(SIXTY) >= 0 || seconds.abs().compareTo(SIXTY) > 0) {
        throw fieldOverflow(original);
      }
      add(new BigDecimal(sign + item.group("hours")), TimeUnitName.HOUR);
      add(minutes, TimeUnitName.MINUTE);
      add(revised ? seconds.setScale(6, RoundingMode.HALF_EVEN) : seconds, TimeUnitName.SECOND);
      claimFractions();
    } else if (item.group("years") != null) {
      if (revised && Integer.parseInt(item.group("months")) > 11) {
        throw fieldOverflow(original);
      }
      add(new BigDecimal(sign + item.group("years")), TimeUnitName.YEAR);
      add(new BigDecimal(sign + item.group("months")), TimeUnitName.MONTH);
    } else {
      String unit = item.group("unit").isEmpty() ? (last ? "second" : "day") : item.group("unit");
      BigDecimal count = new BigDecimal(item.group("number"));
      TimeUnitName named =
          TimeUnitName.of(unit)
              .filter(known -> known != TimeUnitName.QUARTER)
              .orElseThrow(this::invalid);
      add(count, named);
      if (named == TimeUnitName.SECOND && count.stripTrailingZeros().scale() > 0) {
        claimFractions();
      }
    }
  }

  /** After a clock or a fraction of a second, the smaller units count as given. */
  private void claimFractions() {
    if (revised) {
      add(BigDecimal.ZERO, TimeUnitName.MILLISECOND);
      add(BigDecimal.ZERO, TimeUnitName.MICROSECOND);
    }
  }

  /** A fraction of a year rounds to months. One of a month or a day spills into the next unit. */
  private void add(BigDecimal count, TimeUnitName unit) {
    if (!seen.add(unit)) {
      throw invalid();
    }
    Interval length = unit.length();
    BigDecimal months = count.multiply(BigDecimal.valueOf(length.months()));
    if (length.months() > 1) {
      months = months.setScale(0, RoundingMode.HALF_EVEN);
    }
    BigDecimal days =
        spill(months, Interval.DAYS_PER_MONTH)
            .add(count.multiply(BigDecimal.valueOf(length.days())));
    BigDecimal micros =
        spill(days, DateTimes.MICROS_PER_DAY)
            .add(count.multiply(BigDecimal.valueOf(length.micros())));
    total =
        total.plus(
            new Interval(
                months.toBigInteger().intValueExact(),
                days.toBigInteger().intValueExact(),
                micros.setScale(0, RoundingMode.HALF_DOWN).longValueExact()));
  }

  private static BigDecimal spill(BigDecimal amount, long factor) {
    return amount.remainder(BigDecimal.ONE).multiply(BigDecimal.valueOf(factor));
  }

  private SqlException invalid() {
    return new SqlException(
        SqlState.INVALID_DATETIME_FORMAT,
        "invalid input syntax for type interval: \"" + original + "\"");
  }

  private static SqlException fieldOverflow(String text) {
    return new SqlException(
        SqlState.INTERVAL_FIELD_OVERFLOW, "interval field value out of range: \"" + text + "\"");
  }

  static String formatIso(Interval interval) {
    long minute = 60 * DateTimes.MICROS_PER_SECOND;
    long minutes = interval.micros() / minute;
    String date =
        isoPart(interval.months() / 12, 0, "Y")
            + isoPart(interval.months() % 12, 0, "M")
            + isoPart(interval.days(), 0, "D");
    String time =
        isoPart(minutes / 60, 0, "H")
            + isoPart(minutes % 60, 0, "M")
            + isoPart(interval.micros() % minute, 6, "S");
    if (time.isEmpty()) {
      return date.isEmpty() ? "PT0S" : "P" + date;
    }
    return "P" + date + "T" + time;
  }

  private static String isoPart(long amount, int scale, String unit) {
    return amount == 0
        ? ""
        : BigDecimal.valueOf(amount, scale).stripTrailingZeros().toPlainString() + unit;
  }

  static String format(Interval interval) {
    List<String> parts = new ArrayList<>();
    int[] amounts = {interval.months() / 12, interval.months() % 12, interval.days()};
    String[] units = {" year", " mon", " day"};
    String plus = "";
    for (int i = 0; i < amounts.length; i++) {
      if (amounts[i] != 0) {
        parts.add(
            (amounts[i] > 0 ? plus : "") + amounts[i] + units[i] + (amounts[i] == 1 ? "" : "s"));
        plus = amounts[i] < 0 ? "+" : "";
      }
    }
    if (interval.micros() != 0 || parts.isEmpty()) {
      parts.add(
          DateTimeText.appendClock(
                  new StringBuilder(interval.micros() < 0 ? "-" : plus), interval.micros())
              .toString());
    }
    return String.join(" ", parts);
  }
}
