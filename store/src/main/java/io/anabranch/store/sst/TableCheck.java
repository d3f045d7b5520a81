package io.anabranch.store.sst;

import io.anabranch.base.Caching;
import java.nio.file.Path;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;

/**
 * Checks a table's footer and every block, and decompresses only its indexes. RocksDB's own check
 * skips the filter, and does not call a bad footer damaged.
 */
public final class TableCheck {
  private TableCheck() {}

  /** Tells the listener the size of each block. Blocks. */
  public static void verify(Path table, Caching caching, IntConsumer checked) {
    forEachBlock(
        table,
        caching,
        (data, block) -> {
          data.check(block);
          checked.accept(block.size());
        });
  }

  /** Leaves the blocks of entries to the caller, and checks all others. */
  static void forEachBlock(
      Path table, Caching caching, BiConsumer<BlockFile, Format.Handle> action) {
    // Each keeps what it has read ahead, and the indexes lie far from their blocks.
    try (var indexes = new BlockFile(table, Caching.CACHED);
        var data = new BlockFile(table, caching)) {
      BlockFile.Contents contents = indexes.contents();
      data.contents();
      var blocks = new BlockReader();
      for (var partitions = new BlockReader().load(indexes, contents.index());
          partitions.hasNext(); ) {
        for (blocks.load(indexes, partitions.nextHandle()); blocks.hasNext(); ) {
          action.accept(data, blocks.nextHandle());
        }
      }
    }
    verifyUnscanned(table);
  }

  private static void verifyUnscanned(Path table) {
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
