package io.anabranch.net.files;

import io.anabranch.base.worker.WorkerTask;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Hears how a fetch goes, from several threads at once. */
@FunctionalInterface
public interface FetchListener {
  /** Hears the bytes held so far. */
  void holds(long bytes);

  /**
   * Gets each file once it is whole, while others are arriving. It may block, and what it throws
   * ends the fetch. A folder that was whole already gives none.
   */
  default void arrived(Path file) {}

  /** Takes the place of {@link #arrived} for a file that the worker fetched, and can go on with. */
  default void streamed(Path file, Consumer<WorkerTask<?>> worker) {
    arrived(file);
  }
}
