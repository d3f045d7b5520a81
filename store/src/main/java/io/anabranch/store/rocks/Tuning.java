package io.anabranch.store.rocks;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.rocksdb.*;
import org.rocksdb.ChecksumType;

/** Every RocksDB setting, and the cache and throttle that a node's stores share. */
public final class Tuning implements AutoCloseable {
  /** They run at normal priority, since every file that waits for one slows every read. */
  private static final int COMPACTIONS =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 6);

  private static final long KIB = 1 << 10;
  private static final long MIB = 1 << 20;

  /** The builder reads and writes tables itself, so their format is fixed here. */
  public static final int TABLE_VERSION = 5;

  public static final int BLOCK_BYTES = 16 << 10;

  static final long FILE_BYTES = 64 * MIB;

  static {
    RocksDB.loadLibrary();
  }

  private final List<AbstractNativeReference> owned = new ArrayList<>();
  private final Throttle throttle = new Throttle(new BackgroundTime());
  private final long writeBufferBytes;
  private final boolean repeatable;
  private final ColumnFamilyOptions treeFamily;
  private final ColumnFamilyOptions logFamily;
  private final ColumnFamilyOptions idleFamily;

  /**
   * Makes the settings. Repeatable ones, for simulations, start no compactions and take no
   * estimates, which are random.
   */
  public Tuning(long cacheBytes, long writeBufferBytes, boolean repeatable) {
    this.repeatable = repeatable;
    this.writeBufferBytes = writeBufferBytes;
    // This cache takes no locks, so a builder thread that loses its processor holds up no reader.
    Cache cache = own(new HyperClockCache(cacheBytes, 0, -1, false));
    BlockBasedTableConfig filtered =
        table(cache).setFilterPolicy(own(new BloomFilter(10))).setPartitionFilters(true);
    treeFamily = family(filtered);
    logFamily = family(neverRewritten(), table(cache)).setLevel0FileNumCompactionTrigger(1);
    idleFamily = family(filtered).setDisableAutoCompactions(true);
  }

  private static BlockBasedTableConfig table(Cache cache) {
    // Partitioned indexes and filters live in the cache, so memory does not grow with the data.
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setFormatVersion(TABLE_VERSION)
        .setChecksumType(ChecksumType.kCRC32c)
        .setIndexBlockRestartInterval(1)
        .setBlockSize(BLOCK_BYTES)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setPinTopLevelIndexAndFilter(true);
  }

  /**
   * When a view closes, RocksDB rewrites each file that reached the last level unmerged, to zero
   * its sequence numbers. For the change log that is all its bytes, for nothing.
   */
  private static ColumnFamilyOptions neverRewritten() {
    return option("bottommost_file_compaction_delay", Long.toString(TimeUnit.DAYS.toSeconds(3650)));
  }

  /** Returns what all families share, with one more option that has no setter in Java. */
  private static ColumnFamilyOptions option(String name, String value) {
    var properties = new Properties();
    // A MemtableScan sees no files, so a range of the deletions that it passed would cover rows.
    properties.setProperty("min_tombstones_for_range_conversion", "0");
    properties.setProperty(name, value);
    return Objects.requireNonNull(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties));
  }

  private ColumnFamilyOptions family(BlockBasedTableConfig table) {
    // Each space then remembers where its last key went, which is where a batch's next one goes.
    return family(
        option(
            "memtable_insert_with_hint_prefix_extractor",
            "rocksdb.FixedPrefix." + Space.PREFIX_BYTES),
        table);
  }

  private ColumnFamilyOptions family(ColumnFamilyOptions base, BlockBasedTableConfig table) {
    return own(base)
        .setTableFormatConfig(table)
        .setDisableAutoCompactions(repeatable)
        .setCompressionType(CompressionType.LZ4_COMPRESSION)
        .setWriteBufferSize(writeBufferBytes)
        .setArenaBlockSize(256 * KIB)
        .setMaxWriteBufferNumber(4)
        .setLevel0FileNumCompactionTrigger(TopLevel.MOST_FILES)
        .setMaxBytesForLevelBase(256 * MIB)
        .setTargetFileSizeBase(FILE_BYTES)
        // Writes all over a table make files that span it. They are cut to overlap only this much,
        // or compacting one piece of the table would rewrite it all.
        .setMaxCompactionBytes(256 * MIB)
        // A stalled write would stall the shard's loop, so RocksDB's brakes are the last resort.
        .setLevel0SlowdownWritesTrigger(64)
        .setLevel0StopWritesTrigger(128)
        .setSoftPendingCompactionBytesLimit(0)
        .setHardPendingCompactionBytesLimit(0);
  }

  /** Returns new options, which the caller closes. */
  DBOptions database() {
    return new DBOptions()
        .setCreateIfMissing(true)
        .setCreateMissingColumnFamilies(true)
        // Without a write-ahead log, only flushing all families at once keeps a batch whole.
        .setAtomicFlush(true)
        .setAvoidFlushDuringShutdown(true)
        .setDbWriteBufferSize(2 * writeBufferBytes)
        // Writing back in small steps keeps the disk's queue short for the Raft log's syncs.
        .setWritableFileMaxBufferSize(128 * KIB)
        .setBytesPerSync(128 * KIB)
        .setStrictBytesPerSync(true)
        .setAvoidUnnecessaryBlockingIO(true)
        // For the orphans that a long compaction shields from a sweep. The default is six hours.
        .setDeleteObsoleteFilesPeriodMicros(TimeUnit.MINUTES.toMicros(1))
        .setAllowConcurrentMemtableWrite(false)
        .setMaxBackgroundJobs(COMPACTIONS + 1)
        .setMaxFileOpeningThreads(2)
        .setAllowFAllocate(false)
        .setStatsDumpPeriodSec(0)
        .setStatsPersistPeriodSec(0)
        .setInfoLogLevel(InfoLogLevel.WARN_LEVEL)
        .setKeepLogFileNum(2)
        .setMaxLogFileSize(8 * MIB);
  }

  public Throttle throttle() {
    return throttle;
  }

  public boolean repeatable() {
    return repeatable;
  }

  ColumnFamilyOptions familyOptions(long family, Rocks.Use use) {
    if (use != Rocks.Use.SERVE) {
      return idleFamily;
    }
    return family == Space.LOG_FAMILY ? logFamily : treeFamily;
  }

  private <T extends AbstractNativeReference> T own(T resource) {
    owned.add(resource);
    return resource;
  }

  @Override
  public void close() {
    throttle.close();
    owned.reversed().forEach(AbstractNativeReference::close);
  }
}
