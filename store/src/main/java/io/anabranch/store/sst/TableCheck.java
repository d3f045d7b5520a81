package io.anabranch.store.sst;

import java.nio.file.Path;
import java.util.function.IntConsumer;
import io.anabranch.base.Caching;
/**
 * Checks a table's footer and every block, and decompresses only its indexes. RocksDB's own check
 * skips the filter, and does not call a bad footer damaged.
 */
public final class TableCheck {
  private TableCheck() {}

  /** Tells the listener the size of each block. Blocks. */
  public static void verify(Path table, Caching caching, IntConsumer checked) {
    // Each keeps what it has read ahead, and the indexes lie far from their blocks.
    try (var indexes = new BlockFile(table, Caching.CACHED);
        var data = new BlockFile(table, caching)) {
      BlockFile.Contents contents = indexes.contents();
      data.contents();
      var blocks = new BlockReader();
      for (var partitions = new BlockReader().load(indexes, contents.index()); partitions.hasNext(); ) {
        for (blocks.load(indexes, partitions.nextHandle()); blocks.hasNext(); ) {
          check(data, blocks.nextHandle(), checked);
        }
      }
      if (contents.filter() != null) {
        for (blocks.load(indexes, contents.filter()); blocks.hasNext(); ) {
          check(indexes, blocks.nextHandle(), checked);
        }
      }
      if (contents.deletedRanges() != null) {
        check(indexes, contents.deletedRanges(), checked);
      }
    }
  }

  private static void check(BlockFile file, Format.Handle block, IntConsumer checked) {
    file.check(block);
    checked.accept(block.size());
  }
}
