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
 */
public record ProductionTables(Tables current, @Nullable Shadow shadow, long lastCutId) {
  public static final ProductionTables NONE = new ProductionTables(Tables.NONE, null, 0);

  /** A change that is being built, and the tables that it will give. */
  public record Shadow(SchemaChange change, Tables tables) {}

  /** Applies one entry of the change log, other than a commit. */
  public ProductionTables after(LogEvent event, ForestDraft draft) {
    return switch (event) {
      case LogEvent.Commit _ -> throw new IllegalArgumentException("a commit changes only rows");
      case LogEvent.Marker(long cutId) ->
          new ProductionTables(current, shadow, Math.max(cutId, lastCutId));
      case LogEvent.BuildStarted(SchemaChange change) ->
          new ProductionTables(
              current, new Shadow(change, current.shadow(draft, change)), lastCutId);
      case LogEvent.BuildCancelled _ -> new ProductionTables(current, null, lastCutId);
      case LogEvent.Swapped _ ->
          new ProductionTables(pending().tables().promote(draft), null, lastCutId);
    };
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
