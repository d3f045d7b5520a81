package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.LargeWork;
import io.anabranch.base.QuietDisk;
import io.anabranch.store.rocks.Span;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Copies the entries on one side of a key into a new table. Only the block that holds that key is
 * written anew. The others are checked and counted, and copied as they are stored.
 */
final class TableCut {
  /** The side that is kept. */
  enum Side {
    BELOW,
    AT_AND_ABOVE
  }

  /**
   * The new table.
   *
   * @param first its lowest key, with the tag, and likewise {@code last}
   */
  record Rest(long bytes, Bytes first, Bytes last) {}

  /** An entry of an index. */
  private record Listed(Bytes key, Format.Handle block) {}

  private static final LargeWork LARGE_BLOCKS = new LargeWork(1 << 20, 512 << 20);

  private final BlockFile indexes;
  private final BlockFile data;
  private final BlockOutput output;
  private final BlockReader entries = new BlockReader();
  private final Encoder first = new Encoder();
  private final Encoder last = new Encoder();
  private final byte[] key;
  private final Side side;
  private long blocks;
  private long count;
  private long deletions;
  private long keyBytes;
  private long valueBytes;

  private TableCut(BlockFile indexes, BlockFile data, BlockOutput output, Bytes key, Side side) {
    this.indexes = indexes;
    this.data = data;
    this.output = output;
    this.key = key.array();
    this.side = side;
  }

  /** Writes a durable table. The source must have entries on that side. Blocks. */
  static Rest write(Path source, Bytes key, Side side, Path target, Caching caching) {
    try (var indexes = new BlockFile(source, Caching.CACHED);
        var data = new BlockFile(source, caching);
        var output = new BlockOutput(target, caching, QuietDisk.PIECE_BYTES)) {
      return LARGE_BLOCKS.run(new TableCut(indexes, data, output, key, side)::write);
    }
  }

  private Rest write() {
    BlockFile.Contents contents = indexes.contents();
    data.contents();
    if (contents.deletedRanges() != null) {
      throw new IllegalArgumentException("a table that deletes ranges cannot be cut");
    }
    List<List<Listed>> partitions = copyData(contents);
    output.endData();

    NamedBlock names = new NamedBlock();
    NamedBlock properties = NamedBlock.read(indexes, contents.properties());
    long dataBytes = output.offset();
    if (contents.filter() != null) {
      // It also knows the keys that are gone, which costs a few needless reads.
      List<Listed> filters = new ArrayList<>();
      for (Listed filter : list(contents.filter())) {
        filters.add(new Listed(filter.key(), indexes.copy(filter.block(), output)));
      }
      names.handle(Format.FILTER, writeIndex(filters));
    }
    long indexStart = output.offset();
    List<Listed> written = new ArrayList<>();
    for (List<Listed> partition : partitions) {
      written.add(new Listed(partition.getLast().key(), writeIndex(partition)));
    }
    Format.Handle top = writeIndex(written);
    properties
        .newIdentity()
        .number("rocksdb.data.size", dataBytes)
        .number("rocksdb.tail.start.offset", dataBytes)
        .number("rocksdb.filter.size", indexStart - dataBytes)
        .number("rocksdb.index.partitions", partitions.size())
        .number("rocksdb.top-level.index.size", top.size())
        .number("rocksdb.index.size", output.offset() - indexStart)
        .number("rocksdb.num.data.blocks", blocks)
        // A compaction fails unless it reads just so many.
        .number("rocksdb.num.entries", count)
        .number("rocksdb.deleted.keys", deletions)
        .number("rocksdb.raw.key.size", keyBytes)
        .number("rocksdb.raw.value.size", valueBytes);
    names.handle(Format.PROPERTIES, properties.write(output));
    output.finish(names.write(output), top);
    return new Rest(output.offset(), Bytes.wrap(first.copy()), Bytes.wrap(last.copy()));
  }

  /** An index entry's key is at or above every key of its block, and not above any of the next. */
  private List<List<Listed>> copyData(BlockFile.Contents contents) {
    int tagBytes = contents.indexKeysTagged() ? Format.TAG_BYTES : 0;
    List<List<Listed>> partitions = new ArrayList<>();
    boolean beforeEdge = true;
    for (Listed partition : list(contents.index())) {
      List<Listed> kept = new ArrayList<>();
      for (Listed each : list(partition.block())) {
        Consumer<Format.Handle> keep = block -> kept.add(new Listed(each.key(), block));
        if (beforeEdge && !isBelow(each.key().array(), each.key().length() - tagBytes)) {
          beforeEdge = false;
          rewrite(each.block(), keep);
        } else if (beforeEdge == (side == Side.BELOW)) {
          keep.accept(copy(each.block()));
        }
      }
      if (!kept.isEmpty()) {
        partitions.add(kept);
        blocks += kept.size();
      }
    }
    return partitions;
  }

  private Format.Handle copy(Format.Handle block) {
    for (entries.load(data, block); entries.hasNext(); ) {
      entries.next();
      countEntry();
    }
    last.length(0).bytes(entries.key(), 0, entries.keyLength());
    return data.copy(block, output);
  }

  private void rewrite(Format.Handle block, Consumer<Format.Handle> keep) {
    var rest = new BlockWriter(Format.RESTART_INTERVAL);
    for (entries.load(data, block); entries.hasNext(); ) {
      entries.next();
      if (isBelow(entries.key(), entries.keyLength() - Format.TAG_BYTES) == (side == Side.BELOW)) {
        countEntry();
        last.length(0).bytes(entries.key(), 0, entries.keyLength());
        rest.add(last.copy(), new Encoder().bytes(entries.value(new Span()).copy().array()));
      }
    }
    if (rest.size() > 0) {
      rest.finish();
      keep.accept(output.addCompressed(rest));
    }
  }

  private void countEntry() {
    if (count++ == 0) {
      first.bytes(entries.key(), 0, entries.keyLength());
    }
    deletions += entries.key()[entries.keyLength() - Format.TAG_BYTES] == Format.DELETION ? 1 : 0;
    keyBytes += entries.keyLength();
    valueBytes += entries.valueLength();
  }

  private boolean isBelow(byte[] other, int length) {
    return Arrays.compareUnsigned(other, 0, length, key, 0, key.length) < 0;
  }

  private List<Listed> list(Format.Handle index) {
    List<Listed> all = new ArrayList<>();
    for (var reader = new BlockReader().load(indexes, index); reader.hasNext(); ) {
      Format.Handle block = reader.nextHandle();
      all.add(new Listed(Bytes.wrap(Arrays.copyOf(reader.key(), reader.keyLength())), block));
    }
    return all;
  }

  private Format.Handle writeIndex(List<Listed> listed) {
    var index = new BlockWriter(1);
    listed.forEach(each -> index.add(each.key().array(), each.block()));
    Encoder block = index.finish();
    return output.add(block.array(), block.length());
  }
}
