package io.anabranch.branching.support;

import io.anabranch.base.Folders;
import io.anabranch.base.Scheduler;
import io.anabranch.net.Done;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** File work on the folder of a checkpoint, on either side of a seed. */
public final class Checkpoints {
  private static final long FREED_BYTES_PER_MILLI = 48 << 10;

  private Checkpoints() {}

  /**
   * Takes trees from a checkpoint through hard links, so that the files which others are copying do
   * not change. Blocks.
   */
  public static void stage(
      Store store, Path checkpoint, Set<String> verifiedFiles, Map<TreeId, TreeId> trees) {
    Path links = links(checkpoint);
    Folders.delete(links);
    try {
      Folders.create(links);
      for (Path file : Folders.list(checkpoint)) {
        Files.createLink(links.resolve(file.getFileName()), file);
      }
      try (Store.Donor donor = store.openDonor(links, verifiedFiles)) {
        donor.stage(trees);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      Folders.delete(links);
    }
  }

  private static Path links(Path checkpoint) {
    return checkpoint.resolveSibling(checkpoint.getFileName() + ".open");
  }

  /**
   * Starts to delete a checkpoint, if it exists. After a long copy it holds the last link to many
   * files that compaction has replaced, and the log's syncs would wait while the disk freed them
   * all.
   */
  public static void retire(Path checkpoint, Scheduler scheduler) {
    Path trash = checkpoint.resolveSibling("trash-" + checkpoint.getFileName());
    scheduler.spawn(
        "retire-checkpoint",
        () -> {
          for (Path file : scheduler.await(scheduler.offload(() -> moveAside(checkpoint, trash)))) {
            long freed = scheduler.await(scheduler.offload(() -> unlink(file)));
            scheduler.sleep(Duration.ofMillis(freed / FREED_BYTES_PER_MILLI));
          }
          return Done.DONE;
        });
  }

  /** Returns what there is to delete, in order. */
  private static List<Path> moveAside(Path checkpoint, Path trash) {
    // A crash at the end of staging leaves these.
    Folders.delete(links(checkpoint));
    return checkpoint.toFile().renameTo(trash.toFile())
        ? Stream.concat(Folders.list(trash).stream(), Stream.of(trash)).toList()
        : List.of();
  }

  /** Returns the bytes that this frees. */
  private static long unlink(Path file) {
    try {
      long freed = Files.getAttribute(file, "unix:nlink").equals(1) ? Files.size(file) : 0;
      Files.delete(file);
      return freed;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
