package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.anabranch.base.Bytes;
import io.anabranch.store.Replica;
import java.nio.file.Path;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GarbageTest {
  private static final long MIB = 1 << 20;
  private static final int ROWS_IN_A_MIB = 64;
  private static final Space DEAD = new Space(Space.SHARED_FAMILY, 100);
  private static final Space LIVE = new Space(Space.SHARED_FAMILY, 101);

  @TempDir Path folder;

  @Test
  void aLargeRangeIsDeletedFromUnderACompactionWithoutBeingCopied() {
    try (var tuning = new Tuning(8 * MIB, 128 * MIB, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      var limiter = tuning.throttle().limiter();
      write(rocks, DEAD, 80 * ROWS_IN_A_MIB, 1);
      rocks.families().flushGently();
      Compactions.compact(rocks, Space.SHARED_FAMILY);
      limiter.setBytesPerSecond(16 * MIB);
      startCompaction(rocks, DEAD);
      Replica.until(rocks::compacting);

      long before = limiter.getTotalBytesThrough();
      var garbage = new Garbage(rocks);
      garbage.addSlots(DEAD.family(), DEAD.slot(), LIVE.slot());
      garbage.delete();
      assertThat(limiter.getTotalBytesThrough() - before).isLessThan(80 * MIB);
      assertThat(rocks.fileBytes()).isLessThan(MIB);
      assertThat(rocks.get(LIVE, key(0))).isNotNull();
      assertThat(rocks.wedged()).isFalse();

      limiter.setBytesPerSecond(1024 * MIB);
      startCompaction(rocks, LIVE);
      Replica.until(() -> filesOnTop(rocks) < 4);
    }
  }

  @Test
  void smallFlushesThatAreJoinedLeaveALargeFileAlone() {
    try (var tuning = new Tuning(8 * MIB, 128 * MIB, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      write(rocks, LIVE, 16 * ROWS_IN_A_MIB, 1);
      rocks.families().flushGently();
      Compactions.compact(rocks, Space.SHARED_FAMILY);
      write(rocks, LIVE, 4 * ROWS_IN_A_MIB, 1);
      rocks.families().flushGently();
      var deletion = new Writes(rocks);
      deletion.set(LIVE, key(1), null);
      deletion.commit();
      long before = tuning.throttle().limiter().getTotalBytesThrough();
      for (int flush = 0; flush < 8; flush++) {
        write(rocks, LIVE, 16 * ROWS_IN_A_MIB, 4 * ROWS_IN_A_MIB);
        rocks.families().flushGently();
        rocks.families().joinFlushedFiles();
      }
      Replica.until(() -> filesOnTop(rocks) < 4);
      assertThat(tuning.throttle().limiter().getTotalBytesThrough() - before).isLessThan(8 * MIB);
      assertThat(rocks.get(LIVE, key(1))).isNull();
    }
  }

  @Test
  void aSmallFlushDoesNotCountAsTheFourthFullOne() {
    try (var tuning = new Tuning(8 * MIB, 128 * MIB, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      Runnable flush =
          () -> {
            rocks.families().flushGently();
            rocks.families().joinFlushedFiles();
          };
      for (int round = 0; round < 2; round++) {
        for (int full = 0; full < 3; full++) {
          write(rocks, LIVE, 4 * ROWS_IN_A_MIB, 1);
          flush.run();
        }
        for (int small = 0; small < 8; small++) {
          write(rocks, LIVE, 4 * ROWS_IN_A_MIB, ROWS_IN_A_MIB);
          flush.run();
          assertThat(rocks.compactionsDue()).isFalse();
          assertThat(filesOnTop(rocks)).isEqualTo(4);
        }
        write(rocks, LIVE, 4 * ROWS_IN_A_MIB, 1);
        flush.run();
        Replica.until(() -> filesOnTop(rocks) == 0 && !rocks.compactionsDue());
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatASmallMoveLeavesBehindIsCompactedAway(boolean crashedAfterDeleting) {
    try (var tuning = new Tuning(8 * MIB, 128 * MIB, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      write(rocks, DEAD, ROWS_IN_A_MIB / 2, 1);
      write(rocks, LIVE, 6 * ROWS_IN_A_MIB, 1);
      rocks.families().flushGently();
      long before = rocks.fileBytes();
      if (crashedAfterDeleting) {
        var family = rocks.families().handle(DEAD.family());
        rocks.run(db ->
            db.deleteRange(
                family,
                rocks.unlogged(),
                Keys.of(DEAD.slot()).array(),
                Keys.of(LIVE.slot()).array()));
        rocks.families().flushGently();
      }
      var garbage = new Garbage(rocks);
      garbage.addSlots(DEAD.family(), DEAD.slot(), LIVE.slot());
      garbage.delete();
      assertThat(rocks.fileBytes()).isLessThan(before - MIB / 4);
    }
  }

  /** Flushes files that span the space, and are too large to be joined among themselves. */
  private static void startCompaction(Rocks rocks, Space space) {
    for (int file = 0; file < 4; file++) {
      write(rocks, LIVE, 1, 1);
      write(rocks, space, 80 * ROWS_IN_A_MIB, ROWS_IN_A_MIB / 2);
      rocks.families().flushGently();
    }
    rocks.families().joinFlushedFiles();
  }

  private static void write(Rocks rocks, Space space, int rows, int step) {
    var random = new SplittableRandom(0);
    var family = rocks.families().handle(space.family());
    for (int row = 0; row < rows; row += step) {
      byte[] key = space.stored(key(row));
      var value = new byte[(int) MIB / ROWS_IN_A_MIB];
      random.nextBytes(value);
      rocks.run(db -> db.put(family, rocks.unlogged(), key, value));
    }
  }

  private static Bytes key(int row) {
    return Bytes.wrap(Ints.toByteArray(row));
  }

  private static long filesOnTop(Rocks rocks) {
    return rocks.call(db ->
        db.getColumnFamilyMetaData(rocks.families().handle(LIVE.family()))
            .levels()
            .getFirst()
            .files()
            .size());
  }
}
