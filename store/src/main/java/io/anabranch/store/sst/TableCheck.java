package io.anabranch.store.sst;

import io.anabranch.base.Caching;
import java.nio.file.Path;

/**
 * Checks the parts of a table that RocksDB's own check does not call damaged: the partitions of the
 * filter, which it skips, and the footer, for which it has other errors.
 */
public final class TableCheck {
  private TableCheck() {}

  /** Blocks. */
  public static void verify(Path table) {
    try (BlockFile file = new BlockFile(table, Caching.CACHED)) {
      Format.Handle filter = file.contents().filter();
      if (filter != null) {
        Encoder partition = new Encoder();
        for (BlockReader index = new BlockReader().load(file, filter); index.hasNext(); ) {
          file.read(index.nextHandle(), partition);
        }
      }
    }
  }
}
