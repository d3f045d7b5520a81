package io.anabranch.branching.log;

import io.anabranch.base.WireTag;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one position of a shard's change log records. */
public sealed interface LogEvent {
  /** One transaction's changes on this shard, or a slice of a large one's. */
  @WireTag(0xf6a88b)
  record Commit(List<RowChange> changes) implements LogEvent {}

  /**
   * A backfill has begun to rely on a table's key mark, or that has changed since. Only a restore
   * needs to know.
   */
  @WireTag(0x6b3d02)
  record KeyMarked(TableId table, @Nullable Long mark) implements LogEvent {
    /** Returns the marks that stand after this. */
    public Map<TableId, Long> applyTo(Map<TableId, Long> marks) {
      Map<TableId, Long> next = new HashMap<>(marks);
      next.compute(table, (_, _) -> mark);
      return Map.copyOf(next);
    }
  }

  /** This shard's place in a cut. */
  @WireTag(0x0fc330)
  record Marker(long cutId) implements LogEvent {}

  /**
   * Production began to build shadows, so mirrors build alongside.
   *
   * @param switchId names the build in later events; null for at most one pending build
   * @param keepsRows true if no table is copied where no stored byte must change
   */
  @WireTag(0x48ffc4)
  record BuildStarted(SchemaChange change, @Nullable Long switchId, @Nullable Boolean keepsRows)
      implements LogEvent {}

  /** Production gave up the build. */
  @WireTag(0xc5e735)
  record BuildCancelled(@Nullable Long switchId) implements LogEvent {}

  /** The build became production's schema. */
  @WireTag(0x257fda)
  record Swapped(@Nullable Long switchId) implements LogEvent {}

  /**
   * A transaction committed that is too large for one entry. This is its position. Its changes
   * follow as commits of their own, among those of other transactions.
   */
  @WireTag(0x3b1c57)
  record LargeBegun() implements LogEvent {}

  /** All the changes of one large transaction have been logged. */
  @WireTag(0x91e0a4)
  record LargeEnded() implements LogEvent {}
}
