package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.QuietDisk;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.Tuning;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes the entries of one space, which come in order, as a table that RocksDB can ingest. */
public final class TableWriter implements AutoCloseable {
  private static final int PARTITION_BYTES = 4 << 10;
  private static final int SHORT_KEY_BYTES = 64;
  private static final int EXTERNAL_FILE_VERSION = 2;

  /** A piece of the index or the filter, and a key at or above all that it covers. */
  private record Partition(Bytes lastKey, Bytes content) {}

  private final BlockOutput output;
  private final BlockWriter data = new BlockWriter(Format.RESTART_INTERVAL);
  private final BlockWriter index = new BlockWriter(1);
  private final @Nullable FilterWriter filter;

  /** RocksDB expects the partitions of each kind side by side, so they wait for the end. */
  private final List<Partition> indexPartitions = new ArrayList<>();

  private final List<Partition> filterPartitions = new ArrayList<>();

  private final long slot;

  /** The last key, after its space's prefix. */
  private final Encoder key = new Encoder();

  private long entries;
  private long blocks;
  private long indexBytes;
  private int topBytes;
  private int largestBlock;
  private long entryBytes;

  /** Starts a file. A filter pays only where keys are looked up one by one. */
  public TableWriter(Path file, long slot, boolean filtered, Caching caching) {
    this.slot = slot;
    key.bytes(Keys.of(slot).array());
    filter = filtered ? new FilterWriter(slot) : null;
    // A task has one file of rows open, but may have dozens for its indexes.
    output = new BlockOutput(file, caching, QuietDisk.PIECE_BYTES / (filtered ? 1 : 2));
  }

  /** Adds a chunk's entries, up to but not including the one at {@code to}. */
  public void add(Chunk chunk, int from, int to) {
    while (from < to) {
      if (data.size() >= Tuning.BLOCK_BYTES) {
        endBlock(separator(chunk, from), PARTITION_BYTES);
      }
      int end = data.add(slot, chunk, from, to, sharedWithLast(chunk, from), Tuning.BLOCK_BYTES);
      if (filter != null) {
        filter.add(chunk, from, end);
      }
      key.length(Space.PREFIX_BYTES)
          .bytes(chunk.data(), chunk.start(end - 1), chunk.keyLength(end - 1));
      entries += end - from;
      entryBytes += chunk.start(end) - chunk.start(from);
      from = end;
    }
  }

  private int sharedWithLast(Chunk chunk, int entry) {
    if (lastKey(new Span()).compareTo(chunk.key(entry, new Span())) >= 0) {
      throw BlockWriter.outOfOrder(chunk, entry);
    }
    return Arrays.mismatch(
        key.array(),
        Space.PREFIX_BYTES,
        key.length(),
        chunk.data(),
        chunk.start(entry),
        chunk.split(entry));
  }

  /** Shows the last key that was added. */
  public Span lastKey(Span into) {
    return into.set(key.array(), Space.PREFIX_BYTES, key.length() - Space.PREFIX_BYTES);
  }

  /** Returns the bytes of the index and its keys, which stay on the heap until the file ends. */
  public long heldBytes() {
    return indexBytes;
  }

  /** Returns the size of the largest block, which may be the index of the partitions. */
  public int readerBytes() {
    return Math.max(largestBlock, topBytes);
  }

  /**
   * Returns a key that is at or above the last, and below the next entry's. For a long key that is
   * a prefix of the next, where there is one, or the index would be as large as the data.
   */
  private byte[] separator(Chunk chunk, int next) {
    int length = sharedWithLast(chunk, next) + 1;
    if (key.length() <= SHORT_KEY_BYTES || length >= chunk.keyLength(next)) {
      return key.copy();
    }
    return new Encoder()
        .bytes(key.array(), 0, Space.PREFIX_BYTES)
        .bytes(chunk.data(), chunk.start(next), length)
        .copy();
  }

  /** Writes the data block, and ends the partitions that have reached a size. */
  private void endBlock(byte[] lastKey, int partitionBytes) {
    Encoder block = data.finish();
    largestBlock = Math.max(largestBlock, block.length());
    indexBytes += lastKey.length;
    index.add(lastKey, output.addCompressed(data));
    data.clear();
    blocks++;
    if (index.size() >= partitionBytes) {
      indexPartitions.add(new Partition(Bytes.wrap(lastKey), Bytes.wrap(index.finish().copy())));
      index.clear();
      topBytes += lastKey.length;
      indexBytes += lastKey.length;
    }
    if (filter != null && filter.size() >= partitionBytes) {
      filterPartitions.add(new Partition(Bytes.wrap(lastKey), Bytes.wrap(filter.finish())));
    }
  }

  /** Makes the file, which must have an entry, whole and durable. */
  public void finish() {
    endBlock(key.copy(), 0);
    output.endData();
    NamedBlock names = new NamedBlock();
    NamedBlock properties = properties().number("rocksdb.data.size", output.offset());
    properties.number("rocksdb.tail.start.offset", output.offset());
    if (filter != null) {
      long start = output.offset();
      names.handle(Format.FILTER, write(filterPartitions));
      properties
          .text("rocksdb.filter.policy", Format.FILTER_POLICY)
          .number("rocksdb.num.filter_entries", entries)
          .number("rocksdb.filter.size", output.offset() - start);
    }
    long indexStart = output.offset();
    Format.Handle top = write(indexPartitions);
    properties
        .number("rocksdb.index.partitions", indexPartitions.size())
        .number("rocksdb.top-level.index.size", top.size())
        .number("rocksdb.index.size", output.offset() - indexStart);
    names.handle(Format.PROPERTIES, properties.write(output));
    output.finish(names.write(output), top);
  }

  /** Returns where the index of the partitions is. */
  private Format.Handle write(List<Partition> partitions) {
    BlockWriter top = new BlockWriter(1);
    for (Partition partition : partitions) {
      byte[] content = partition.content().array();
      top.add(partition.lastKey().array(), output.add(content, content.length));
    }
    Encoder block = top.finish();
    return output.add(block.array(), block.length());
  }

  private NamedBlock properties() {
    return new NamedBlock()
        .put(Format.INDEX_TYPE, new Encoder().fixed32(Format.TWO_LEVEL_INDEX))
        .number(Format.INDEX_KEYS_UNTAGGED, 1)
        .number(Format.INDEX_VALUES_UNSIZED, 1)
        .put("rocksdb.external_sst_file.version", new Encoder().fixed32(EXTERNAL_FILE_VERSION))
        .put("rocksdb.external_sst_file.global_seqno", new Encoder().fixed64(0))
        .text("rocksdb.block.based.table.whole.key.filtering", "1")
        .text("rocksdb.block.based.table.decoupled.partitioned.filters", "1")
        .text("rocksdb.comparator", "leveldb.BytewiseComparator")
        .text("rocksdb.compression", "LZ4")
        .newIdentity()
        .number("rocksdb.format.version", Tuning.TABLE_VERSION)
        .number("rocksdb.key.largest.seqno", 0)
        .number("rocksdb.key.smallest.seqno", 0)
        .number("rocksdb.num.data.blocks", blocks)
        .number("rocksdb.num.entries", entries)
        .number(
            "rocksdb.raw.key.size",
            data.keyBytes() + entries * (Space.PREFIX_BYTES + Format.TAG_BYTES))
        .number("rocksdb.raw.value.size", entryBytes - data.keyBytes());
  }

  @Override
  public void close() {
    output.close();
  }
}
