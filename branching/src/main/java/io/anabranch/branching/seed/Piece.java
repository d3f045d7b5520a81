package io.anabranch.branching.seed;

import com.google.common.collect.Lists;
import io.anabranch.base.Folders;
import io.anabranch.net.files.FileManifest;
import io.anabranch.store.FileCheck;
import io.anabranch.store.TreeId;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** Some of a checkpoint's files, which are copied together into one folder. Any thread. */
final class Piece {
  final FileManifest manifest;
  final Path folder;

  /** This shard's id for each of the lender's trees whose entries are in these files. */
  final Map<TreeId, TreeId> trees;

  final long bytes;
  private final Set<String> verified = ConcurrentHashMap.newKeySet();
  private final AtomicLong held = new AtomicLong();

  Piece(FileManifest manifest, Path folder, Map<TreeId, TreeId> trees) {
    this.manifest = manifest;
    this.folder = folder;
    this.trees = trees;
    bytes = manifest.totalBytes();
  }

  boolean hasAny(Set<TreeId> ours) {
    return trees.values().stream().anyMatch(ours::contains);
  }

  long bytesLeft() {
    return bytes - held.get();
  }

  /** Takes the bytes held, and returns whether that is more than ever before. */
  boolean reach(long now) {
    return held.getAndAccumulate(now, Math::max) < now;
  }

  Set<String> verifiedFiles() {
    return Set.copyOf(verified);
  }

  /** Checks each file once, however often the copy is resumed. */
  void check(Path file, long seedBytes, Consumer<? super FileCheck> run) {
    String name = file.getFileName().toString();
    if (!verified.contains(name)) {
      run.accept(new FileCheck(file.toAbsolutePath().toString(), seedBytes));
      verified.add(name);
    }
  }

  /**
   * Checks the files that were here before a restart, and deletes those of other pieces, which a
   * lender's trial may have left. Blocks.
   */
  void checkRest(long seedBytes) {
    Set<String> own = Set.copyOf(Lists.transform(manifest.files(), FileManifest.Entry::name));
    for (Path file : Folders.list(folder)) {
      if (own.contains(file.getFileName().toString())) {
        check(file, seedBytes, FileCheck::runHere);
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
