package io.anabranch.model.expr;

import io.anabranch.model.type.DateTimes;
import io.anabranch.model.type.IsoIntervals;
import io.anabranch.model.type.OriginalTimes;
import io.anabranch.model.type.TimeZones;
import io.anabranch.model.type.Zone;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a session adds to an expression's meaning.
 *
 * @param now the timestamp that now() gives
 * @param revision of the rules by which zones and times are read; see {@link Revisions}
 * @param statementStart what statement_timestamp() gives, or null for the same as now()
 * @param isoIntervals true if intervals print as in ISO 8601. It is null otherwise, and in all that
 *     is stored
 */
public record Environment(
    long now,
    String timeZone,
    @Nullable Integer revision,
    @Nullable Long statementStart,
    @Nullable Boolean isoIntervals) {
  /** For expressions that are immutable, and so never look. */
  public static final Environment DEFAULT = new Environment(0, "UTC");

  public Environment(long now, String timeZone) {
    this(now, timeZone, Revisions.CURRENT, null, null);
  }

  public static Environment at(long epochMillis, String timeZone) {
    return new Environment(DateTimes.ofEpochMillis(epochMillis), timeZone);
  }

  /** Returns the environment of a statement that starts now, within this one's transaction. */
  public Environment ofStatement(long epochMillis) {
    return new Environment(
        now, timeZone, revision, Math.max(now, DateTimes.ofEpochMillis(epochMillis)), isoIntervals);
  }

  /** Returns the same moment under a session's present settings. */
  public Environment withSettings(String zone, boolean iso) {
    return timeZone.equals(zone) && iso == (isoIntervals != null)
        ? this
        : new Environment(now, zone, revision, statementStart, iso ? Boolean.TRUE : null);
  }

  /**
   * Returns the present time while a statement runs. A stored expression has no statement, and must
   * give every replica the same value.
   */
  long clock() {
    return statementStart == null
        ? now
        : Math.max(
            statementStart,
            DateTimes.ofEpochMillis(0) + ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
  }

  public Zone zone() {
    Zone zone =
        revision == null
            ? new OriginalTimes(OriginalTimes.zoneNamed(timeZone))
            : TimeZones.ofSession(timeZone);
    return isoIntervals == null ? zone : new IsoIntervals(zone);
  }

  /** Returns the name under which a session gets this zone today. */
  public String zoneName() {
    return zone() instanceof OriginalTimes(Zone.Fixed offset)
            && Revisions.changedZone(timeZone, TimeZones::ofSession)
        ? TimeZones.nameOf(offset)
        : timeZone;
  }
}
