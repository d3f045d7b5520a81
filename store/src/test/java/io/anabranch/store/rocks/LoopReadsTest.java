package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.anabranch.base.Bytes;
import io.anabranch.base.Loop;
import io.anabranch.base.SystemScheduler;
import io.anabranch.model.row.KeyRange;
import io.anabranch.store.LogExtent;
import io.anabranch.store.log.ChangeLog;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Reads that keep to RocksDB's real block cache, of a table that is only in files. */
class LoopReadsTest {
  private static final int ROWS = 2_000;

  @TempDir Path folder;
  private final SystemScheduler scheduler = new SystemScheduler();
  private final Loop loop = scheduler.loop("shard");
  private final Tuning tuning = new Tuning(64 << 20, 16 << 20, true);
  private Rocks rocks;
  private LoopReads reads;
  private Space space;
  private int misses;

  @BeforeEach
  void writeEveryOtherKey() {
    rocks = new Rocks(folder, tuning, Rocks.Use.SERVE);
    reads = rocks.reads();
    reads.serve(loop, scheduler, () -> true);
    space = new Space(rocks.families().create(), Space.FIRST_FREE_SLOT);
    var writes = new Writes(rocks);
    keys().forEach(key -> writes.set(space, Keys.of(key), valueOf(key)));
    writes.commit();
    rocks.families().flush();
  }

  @AfterEach
  void close() {
    rocks.close();
    tuning.close();
    loop.close();
    scheduler.shutDown();
  }

  @Test
  void eachKeyIsFoundOrAbsentAfterOneFetchAtMost() {
    for (long key = 0; key < 2 * ROWS; key++) {
      int before = misses;
      assertThat(fetching(lookup(key)).orElse(null)).isEqualTo(key % 2 == 0 ? valueOf(key) : null);
      assertThat(misses - before).isLessThanOrEqualTo(1);
    }
    assertThat(misses).isGreaterThan(20);
  }

  @ParameterizedTest
  @EnumSource(names = {"FORWARD", "REVERSE"})
  void aScanNeverEndsEarlyAtABlockThatTheCacheLacks(SpaceScan.Order order) {
    List<Long> found =
        fetching(() -> {
          List<Long> keys = new ArrayList<>();
          try (View view = rocks.view();
              Scan scan = view.scan(space, KeyRange.ALL, order)) {
            while (scan.next()) {
              keys.add(Keys.number(scan.key()));
            }
          }
          return keys;
        });
    assertThat(order == SpaceScan.Order.FORWARD ? found : found.reversed()).isEqualTo(keys());
    assertThat(misses).isGreaterThan(20);
  }

  @Test
  void aWriteDuringAFetchIsWhatTheNextTryReads() {
    reads.fetch(missOf(() -> reads.fromMemory(lookup(1000)))).join();
    var writes = new Writes(rocks);
    writes.set(space, Keys.of(1000), null);
    writes.commit();
    assertThat(reads.fromMemory(lookup(1000))).isEmpty();
  }

  @Test
  void aCachedValueIsNotReadPastANewerFileThatTheCacheLacks() {
    fetching(lookup(1000));
    fetching(lookup(3000));
    try (View before = rocks.view()) {
      var writes = new Writes(rocks);
      writes.set(space, Keys.of(1000), valueOf(2));
      writes.set(space, Keys.of(3000), null);
      writes.commit();
      rocks.families().flush();
      assertThat(fetching(lookup(1000))).contains(valueOf(2));
      assertThat(fetching(lookup(3000))).isEmpty();
      assertThat(fetching(() -> Optional.ofNullable(before.get(space, Keys.of(1000)))))
          .contains(valueOf(1000));
    }
  }

  @Test
  void workEndsThoughNoFetchHelpsIt() {
    LoopReads.Tries tries = reads.tries();
    missOf(() -> tries.run(lookup(1000)));
    missOf(() -> tries.run(lookup(1000)));
    assertThat(tries.run(lookup(1000))).contains(valueOf(1000));
    missOf(() -> tries.run(lookup(3000)));
  }

