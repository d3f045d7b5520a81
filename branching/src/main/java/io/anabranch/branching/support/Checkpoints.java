package io.anabranch.branching.support;

import io.anabranch.base.Folders;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** File work on the folder of a checkpoint, on either side of a seed. */
public final class Checkpoints {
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

  /** Does the same without reading any file again, for files that are known to be sound. */
  public static void stageSound(Store store, Path checkpoint, Map<TreeId, TreeId> trees) {
    Set<String> all =
        Folders.list(checkpoint).stream()
            .map(file -> file.getFileName().toString())
            .collect(Collectors.toSet());
    stage(store, checkpoint, all, trees);
  }

  static Path links(Path checkpoint) {
    return checkpoint.resolveSibling(checkpoint.getFileName() + ".open");
  }
}
