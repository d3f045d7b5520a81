package io.anabranch.model.type;

/**
 * The zone of a session whose IntervalStyle is iso_8601. All that prints a value for a session is
 * given its zone, so the style travels with that.
 */
public record IsoIntervals(Zone zone) implements Zone {
  @Override
  public int offsetAt(long instant) {
    return zone.offsetAt(instant);
  }

  @Override
  public int offsetOfReading(long reading) {
    return zone.offsetOfReading(reading);
  }
}
