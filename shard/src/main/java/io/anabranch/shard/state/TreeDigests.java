package io.anabranch.shard.state;

import com.google.common.hash.Hashing;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** What some trees held on this replica, just before each of the last entries that named them. */
public final class TreeDigests {
  private static final int KEPT = 1024;

  /** The sum over some trees. */
  public record Digest(long count, long hash, long misfits) {}

  private final Executor offLoop;
  private final NavigableMap<Long, CompletableFuture<Optional<Digest>>> byIndex = new TreeMap<>();

  /** Digests are read by the executor, since that takes longer the more trees there are. */
  public TreeDigests(Executor offLoop) {
    this.offLoop = offLoop;
  }

  /** Gives nothing if the entry was not applied since the store opened, or a tree was missing. */
  public CompletableFuture<Optional<Digest>> at(long logIndex) {
    return byIndex.getOrDefault(logIndex, CompletableFuture.completedFuture(Optional.empty()));
  }

  /** Notes the trees as they are now, if they are complete, and returns whether it did. */
  public boolean note(long logIndex, Collection<TreeId> trees, Store store) {
    if (trees.isEmpty() || !Trees.complete(store, trees)) {
      return false;
    }
    Snapshot snapshot = store.snapshot();
    byIndex.put(
        logIndex,
        CompletableFuture.supplyAsync(
                () -> {
                  try (snapshot) {
                    return Optional.of(sum(snapshot, trees));
                  }
                },
                offLoop)
            .exceptionally(_ -> Optional.empty()));
    if (byIndex.size() > KEPT) {
      byIndex.pollFirstEntry();
    }
    return true;
  }

  /** Forgets every note, because the store that they describe was replaced. */
  public void clear() {
    byIndex.clear();
  }

  private static Digest sum(StoreReader store, Collection<TreeId> trees) {
    long count = 0;
    long hash = 0;
    long misfits = 0;
    for (TreeId id : trees) {
      TreeReader tree = store.tree(id, null);
      count += tree.count();
      misfits += tree.misfitCount();
      hash +=
          Hashing.farmHashFingerprint64()
              .newHasher()
              .putLong(id.value())
              .putLong(tree.digest())
              .hash()
              .asLong();
    }
    return new Digest(count, hash, misfits);
  }
}
