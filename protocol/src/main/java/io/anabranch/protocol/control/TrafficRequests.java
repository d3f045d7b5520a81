package io.anabranch.protocol.control;

import io.anabranch.base.WireTag;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.Request;
import io.anabranch.protocol.control.SessionRequests.Viewer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What production's gateways are asked about the statements that they have run. No answer holds a
 * value of a user's.
 */
public final class TrafficRequests {
  /** The version from which these may be sent. */
  public static final int VERSION = 7;

  private TrafficRequests() {}

  /** Lists the statements that the viewer may see. */
  public record ListStatements(Viewer viewer) implements Request<StatementList> {}

  /** One gateway's statements. The same user and text may come several times. */
  public record StatementList(List<Counted> statements) {}

  /** A statement, and what one user's runs of it add up to. */
  public record Counted(String user, String sql, Totals totals) {}

  /** What runs add up to. The last ended at so many milliseconds since 1970. */
  public record Totals(long calls, long rows, long nanos, long longestNanos, long lastMillis) {
    public static final Totals NONE = new Totals(0, 0, 0, 0, 0);

    public Totals plus(Totals other) {
      return new Totals(
          calls + other.calls,
          rows + other.rows,
          nanos + other.nanos,
          Math.max(longestNanos, other.longestNanos),
          Math.max(lastMillis, other.lastMillis));
    }
  }

  /** Reads how often each index has been used. */
  public record ReadScans() implements Request<Scans> {}

  /** Counts of the runs whose plan reads through an index or a primary key, or a whole table. */
  public record Scans(Map<IndexId, Long> ofIndexes, Map<TableId, Long> ofTables) {}

  /**
   * Plans the gateway's statements before and after a change. It answers within a moment, and goes
   * on where it was when it is asked again.
   *
   * @param reverts whether the change undoes a merge, and so fills nothing
   * @param within if given, only the statements that have run this recently
   */
  public record Check(
      Schema before, SchemaChange change, boolean reverts, @Nullable Duration within)
      implements Request<Checked> {}

  /**
   * What a gateway has found.
   *
   * @param sinceMillis from when it has counted, in milliseconds since 1970
   * @param forgotten how many statements it has dropped for lack of room
   * @param unplanned the statements that name what changes, and could not be planned without values
   * @param pending those that it has not come to yet
   */
  public record Checked(
      List<Found> findings, long sinceMillis, long forgotten, int unplanned, int pending) {}

  /**
   * One finding for one user's statement.
   *
   * @param holds whether it holds a merge while the statement is still run
   * @param age since the last run, by the gateway's clock
   */
  public record Found(Harm harm, boolean holds, String reason, Counted statement, Duration age) {}

  /** What a change does to a statement, from worst to least. */
  public enum Harm {
    @WireTag(0x71a001)
    BREAKS,
    @WireTag(0x71a002)
    STALE,
    @WireTag(0x71a003)
    CHANGES,
    @WireTag(0x71a004)
    SLOWER
  }
}
