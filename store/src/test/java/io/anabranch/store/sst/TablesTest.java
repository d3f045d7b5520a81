package io.anabranch.store.sst;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import io.anabranch.base.Caching;
import io.anabranch.base.QuietDisk;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.store.StoreException;
import io.anabranch.store.rocks.Chunk;
import io.anabranch.store.rocks.Compactions;
import io.anabranch.store.rocks.Keys;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Scan;
import io.anabranch.store.rocks.Space;
import io.anabranch.store.rocks.SpaceScan;
import io.anabranch.store.rocks.Span;
import io.anabranch.store.rocks.TableFile;
import io.anabranch.store.rocks.Tuning;
import io.anabranch.store.rocks.View;
import io.anabranch.store.rocks.Writes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.ChecksumType;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IndexType;
import org.rocksdb.Options;
import org.rocksdb.PerfLevel;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Holds the reader and the writer of tables to RocksDB's own. */
@ParameterizedClass
@EnumSource(Caching.class)
class TablesTest {
  private static final long SLOT = 40;

  @Parameter Caching caching;
  @TempDir Path folder;
  private final Tuning tuning = new Tuning(4 << 20, 16 << 20, false);
  private Rocks rocks;
  private Space space;

  @BeforeEach
  void open() {
    rocks = new Rocks(folder.resolve("database"), tuning, Rocks.Use.SERVE);
    space = new Space(rocks.families().create(), SLOT);
  }

  @AfterEach
  void close() {
    rocks.close();
    tuning.close();
  }

  /** Few distinct bytes, both signs among them, so that keys share starts and are each other's. */
  private static Bytes key(RandomGenerator random) {
    byte[] key = new byte[1 + random.nextInt(random.nextInt(200) == 0 ? 300 : 12)];
    for (int i = 0; i < key.length; i++) {
      key[i] = (byte) (random.nextInt(4) * 85);
    }
    return Bytes.wrap(key);
  }

  private static Bytes value(RandomGenerator random) {
    byte[] value = new byte[random.nextInt(random.nextInt(2000) == 0 ? 300_000 : 200)];
    if (random.nextBoolean()) {
      random.nextBytes(value);
    }
    return Bytes.wrap(value);
  }

  private static NavigableMap<Bytes, Bytes> entries(RandomGenerator random, int count) {
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    while (entries.size() < count) {
      entries.put(key(random), value(random));
    }
    return entries;
  }

  private Path write(SortedMap<Bytes, Bytes> entries, boolean filtered) {
    Path file = folder.resolve("written.sst");
    try (TableWriter writer = new TableWriter(file, SLOT, filtered, caching)) {
      Chunk chunk = new Chunk();
      entries.forEach((key, value) -> chunk.add(Span.of(key), Span.of(value)));
      for (int from = 0, step = 1; from < chunk.count(); from += step++) {
        writer.add(chunk, from, Math.min(chunk.count(), from + step));
      }
      writer.finish();
    }
    return file;
  }

  private static List<Map.Entry<Bytes, Bytes>> read(Scan scan) {
    List<Map.Entry<Bytes, Bytes>> entries = new ArrayList<>();
    try (scan) {
      while (scan.next()) {
        entries.add(Map.entry(scan.key().copy(), scan.value().copy()));
      }
    }
    return entries;
  }

  private static List<Map.Entry<Bytes, Bytes>> read(MergeScan scan) {
    List<Map.Entry<Bytes, Bytes>> entries = new ArrayList<>();
    try (scan) {
      for (Chunk chunk = scan.next(); chunk != null; chunk = scan.next()) {
        for (int i = 0; i < chunk.count(); i++) {
          entries.add(Map.entry(chunk.copyKey(i), chunk.value(i, new Span()).copy()));
        }
      }
    }
    return entries;
  }

  private List<TableFile> link() {
    return rocks.link(space.family(), _ -> true, folder, "link.");
  }

  @Test
  void onlyAReadPastTheCacheWaitsWhileTheDiskHasTwoPieces()
      throws IOException, InterruptedException, ExecutionException {
    Path table = write(entries(new SplittableRandom(1), 100), true);
    var check = new FutureTask<>(() -> TableCheck.verify(table, caching, _ -> {}), table);

    boolean waited = QuietDisk.inTurn(() -> QuietDisk.inTurn(() -> waitsForATurn(check)));

    assertThat(check.get()).isEqualTo(table);
    assertThat(waited).isEqualTo(caching == Caching.DIRECT);
  }

