package io.anabranch.store.sst;

import io.anabranch.base.Bytes;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.Tuning;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Writes the entries of one space, which come in order, as a table that RocksDB can ingest. */
public final class TableWriter implements AutoCloseable {
  private static final int PARTITION_BYTES = 4 << 10;
  private static final int RESTART_INTERVAL = 16;
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int EXTERNAL_FILE_VERSION = 2;

  /** A piece of the index or the filter, and the last key that it covers. */
  private record Partition(Bytes lastKey, Bytes content) {}

  private final BlockOutput output;
  private final BlockWriter data = new BlockWriter(RESTART_INTERVAL);
  private final BlockWriter index = new BlockWriter(1);
  private final @Nullable FilterWriter filter;

  /** RocksDB expects the partitions of each kind side by side, so they wait for the end. */
  private final List<Partition> indexPartitions = new ArrayList<>();

  private final List<Partition> filterPartitions = new ArrayList<>();

  /** The last key, between its space's prefix and its tag. */
  private final Encoder key = new Encoder();

  private int keyEnd = Space.PREFIX_BYTES;
  private long entries;
  private long blocks;
  private long keyBytes;
  private long valueBytes;

  /** Starts a file. A filter pays only where keys are looked up one by one. */
  public TableWriter(Path file, long slot, boolean filtered) {
    key.bytes(Keys.of(slot).array());
    filter = filtered ? new FilterWriter() : null;
    output = new BlockOutput(file);
  }

  public void add(Span newKey, Span value) {
    if (data.size() >= Tuning.BLOCK_BYTES) {
      endBlock(PARTITION_BYTES);
    }
    int shared = sharedWithLast(newKey);
    key.length(Space.PREFIX_BYTES + shared)
        .bytes(newKey.array(), newKey.from() + shared, newKey.length() - shared)
        .fixed64(Format.VALUE);
    keyEnd = Space.PREFIX_BYTES + newKey.length();
    data.add(key.array(), key.length(), Space.PREFIX_BYTES + shared, value);
    if (filter != null) {
      filter.add(key.array(), keyEnd);
    }
    entries++;
    keyBytes += key.length();
    valueBytes += value.length();
  }

  private int sharedWithLast(Span next) {
    byte[] last = key.array();
    int shared =
        Arrays.mismatch(
            last,
            Space.PREFIX_BYTES,
            keyEnd,
            next.array(),
            next.from(),
            next.from() + next.length());
    if (shared < 0
        || shared == next.length()
        || (Space.PREFIX_BYTES + shared < keyEnd
            && Byte.compareUnsigned(
                    last[Space.PREFIX_BYTES + shared], next.array()[next.from() + shared])
                > 0)) {
      throw new IllegalArgumentException("the key " + next.copy() + " is out of order");
    }
    return shared;
  }

  /** Shows the last key that was added. */
  public Span lastKey(Span into) {
    return into.set(key.array(), Space.PREFIX_BYTES, keyEnd - Space.PREFIX_BYTES);
  }

  /** Writes the data block, and ends the partitions that have reached a size. */
  private void endBlock(int partitionBytes) {
    byte[] lastKey = Arrays.copyOf(key.array(), keyEnd);
    Encoder block = data.finish();
    index.add(lastKey, output.addCompressed(block.array(), block.length()));
    data.clear();
    blocks++;
    if (index.size() >= partitionBytes) {
      indexPartitions.add(new Partition(Bytes.wrap(lastKey), Bytes.wrap(index.finish().copy())));
      index.clear();
    }
    if (filter != null && filter.size() >= partitionBytes) {
      filterPartitions.add(new Partition(Bytes.wrap(lastKey), Bytes.wrap(filter.finish())));
    }
  }

  /** Makes the file, which must have an entry, whole and durable. */
  public void finish() {
    endBlock(0);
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
        // RocksDB keys its cache by these three, so they must be unique together.
        .text("rocksdb.creating.db.identity", "anabranch")
        .text("rocksdb.creating.session.identity", sessionIdentity())
        .number("rocksdb.original.file.number", 1)
        .number("rocksdb.format.version", Tuning.TABLE_VERSION)
        .number("rocksdb.key.largest.seqno", 0)
        .number("rocksdb.key.smallest.seqno", 0)
        .number("rocksdb.num.data.blocks", blocks)
        .number("rocksdb.num.entries", entries)
        .number("rocksdb.raw.key.size", keyBytes)
        .number("rocksdb.raw.value.size", valueBytes);
  }

  /** Returns 20 random digits in base 36. */
  private static String sessionIdentity() {
    return RANDOM
        .ints(20, 0, Character.MAX_RADIX)
        .mapToObj(digit -> Integer.toString(digit, Character.MAX_RADIX).toUpperCase(Locale.ROOT))
        .collect(Collectors.joining());
  }

  @Override
  public void close() {
    output.close();
  }
}
