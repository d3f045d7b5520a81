package io.anabranch.branching.mirror;

import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.placement.Tables;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The mirror of one production shard.
 *
 * @param step the last of the catalog's steps that was taken
 * @param tables null until the first seed is adopted
 * @param seed the copy under way; the old tables answer until it is adopted
 */
public record MirrorState(
    long step,
    boolean wanted,
    long nextId,
    @Nullable ProductionTables tables,
    @Nullable Seed seed) {
  static final MirrorState NONE = new MirrorState(0, false, 1, null, null);

  /**
   * One generation of the mirror, while its files are copied.
   *
   * @param tables the checkpoint's tables, under this shard's tree ids
   * @param trees this shard's id for each of the checkpoint's trees
   */
  public record Seed(
      long generation,
      FeedRequests.Checkpoint checkpoint,
      Tables tables,
      Map<TreeId, TreeDef> definitions,
      Map<TreeId, TreeId> trees) {
    public Set<TreeId> localTrees() {
      return definitions.keySet();
    }
  }
}