  private static boolean waitsForATurn(Runnable work) {
    Thread thread = Thread.ofPlatform().start(work);
    while (thread.isAlive()) {
      if (Stream.of(thread.getStackTrace())
          .anyMatch(frame -> frame.getClassName().equals(QuietDisk.class.getName()))) {
        return true;
      }
    }
    return false;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 17, 5000, 60_000})
  void rocksDbFindsAndScansWhatWasWritten(int count) {
    RandomGenerator random = new SplittableRandom(count);
    NavigableMap<Bytes, Bytes> entries = entries(random, count);
    rocks.families().ingest(space.family(), List.of(write(entries, count != 17)));
    try (View view = rocks.view()) {
      assertThat(read(view.scan(space))).isEqualTo(List.copyOf(entries.entrySet()));
      assertThat(read(view.scan(space, KeyRange.ALL, SpaceScan.Order.REVERSE)))
          .isEqualTo(List.copyOf(entries.reversed().entrySet()));
      entries.forEach((key, value) -> assertThat(view.get(space, key)).isEqualTo(value));
      Stream.generate(() -> key(random))
          .limit(1000)
          .forEach(key -> assertThat(view.get(space, key)).isEqualTo(entries.get(key)));
    }
    rocks.call(db -> {
      db.verifyChecksum();
      return true;
    });
  }

  /** A family is mixed with itself, at keys that it has and at keys that it lacks. */
  @ParameterizedTest
  @ValueSource(strings = {"built", "built with a number", "compacted"})
  void theTwoSidesOfACutAreTheTable(String origin) throws IOException {
    RandomGenerator random = new SplittableRandom(origin.length());
    NavigableMap<Bytes, Bytes> entries = entries(random, 30_000);
    if (origin.equals("built with a number")) {
      change(entries, 100, random);
      Compactions.rewrite(rocks, space.family());
    }
    rocks.families().ingest(space.family(), List.of(write(entries, !origin.equals("built"))));
    if (origin.equals("compacted")) {
      try (View _ = rocks.view()) {
        change(entries, 2, random);
        Compactions.rewrite(rocks, space.family());
      }
    }
    Path lent = folder.resolve("lent");
    rocks.checkpoint(lent);
    Layers layers = Layers.read(lent, Manifest.read(lent).keySet());
    List<Bytes> keys = List.copyOf(entries.keySet());
    for (Bytes seam :
        List.of(keys.get(1), keys.get(random.nextInt(keys.size())), key(random), keys.getLast())) {
      Path database = Files.createTempDirectory(folder, "mix");
      new Layers.Mix(layers, layers, Bytes.wrap(space.stored(seam)))
          .link(lent, lent, database, caching);
      assertThat(Manifest.read(database)).hasSizeGreaterThan(layers.names().size());
      try (Rocks mixed = new Rocks(database, tuning, Rocks.Use.COPY)) {
        long family = rocks.families().importFrom(mixed, 0, database.resolve("export"));
        space = new Space(family, SLOT);
      }
      List<TableFile> files = rocks.link(space.family(), _ -> true, database, "link.");
      files.forEach(file -> TableCheck.verify(database.resolve(file.name()), caching, _ -> {}));
      var all = List.copyOf(entries.entrySet());
      assertThat(
              read(new MergeScan(database, caching, files, space, KeyRange.ALL, MergeScan.LATEST)))
          .isEqualTo(all);
      try (View view = rocks.view()) {
        assertThat(read(view.scan(space))).isEqualTo(all);
        assertThat(read(view.scan(space, KeyRange.ALL, SpaceScan.Order.REVERSE)))
            .isEqualTo(all.reversed());
        entries.forEach((key, value) -> assertThat(view.get(space, key)).isEqualTo(value));
      }
      Compactions.rewrite(rocks, space.family());
      assertThat(rocks.families().entriesInFiles(space.family())).isEqualTo(entries.size());
    }
  }

  /** Overwrites or deletes about one in so many of the entries, and flushes. */
  private void change(NavigableMap<Bytes, Bytes> entries, int oneIn, RandomGenerator random) {
    Writes writes = new Writes(rocks);
    for (Bytes key : List.copyOf(entries.keySet())) {
      if (random.nextInt(oneIn) == 0) {
        boolean deletes = random.nextInt(4) == 0;
        writes.set(space, key, entries.compute(key, (_, _) -> deletes ? null : value(random)));
      }
    }
    writes.commit();
    rocks.families().flush();
  }

  @Test
  void longKeysThatAreAlikeGetPackedIndexesWhichTheScanReads() {
    var random = new SplittableRandom(1);
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    for (int count : List.of(20, 2_000)) {
      Writes writes = new Writes(rocks);
      while (entries.size() < count) {
        Bytes key =
            Bytes.wrap(ByteBuffer.allocate(5_000).putLong(4_990, random.nextLong()).array());
        byte[] value = new byte[17_000];
        Arrays.fill(value, 0, random.nextInt(value.length), (byte) 1);
        entries.put(key, Bytes.wrap(Arrays.copyOf(value, value.length + random.nextInt(3_000))));
        writes.set(space, key, entries.get(key));
      }
      writes.commit();
      rocks.families().flush();
    }

    List<TableFile> files = link();
    for (TableFile table : files) {
      try (var file = new BlockFile(folder.resolve(table.name()), caching)) {
        var top = new Encoder();
        file.read(file.contents().index(), top);
        assertThat(top.length()).as("the pinned level of an index").isLessThan(200_000);
      }
      TableCheck.verify(folder.resolve(table.name()), caching, _ -> {});
    }
    assertThat(
            read(new MergeScan(folder, caching, files, space, KeyRange.ALL, MergeScan.LATEST))
                .equals(List.copyOf(entries.entrySet())))
        .isTrue();
  }

  @Test
  void longKeysStayOutOfTheIndex() throws IOException {
    var random = new Random(1);
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    while (entries.size() < 500) {
      byte[] key = Arrays.copyOf(key(random).array(), 10_000 + random.nextInt(3) * 10_000);
      entries.put(Bytes.wrap(key), Bytes.EMPTY);
    }
    Path file = write(entries, true);

    assertThat(Files.size(file)).isLessThan(4_000_000);
    rocks.families().ingest(space.family(), List.of(file));
    List<TableFile> files = link();
    try (View view = rocks.view()) {
      entries.forEach((key, value) -> assertThat(view.get(space, key)).isEqualTo(value));
      assertThat(read(view.scan(space))).isEqualTo(List.copyOf(entries.entrySet()));
    }
    for (Bytes from : List.copyOf(entries.keySet()).subList(100, 120)) {
      assertThat(
              read(
                  new MergeScan(
                      folder, caching, files, space, new KeyRange(from, null), MergeScan.LATEST)))
          .isEqualTo(List.copyOf(entries.tailMap(from).entrySet()));
    }
  }

  @Test
  void theFilterSparesNearlyEveryLookupOfAMissingKey() {
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    for (long number = 0; number < 200_000; number += 2) {
      entries.put(Keys.of(number), Bytes.EMPTY);
    }
    rocks.families().ingest(space.family(), List.of(write(entries, true)));
    long spared =
        rocks.call(db -> {
          db.setPerfLevel(PerfLevel.ENABLE_COUNT);
          db.getPerfContext().reset();
          for (long number = 1; number < 200_000; number += 2) {
            assertThat(rocks.get(space, Keys.of(number))).isNull();
          }
          return db.getPerfContext().getBloomSstMissCount();
        });
    assertThat(spared).isGreaterThan(97_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aScanOfFilesSeesWhatRocksDbSeesAtEachMoment(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    // A compaction ignores a snapshot at sequence 0. A store has always written before it ingests.
    Writes first = new Writes(rocks);
    first.set(Space.META, Bytes.EMPTY, Bytes.EMPTY);
    first.commit();
    rocks.families().ingest(space.family(), List.of(write(entries(random, 20_000), true)));
    List<View> views = new ArrayList<>(List.of(rocks.view()));
    for (int round = 0; round < 16; round++) {
      change(random);
      views.add(rocks.view());
      if (random.nextBoolean()) {
        rocks.families().flush();
      }
    }
    rocks.families().flush();
    List<TableFile> files = link();
    Compactions.compact(rocks, space.family());
    for (View view : views) {
      Bytes from = key(random);
      Bytes to = Collections.max(List.of(from, key(random)));
      for (KeyRange range : List.of(KeyRange.ALL, new KeyRange(from, to))) {
        assertThat(read(new MergeScan(folder, caching, files, space, range, view.sequence())))
            .isEqualTo(read(view.scan(space, range, SpaceScan.Order.FORWARD)));
      }
    }
  }

  /** Some rounds only delete, so that many deletions lie between two entries in memory. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aLongScanSeesWhatRocksDbSeesWhileItsFilesChange(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    long direct = 0;
    long all = 0;
    for (int round = 0; round < 40; round++) {
      changeNumbered(
          random,
          round == 0 ? 40_000 : 1 << random.nextInt(12),
          round == 0 ? 0 : random.nextInt(3));
      if (round % 3 == 0) {
        rocks.families().flush();
      }
      var range =
          round % 2 == 0
              ? KeyRange.ALL
              : new KeyRange(Keys.of(random.nextInt(3000)), Keys.of(20_000 - random.nextInt(3000)));
      try (View view = rocks.view();
          Scan expected = view.scan(space, range, SpaceScan.Order.FORWARD);
          var actual = new LongScan(view, space, range)) {
        for (long disturbed = all + random.nextInt(5000); expected.next(); all++) {
          if (all == disturbed) {
            changeNumbered(random, 50, 1);
            if (round % 5 == 4) {
              rocks.families().flush();
              Compactions.compact(rocks, space.family());
            }
          }
          assertThat(
                  actual.next()
                      && actual.key().compareTo(expected.key()) == 0
                      && actual.value().compareTo(expected.value()) == 0)
              .as("round %d, key %d", round, Keys.number(expected.key()))
              .isTrue();
          direct += actual.readsFiles() ? 1 : 0;
        }
        assertThat(actual.next()).isFalse();
      }
    }
    assertThat(direct).isGreaterThan(all / 3);
  }

  @Test
  void aLongScanShowsEachValueOnceWhereverItsReaderStops() {
    RandomGenerator random = new SplittableRandom(1);
    for (int round = 0; round < 6; round++) {
      changeNumbered(random, 20_000, 0);
      rocks.families().flush();
      changeNumbered(random, 5 << (2 * round), 1);
      try (View view = rocks.view();
          Scan expected = view.scan(space);
          var actual = new LongScan(view, space, KeyRange.ALL)) {
        RowCursor.Reader reader =
            (array, from, length) -> {
              assertThat(
                      expected.next()
                          && new Span().set(array, from, length).compareTo(expected.value()) == 0)
                  .isTrue();
              return random.nextInt(200) > 0;
            };
        while (actual.showNext(reader)) {
          assertThat(actual.key()).isEqualByComparingTo(expected.key());
        }
        assertThat(expected.next()).isFalse();
      }
    }
  }

  @Test
  void aLongScanLeavesDenseDeletionsToRocksDb() {
    RandomGenerator random = new SplittableRandom(1);
    changeNumbered(random, 20_000, 0);
    rocks.families().flush();
    changeNumbered(random, 10_000, 1);
    try (View view = rocks.view();
        Scan expected = view.scan(space);
        var actual = new LongScan(view, space, KeyRange.ALL)) {
      int direct = 0;
      while (expected.next()) {
        assertThat(actual.next()).isTrue();
        assertThat(actual.key()).isEqualByComparingTo(expected.key());
        direct += actual.readsFiles() ? 1 : 0;
      }
      assertThat(actual.next()).isFalse();
      assertThat(direct).isBetween(1, 1000);
    }
  }

  @Test
  void aLongScanReportsADamagedBlock() throws IOException {
    NavigableMap<Bytes, Bytes> entries = new TreeMap<>();
    for (int i = 0; i < 50_000; i++) {
      entries.put(Keys.of(i), Keys.of(i));
    }
    rocks.families().ingest(space.family(), List.of(write(entries, false)));
    try (var file =
        FileChannel.open(folder.resolve(link().getFirst().name()), StandardOpenOption.WRITE)) {
      file.write(ByteBuffer.allocate(64), file.size() / 2);
    }
    try (View view = rocks.view();
        var scan = new LongScan(view, space, KeyRange.ALL)) {
      for (int i = 0; i < 3000; i++) {
        assertThat(scan.next()).isTrue();
      }
      assertThat(scan.readsFiles()).isTrue();
      assertThatThrownBy(
              () -> {
                for (long i = 3000; scan.next(); i++) {
                  assertThat(Keys.number(scan.value())).isEqualTo(i);
                }
              })
          .isInstanceOfSatisfying(
              StoreException.class,
              e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.DAMAGED));
    }
  }

  private void changeNumbered(RandomGenerator random, int count, int halvesDeleted) {
    Writes writes = new Writes(rocks);
    for (int i = 0; i < count; i++) {
      byte[] value = new byte[random.nextInt(20_000) == 0 ? 100_000 : 20];
      random.nextBytes(value);
      writes.set(
          new Space(space.family(), SLOT + (random.nextInt(10) == 0 ? random.nextInt(-1, 2) : 0)),
          Keys.of(random.nextInt(20_000)),
          random.nextInt(2) < halvesDeleted ? null : Bytes.wrap(value));
    }
    writes.commit();
  }

  /** Writes and deletes keys of the space and of its neighbours. */
  private void change(RandomGenerator random) {
    Writes writes = new Writes(rocks);
    for (int i = 0; i < 3000; i++) {
      writes.set(
          new Space(space.family(), SLOT + random.nextInt(-1, 2)),
          key(random),
          random.nextInt(3) == 0 ? null : value(random));
    }
    writes.commit();
  }

  @Test
  void aDeletedNeighbourHidesNothing() {
    change(new SplittableRandom(1));
    rocks.families().flush();
    Compactions.deleteUncompacted(rocks, space.family(), 0, SLOT);
    rocks.families().flush();
    try (View view = rocks.view()) {
      assertThat(
              read(new MergeScan(folder, caching, link(), space, KeyRange.ALL, MergeScan.LATEST)))
          .isNotEmpty()
          .isEqualTo(read(view.scan(space)));
    }
  }

  @Test
  void keysThatWereDeletedByRangeAreRefused() {
    change(new SplittableRandom(1));
    rocks.families().flush();
    Compactions.deleteUncompacted(rocks, space.family(), SLOT, SLOT + 1);
    rocks.families().flush();
    assertThatThrownBy(() ->
            read(new MergeScan(folder, caching, link(), space, KeyRange.ALL, MergeScan.LATEST)))
        .hasMessageContaining("deletes a range");
  }

  @ParameterizedTest
  @ValueSource(ints = {28, 30, 31})
  void aBlockOfAnotherLayoutIsRefused(int flag) {
    Path table = folder.resolve("flagged.sst");
    Format.Handle block;
    try (var output = new BlockOutput(table, caching, 256 << 10)) {
      Encoder content = new Encoder().fixed32(0).fixed32(1 << flag | 1);
      block = output.add(content.array(), content.length());
      output.finish(block, block);
    }
    try (var file = new BlockFile(table, caching)) {
      assertThatThrownBy(() -> new BlockReader().load(file, block))
          .hasMessageContaining("unknown layout");
    }
  }

  @Test
  void aFileThatIsCutShortIsReportedAsDamaged() throws IOException {
    rocks
        .families()
        .ingest(space.family(), List.of(write(entries(new SplittableRandom(1), 1000), true)));
    List<TableFile> files = link();
    for (long size : List.of(20_000L, 10L)) {
      try (var file =
          FileChannel.open(folder.resolve(files.getFirst().name()), StandardOpenOption.WRITE)) {
        file.truncate(size);
      }
      assertThatThrownBy(() ->
              read(new MergeScan(folder, caching, files, space, KeyRange.ALL, MergeScan.LATEST)))
          .isInstanceOfSatisfying(
              StoreException.class,
              e -> assertThat(e.kind()).isEqualTo(StoreException.Kind.DAMAGED));
    }
  }

  @Test
  void keysOutOfOrderAreRefused() {
    for (Bytes key : List.of(Keys.of(200), Keys.of(100), Bytes.wrap(new byte[3]))) {
      Chunk chunk = new Chunk();
      chunk.add(Span.of(Keys.of(200)), new Span());
      chunk.add(Span.of(key), new Span());
      try (TableWriter writer =
          new TableWriter(folder.resolve("apart.sst"), SLOT, false, caching)) {
        writer.add(chunk, 0, 1);
        assertThatThrownBy(() -> writer.add(chunk, 1, 2)).hasMessageContaining("out of order");
      }
      try (TableWriter writer =
          new TableWriter(folder.resolve("together.sst"), SLOT, false, caching)) {
        assertThatThrownBy(() -> writer.add(chunk, 0, 2)).hasMessageContaining("out of order");
      }
    }
  }

  @Test
  void aFileWithTheOlderChecksumsIsRead() throws RocksDBException {
    NavigableMap<Bytes, Bytes> entries = entries(new SplittableRandom(1), 2000);
    BlockBasedTableConfig table =
        new BlockBasedTableConfig()
            .setFormatVersion(Tuning.TABLE_VERSION)
            .setChecksumType(ChecksumType.kXXH3)
            .setIndexType(IndexType.kTwoLevelIndexSearch);
    try (var options = new Options().setTableFormatConfig(table);
        var environment = new EnvOptions();
        var writer =
            new SstFileWriter(
                environment, options.setCompressionType(CompressionType.LZ4_COMPRESSION))) {
      writer.open(folder.resolve("older.sst").toString());
      for (var entry : entries.entrySet()) {
        writer.put(space.stored(entry.getKey()), entry.getValue().array());
      }
      writer.finish();
    }
    rocks.families().ingest(space.family(), List.of(folder.resolve("older.sst")));

    assertThat(read(new MergeScan(folder, caching, link(), space, KeyRange.ALL, MergeScan.LATEST)))
        .isEqualTo(List.copyOf(entries.entrySet()));
  }
}
