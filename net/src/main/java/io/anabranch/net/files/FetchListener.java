package io.anabranch.net.files;

import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;

/** Hears how a fetch goes, from several threads at once. */
@FunctionalInterface
public interface FetchListener {
  /** Hears the bytes held so far. */
  void holds(long bytes);

  /**
   * Returns a manifest's files in the order in which they are to come. RocksDB numbers the files of
   * one flush at random, so a simulation could not repeat a copy that went by name.
   */
  default List<FileManifest.Entry> inOrder(FileManifest manifest) {
    return manifest.files().stream()
        .sorted(Comparator.comparingLong(FileManifest.Entry::bytes).reversed())
        .toList();
  }

  /**
   * Gets each file once it is whole, while others are arriving. It may block, and what it throws
   * ends the fetch. A folder that was whole already gives none.
   */
  default void arrived(Path file) {}

  /** Hears that a file has come on a line, before {@link #arrived} does. */
  default void streamed(Path file) {}
}
