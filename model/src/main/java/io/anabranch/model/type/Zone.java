package io.anabranch.model.type;

import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;

/**
 * How far a zone's clocks are ahead of UTC, in seconds. Times are in seconds since 1970. The JDK's
 * ZoneId cannot stand in for it, since that takes no rules but its own and no offset over 18 hours.
 */
public interface Zone {
  Zone UTC = new Fixed(0);

  int offsetAt(long instant);

  /**
   * Returns the offset of a clock reading. As in PostgreSQL, one that was skipped takes the offset
   * from before the change, and one that was repeated the offset from after it.
   */
  int offsetOfReading(long reading);

  static Zone of(ZoneId id) {
    return of(id.getRules());
  }

  static Zone of(ZoneRules rules) {
    return rules.isFixedOffset()
        ? new Fixed(rules.getOffset(Instant.EPOCH).getTotalSeconds())
        : new Changing(rules);
  }

  /** A zone that follows a region's rules. */
  interface OfRegion extends Zone {
    /** Returns the zone as it would be if its region had other rules. */
    Zone following(ZoneRules other);
  }

  /** A zone whose offset never changes. */
  record Fixed(int offset) implements Zone {
    @Override
    public int offsetAt(long instant) {
      return offset;
    }

    @Override
    public int offsetOfReading(long reading) {
      return offset;
    }
  }

  /** A zone with a history of changes. */
  record Changing(ZoneRules rules) implements OfRegion {
    @Override
    public Zone following(ZoneRules other) {
      return new Changing(other);
    }

    @Override
    public int offsetAt(long instant) {
      return rules.getOffset(Instant.ofEpochSecond(instant)).getTotalSeconds();
    }

    @Override
    public int offsetOfReading(long reading) {
      LocalDateTime time = LocalDateTime.ofEpochSecond(reading, 0, ZoneOffset.UTC);
      ZoneOffsetTransition change = rules.getTransition(time);
      return (change != null && change.isOverlap()
              ? change.getOffsetAfter()
              : rules.getOffset(time))
          .getTotalSeconds();
    }
  }
}
