package io.anabranch.shard.state;

import com.google.common.hash.Hashing;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.base.WireException;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.store.Snapshot;
import io.anabranch.store.Store;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeId;
import io.anabranch.store.TreeReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Collection;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What some trees held on this replica, just before each of the last entries that named them. The
 * notes outlast a restart, since a peer that builds late may ask for them hours afterwards.
 */
public final class TreeDigests {
  private static final Logger LOG = LoggerFactory.getLogger(TreeDigests.class);
  private static final int KEPT = 1024;

  /** The sum over some trees. */
  public record Digest(long count, long hash, long misfits) {}

  private record Saved(NavigableMap<Long, Digest> byIndex) {}

  private final Executor offLoop;
  private final @Nullable Path file;
  private final NavigableMap<Long, CompletableFuture<Optional<Digest>>> byIndex =
      new ConcurrentSkipListMap<>();

  private volatile boolean abstains;

  /** Keeps the notes in memory alone. */
  public TreeDigests(Executor offLoop) {
    this(offLoop, null);
  }

  /** Digests are read by the executor, since that takes longer the more trees there are. */
  public TreeDigests(Executor offLoop, @Nullable Path file) {
    this.offLoop = offLoop;
    this.file = file;
    if (file != null && Files.exists(file)) {
      try {
        Wire.decode(Saved.class, Bytes.wrap(Files.readAllBytes(file)))
            .byIndex()
            .forEach((index, digest) ->
                byIndex.put(index, CompletableFuture.completedFuture(Optional.of(digest))));
      } catch (IOException | WireException e) {
        LOG.warn("Going on without {}: {}", file, e.toString());
      }
    }
  }

  /** Gives nothing if the entry was not applied to this store, or a tree was missing. */
  public CompletableFuture<Optional<Digest>> at(long logIndex) {
    return byIndex
        .getOrDefault(logIndex, CompletableFuture.completedFuture(Optional.empty()))
        .thenApply(digest -> digest.filter(_ -> !abstains));
  }

  /** Gives no note until the store is replaced. */
  public void abstain() {
    abstains = true;
  }

  /** Notes the trees as they are now, if they have all their rows, and returns whether it did. */
  public boolean note(long logIndex, Collection<TreeId> trees, Store store, ShardRole role) {
    if (trees.isEmpty()
        || !Trees.complete(store, trees)
        || !Collections.disjoint(trees, store.absentTrees())
        || role.hasLostRows()) {
      return false;
    }
    Snapshot snapshot = store.snapshot();
    CompletableFuture<Optional<Digest>> digest =
        CompletableFuture.supplyAsync(
                () -> {
                  try (snapshot) {
                    return Optional.of(sum(snapshot, trees));
                  }
                },
                offLoop)
            .exceptionally(_ -> Optional.empty());
    byIndex.put(logIndex, digest);
    digest.thenRunAsync(this::save, offLoop);
    if (byIndex.size() > KEPT) {
      byIndex.pollFirstEntry();
    }
    return true;
  }

  /** Forgets every note, because the store that they describe was replaced. */
  public void clear() {
    if (!byIndex.isEmpty()) {
      byIndex.clear();
      offLoop.execute(this::save);
    }
    abstains = false;
  }

  private synchronized void save() {
    if (file == null) {
      return;
    }
    var done = new TreeMap<Long, Digest>();
    byIndex.forEach(
        (index, digest) -> digest.getNow(Optional.empty()).ifPresent(sum -> done.put(index, sum)));
    try {
      // A note that is torn or lost only leaves one comparison out, so it is worth no sync.
      Path draft = file.resolveSibling(file.getFileName() + ".draft");
      Files.write(draft, Wire.encode(Saved.class, new Saved(done)).array());
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Could not save {}: {}", file, e.toString());
    }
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