  @Test
  void aFetchOutlivesItsFamilyAndItsStore() {
    Miss miss = missOf(() -> reads.fromMemory(lookup(1000)));
    rocks.families().drop(space.family());
    assertThat(reads.fetch(miss)).succeedsWithin(Duration.ofMinutes(1));
    rocks.close();
    assertThat(reads.fetch(miss)).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void briefWorkGivesUpAtAMissAndAfterAFewHundredEntries() {
    assertThat(reads.briefly(() -> count(0, 40))).isNull();
    count(0, 2 * ROWS);
    assertThat(reads.briefly(() -> count(0, 40))).isEqualTo(20);
    assertThat(reads.briefly(() -> count(0, 2 * ROWS))).isNull();
    assertThat(count(0, 2 * ROWS)).isEqualTo(ROWS);
  }

  @Test
  void briefWorkGivesUpAmongDeletedKeysAndNeverTakesThemForTheEnd() {
    var writes = new Writes(rocks);
    LongStream.range(5, 1000).forEach(row -> writes.set(space, Keys.of(2 * row), null));
    writes.commit();
    assertThat(count(0, 2010)).isEqualTo(10);
    assertThat(reads.briefly(() -> count(0, 2010))).isNull();
    assertThat(reads.briefly(() -> count(20, 2010))).isNull();
    assertThat(reads.briefly(() -> count(0, 30))).isEqualTo(5);
  }

  @Test
  void aPeekGivesTheViewsValuesAndFetchesThoseThatItLacks() {
    List<Bytes> wanted = LongStream.range(0, 20).mapToObj(i -> Keys.of(200 * i)).toList();
    List<Bytes> values = LongStream.range(0, 20).mapToObj(i -> valueOf(200 * i)).toList();
    try (View view = rocks.view()) {
      assertThat(reads.briefly(() -> view.peek(space, wanted))).containsOnlyNulls();
      assertThat(view.peek(space, wanted)).contains(values.getFirst()).containsNull();
      long deadline = System.nanoTime() + Duration.ofMinutes(1).toNanos();
      for (int i = 2; i < wanted.size(); i++) {
        Bytes key = wanted.get(i);
        while (reads.briefly(() -> view.get(space, key)) == null) {
          assertThat(deadline - System.nanoTime()).isPositive();
        }
      }
      var writes = new Writes(rocks);
      writes.set(space, wanted.get(3), valueOf(1));
      writes.commit();
      assertThat(view.peek(space, wanted)).isEqualTo(values);
    }
  }

  @Test
  void briefWorkFindsNearKeysInOnePassAndLeavesFarOnesToLookups() {
    List<Bytes> wanted = LongStream.of(12, 4, 3000, 7, 6, 20).mapToObj(Keys::of).toList();
    try (View view = rocks.view()) {
      assertThat(reads.briefly(() -> view.peekNear(space, wanted))).containsOnlyNulls();
      assertThat(count(0, 2 * ROWS)).isEqualTo(ROWS);
      var writes = new Writes(rocks);
      writes.set(space, Keys.of(6), valueOf(1));
      writes.commit();
      assertThat(reads.briefly(() -> view.peekNear(space, wanted)))
          .containsExactly(valueOf(12), valueOf(4), null, null, valueOf(6), valueOf(20));
    }
  }

  @Test
  void aTrimEstimatesWhatMemoryLacksUntilASearchHasReadIt() {
    var writes = new Writes(rocks);
    ChangeLog log = ChangeLog.EMPTY;
    for (int position = 1; position <= 1000; position++) {
      log = log.append(writes, position, 0, Bytes.wrap(new byte[position <= 500 ? 100 : 300]));
    }
    writes.commit();
    rocks.families().flush();
    log = log.trim(new Writes(rocks), reads, 100);
    assertThat(log.extent()).isEqualTo(new LogExtent(101, 1000, 180_000));
    assertThat(log.trimPoint(rocks, 185_000, 0)).as("190,000 are left in fact").isEqualTo(150);
    log = log.trim(new Writes(rocks), reads, log.trimPoint(rocks, 150_000, 0));
    assertThat(log.extent()).isEqualTo(new LogExtent(501, 1000, 150_000));
  }

  @Test
  void aPeekHoldsFewBytes() {
    List<Bytes> wanted = LongStream.range(0, 32).mapToObj(Keys::of).toList();
    var writes = new Writes(rocks);
    wanted.forEach(key -> writes.set(space, key, Bytes.wrap(new byte[20_000])));
    writes.commit();
    for (int inFiles = 0; inFiles < 2; inFiles++) {
      wanted.forEach(key -> rocks.get(space, key));
      try (View view = rocks.view()) {
        assertThat(view.peek(space, wanted).stream().filter(Objects::nonNull).count())
            .isBetween(1L, 3L);
      }
      rocks.families().flush();
    }
  }

  private int count(long from, long to) {
    int count = 0;
    try (View view = rocks.view();
        Scan scan =
            view.scan(space, new KeyRange(Keys.of(from), Keys.of(to)), SpaceScan.Order.FORWARD)) {
      while (scan.next()) {
        count++;
      }
    }
    return count;
  }

  private <T> T fetching(Supplier<T> work) {
    for (; misses < ROWS; misses++) {
      try {
        return reads.fromMemory(work);
      } catch (Miss miss) {
        reads.fetch(miss).join();
      }
    }
    throw new AssertionError("fetches do not help");
  }

  private static Miss missOf(Runnable work) {
    Miss miss = catchThrowableOfType(Miss.class, work::run);
    assertThat(miss).isNotNull();
    return miss;
  }

  private Supplier<Optional<Bytes>> lookup(long key) {
    return () -> Optional.ofNullable(rocks.get(space, Keys.of(key)));
  }

  private static List<Long> keys() {
    return LongStream.range(0, ROWS).map(row -> 2 * row).boxed().toList();
  }

  private static Bytes valueOf(long key) {
    byte[] value =
        new byte[key % 100 == 50 ? 0 : key % 100 == 60 ? 4094 + (int) key / 100 % 5 : 500];
    new Random(key).nextBytes(value);
    return Bytes.wrap(value);
  }
}
