package io.anabranch.branching.placement;

import io.anabranch.branching.log.LogEvent;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.store.Batch;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Production's tables on one shard and the switch under way, as production and its mirror hold
 * them.
 *
 * @param largeCommits how many large commits have begun and not ended, or null for none
 */
public record ProductionTables(
    Tables current, @Nullable Shadow shadow, long lastCutId, @Nullable Integer largeCommits) {
  public static final ProductionTables NONE = new ProductionTables(Tables.NONE, null, 0, null);

  /** A change that is being built, and the tables that it will give. */
  public record Shadow(SchemaChange change, Tables tables) {}

  /** Applies one entry of the change log, other than a commit. */
  public ProductionTables after(LogEvent event, ForestDraft draft) {
    return switch (event) {
      case LogEvent.Commit _ -> throw new IllegalArgumentException("a commit changes only rows");
      case LogEvent.Marker(long cutId) ->
          new ProductionTables(current, shadow, Math.max(cutId, lastCutId), largeCommits);
      case LogEvent.BuildStarted(SchemaChange change) -> begin(change, draft, false);
      case LogEvent.BuildCancelled _ ->
          new ProductionTables(current, null, lastCutId, largeCommits);
      case LogEvent.Swapped _ ->
          new ProductionTables(pending().tables().promote(draft), null, lastCutId, largeCommits);
      case LogEvent.LargeBegun _ -> withLargeCommits(largeCommitsOpen() + 1);
      case LogEvent.LargeEnded _ -> withLargeCommits(largeCommitsOpen() - 1);
    };
  }

  /** Starts a switch, whose shadows may keep the indexes that the change does not touch. */
  public ProductionTables begin(SchemaChange change, ForestDraft draft, boolean keepsIndexes) {
    Shadow started = new Shadow(change, current.shadow(draft, change, keepsIndexes));
    return new ProductionTables(current, started, lastCutId, largeCommits);
  }

  /** While this is above zero, the trees hold part of a transaction. */
  public int largeCommitsOpen() {
    return largeCommits == null ? 0 : largeCommits;
  }

  private ProductionTables withLargeCommits(int count) {
    return new ProductionTables(current, shadow, lastCutId, count == 0 ? null : count);
  }

  public void write(Batch batch, List<RowChange> changes) {
    for (RowChange change : changes) {
      batch.write(
          current.placement(change.table()).rows(), change.key(), change.before(), change.after());
    }
  }

  public Shadow pending() {
    return Objects.requireNonNull(shadow, "no switch is under way");
  }

  public long version() {
    return current.schema().version();
  }

  /** Returns the trees that only the pending switch uses. */
  public Set<TreeId> shadowTrees() {
    if (shadow == null) {
      return Set.of();
    }
    Set<TreeId> trees = shadow.tables().trees();
    trees.removeAll(current.trees());
    return trees;
  }

  public Set<TreeId> trees() {
    Set<TreeId> trees = current.trees();
    trees.addAll(shadowTrees());
    return trees;
  }
}
