package io.anabranch.net.files;

import java.nio.file.Path;

/** Hears how a fetch goes, from several threads at once. */
@FunctionalInterface
public interface FetchListener {
  /** Hears the bytes held so far. */
  void holds(long bytes);

  /**
   * Gets each file once it is whole, while it is still in the page cache and others are arriving.
   * It may block, and what it throws ends the fetch. A folder that was whole already gives none.
   */
  default void arrived(Path file) {}
}
