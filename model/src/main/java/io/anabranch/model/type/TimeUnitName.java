package io.anabranch.model.type;

import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/** The units that interval literals, date_trunc and extract name, with their spellings. */
public enum TimeUnitName {
  MICROSECOND(0, 0, 1, "us usec usecs microseconds"),
  MILLISECOND(0, 0, 1000, "ms msec msecs milliseconds"),
  SECOND(0, 0, DateTimes.MICROS_PER_SECOND, "s sec secs seconds"),
  MINUTE(0, 0, DateTimes.MICROS_PER_MINUTE, "m min mins minutes"),
  HOUR(0, 0, DateTimes.MICROS_PER_HOUR, "h hr hrs hours"),
  DAY(0, 1, 0, "d days"),
  WEEK(0, 7, 0, "w weeks"),
  MONTH(1, 0, 0, "mon mons months"),
  QUARTER(3, 0, 0, "qtr"),
  YEAR(12, 0, 0, "y yr yrs years"),
  DECADE(120, 0, 0, "dec decs decades"),
  CENTURY(1200, 0, 0, "c cent centuries"),
  MILLENNIUM(12_000, 0, 0, "mil mils millennia");

  private static final Map<String, TimeUnitName> BY_SPELLING = new HashMap<>();

  static {
    for (TimeUnitName unit : values()) {
      BY_SPELLING.put(unit.name().toLowerCase(Locale.ROOT), unit);
      for (String spelling : unit.spellings.split(" ")) {
        BY_SPELLING.put(spelling, unit);
      }
    }
  }

  private final int months;
  private final int days;
  private final long micros;
  private final String spellings;

  TimeUnitName(int months, int days, long micros, String spellings) {
    this.months = months;
    this.days = days;
    this.micros = micros;
    this.spellings = spellings;
  }

  public static Optional<TimeUnitName> of(String spelling) {
    return Optional.ofNullable(BY_SPELLING.get(spelling.toLowerCase(Locale.ROOT)));
  }

  public Interval length() {
    return new Interval(months, days, micros);
  }
}
