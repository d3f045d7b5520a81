package io.anabranch.model.expr;

import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Zone;

/**
 * What a session adds to an expression's meaning.
 *
 * @param now the timestamp that now() gives
 */
public record Environment(long now, String timeZone) {
  /** For expressions that are immutable, and so never look. */
  public static final Environment DEFAULT = new Environment(0, "UTC");

  public static Environment at(long epochMillis, String timeZone) {
    return new Environment(DateTimes.ofEpochMillis(epochMillis), timeZone);
  }

  public Zone zone() {
    return TimeZones.parse(timeZone);
  }
}
