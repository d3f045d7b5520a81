package io.anabranch.shard.state;

import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The digests that this replica noted at the last few {@link ShardCommand.Digest} entries. */
public final class TreeDigests {
  private static final int KEPT = 64;

  /** What one tree held. */
  public record Digest(long count, long hash, long misfits) {}

  private final NavigableMap<Long, List<Digest>> byIndex = new TreeMap<>();

  /** Returns the digests, or null if the entry is not applied, or the trees were not complete. */
  public @Nullable List<Digest> at(long logIndex) {
    return byIndex.get(logIndex);
  }

  void note(long logIndex, List<TreeId> trees, Store store) {
    if (Trees.complete(store, trees)) {
      byIndex.put(
          logIndex,
          trees.stream()
              .map(tree -> store.tree(tree, null))
              .map(tree -> new Digest(tree.count(), tree.digest(), tree.misfitCount()))
              .toList());
      if (byIndex.size() > KEPT) {
        byIndex.pollFirstEntry();
      }
    }
  }
}
