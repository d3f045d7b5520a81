package io.anabranch.store;

import io.anabranch.base.Caching;
import io.anabranch.store.sst.TableCheck;
import java.nio.file.Path;

/**
 * Does as much of {@link Storage#verify} as one of a checkpoint's files allows by itself.
 *
 * @param checkpointBytes the size of them all. A small checkpoint is read into the page cache.
 */
public record FileCheck(String file, long checkpointBytes) {
  /** Checks on this thread, and throws a {@link StoreException} for damage. Blocks. */
  public void runHere() {
    if (file.endsWith(".sst")) {
      Path table = Path.of(file);
      TableCheck.verify(table, Caching.of(checkpointBytes, table), _ -> {});
    }
  }
}
