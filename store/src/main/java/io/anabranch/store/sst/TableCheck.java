package io.anabranch.store.sst;

import io.anabranch.base.Caching;
import java.nio.file.Path;
import java.util.function.IntConsumer;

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
      for (var partitions = new BlockReader().load(indexes, contents.index());
          partitions.hasNext(); ) {
        for (blocks.load(indexes, partitions.nextHandle()); blocks.hasNext(); ) {
          Format.Handle block = blocks.nextHandle();
          data.check(block);
          checked.accept(block.size());
        }
      }
    }
    verifyUnscanned(table);
  }

  /** Checks the blocks that a scan of all entries may leave out. Blocks. */
  public static void verifyUnscanned(Path table) {
    try (var file = new BlockFile(table, Caching.CACHED)) {
      BlockFile.Contents contents = file.contents();
      if (contents.filter() != null) {
        for (var blocks = new BlockReader().load(file, contents.filter()); blocks.hasNext(); ) {
          file.check(blocks.nextHandle());
        }
      }
      if (contents.deletedRanges() != null) {
        file.check(contents.deletedRanges());
      }
    }
  }
}
