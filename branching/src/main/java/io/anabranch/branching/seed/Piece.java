package io.anabranch.branching.seed;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.anabranch.base.Folders;
import io.anabranch.net.files.FileManifest;
import io.anabranch.store.FileCheck;
import io.anabranch.store.TreeId;
import io.anabranch.store.sst.Layers;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Some of a checkpoint's files, which are copied together into one folder. Any thread. */
final class Piece {
  private static final Logger LOG = LoggerFactory.getLogger(Piece.class);

  final FileManifest manifest;
  final Path folder;

  /** This shard's id for each of the lender's trees whose entries are in these files. */
  final Map<TreeId, TreeId> trees;

  final Set<TreeId> ownTrees;
  final long bytes;
  private final Set<String> verified = ConcurrentHashMap.newKeySet();
  private final AtomicLong held = new AtomicLong();
  private volatile @Nullable Layers layers;
  private volatile List<String> order = List.of();
  private volatile boolean mixes = true;

  /** How many files this and its like had when they last left a gap. For the copy's task. */
  private int filesWithAGap;

  Piece(FileManifest manifest, Path folder, Map<TreeId, TreeId> trees) {
    this.manifest = manifest;
    this.folder = folder;
    this.trees = trees;
    ownTrees = Set.copyOf(trees.values());
    bytes = manifest.totalBytes();
  }

  boolean hasAny(Set<TreeId> ours) {
    return ownTrees.stream().anyMatch(ours::contains);
  }

  boolean isBegun() {
    return held.get() > 0;
  }

  long bytesLeft() {
    return bytes - held.get();
  }

  /** Returns about how much is missing of it and a later checkpoint's like, taken together. */
  long bytesLeftBeside(Piece later) {
    long alone = Math.min(bytesLeft(), later.bytesLeft());
    Layers theirs = later.layers;
    return theirs == null || !later.mixes
        ? alone
        : Math.clamp(
            bytesLeft() + later.bytesLeft() - later.bytes + theirs.bytesSentTwice(), 0, alone);
  }

  /** Takes the bytes held, and returns by how many that is more than ever before. */
  long reach(long now) {
    return Math.max(0, now - held.getAndAccumulate(now, Math::max));
  }

  /**
   * Learns from its checkpoint's head which keys its files have, and so from which end they are to
   * come. A piece of which that cannot be learned is of use only whole. Blocks.
   */
  void readLayers(Piece head, boolean fromLowestKey) {
    if (layers == null && mixes && !equals(head)) {
      try {
        Layers read = Layers.read(head.folder, names());
        order = fromLowestKey ? read.fromLowestKey() : read.fromHighestKey();
        layers = read;
      } catch (IOException e) {
        LOG.warn("A table must come from one lender: {}", e.toString());
        mixes = false;
      }
    }
  }

  private Set<String> names() {
    return Set.copyOf(Lists.transform(manifest.files(), FileManifest.Entry::name));
  }

  /** Returns the files in the order in which they are to come. */
  List<FileManifest.Entry> inOrder() {
    var byName = Maps.uniqueIndex(manifest.files(), FileManifest.Entry::name);
    List<String> names = order;
    return names.isEmpty() ? manifest.files() : names.stream().map(byName::get).toList();
  }

  /**
   * Returns the family that its checked files make with an earlier piece's, unless one is whole.
   */
  Optional<Layers.Mix> completes(Piece earlier) {
    Layers own = layers;
    Layers theirs = earlier.layers;
    int count = verified.size() + earlier.verified.size();
    if (own == null || theirs == null || !canMix() || !earlier.canMix() || count == filesWithAGap) {
      return Optional.empty();
    }
    filesWithAGap = count;
    return theirs.mix(earlier.verifiedFiles(), own, verifiedFiles());
  }

  private boolean canMix() {
    return mixes && !verified.isEmpty() && verified.size() < manifest.files().size();
  }

  /** Notes that it did not fit with another checkpoint's files, which proves nothing against it. */
  void keepUnmixed() {
    mixes = false;
  }

  Set<String> verifiedFiles() {
    return Set.copyOf(verified);
  }

  /** Checks each file once, however often the copy is resumed. */
  void check(Path file, long seedBytes) {
    String name = file.getFileName().toString();
    if (!verified.contains(name)) {
      new FileCheck(file.toAbsolutePath().toString(), seedBytes).runHere();
      verified.add(name);
    }
  }

  /**
   * Checks the files that were here before a restart, and deletes those of other pieces, which
   * release 0.5.0 may have left. Blocks.
   */
  void checkRest(long seedBytes) {
    Set<String> own = names();
    for (Path file : Folders.list(folder)) {
      if (own.contains(file.getFileName().toString())) {
        check(file, seedBytes);
      } else {
        Folders.delete(file);
      }
    }
  }

  void forget() {
    verified.clear();
    held.set(0);
  }
}
