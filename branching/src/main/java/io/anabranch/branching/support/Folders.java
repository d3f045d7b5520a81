package io.anabranch.branching.support;

import io.anabranch.base.DurableFiles;
import io.anabranch.net.Done;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** File work that checkpoints need on both sides of a seed. It blocks, so it is not for a loop. */
public final class Folders {
  private Folders() {}

  /**
   * Takes trees from a checkpoint through hard links, so that the files which others are copying do
   * not change.
   */
  public static void stage(Store store, Path checkpoint, Map<TreeId, TreeId> trees) {
    Path links = checkpoint.resolveSibling(checkpoint.getFileName() + ".open");
    delete(links);
    try {
      DurableFiles.createFolder(links);
      for (Path file : list(checkpoint)) {
        Files.createLink(links.resolve(file.getFileName()), file);
      }
      try (Store.Donor donor = store.openDonor(links)) {
        donor.stage(trees);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      delete(links);
    }
  }

  public static void create(Path folder) {
    try {
      DurableFiles.createFolder(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static List<Path> list(Path folder) {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Done delete(Path folder) {
    try {
      DurableFiles.delete(folder);
      return Done.DONE;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
