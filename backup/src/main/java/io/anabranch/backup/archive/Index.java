package io.anabranch.backup.archive;

import io.anabranch.base.version.VersionGate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Some moments that can be restored. It is written after all that they need.
 *
 * @param age how long the backup had run, by clocks that nobody sets
 * @param saved by shard
 * @param version that the cluster was writing, or null before 6
 * @param turn the {@link Turn} in which it was written, or null before version 7
 */
public record Index(
    Duration age,
    List<LogEnd> saved,
    List<Point> points,
    @Nullable Integer version,
    @Nullable Long turn) {

  /** Makes one with the version that this cluster writes. */
  public Index(Duration age, List<LogEnd> saved, List<Point> points, @Nullable Long turn) {
    this(age, saved, points, VersionGate.used(), turn);
  }

  /**
   * One moment.
   *
   * @param positions by shard, where the entries with the stamp or a lower one end
   * @param lastNumber no id that the catalog had given out is higher
   * @param records the catalog's, in its own encoding
   */
  public record Point(
      long stamp,
      Instant time,
      List<Long> positions,
      long lastNumber,
      Blob counters,
      Blob records) {
    /** Returns whether writes may lie between this moment and the next that neither stands for. */
    public boolean lapsesBefore(Point next) {
      return !Timeline.areNear(time, next.time) && !positions.equals(next.positions);
    }
  }

  /** What {@link Point#counters} holds. */
  public record Counters(Map<Long, Long> byId) {}
}
