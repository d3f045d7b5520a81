package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Ints;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.SystemScheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Cost;
import io.anabranch.base.budget.Unused;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class ThrottleTest {
  private static final long MIB = 1 << 20;

  @TempDir Path folder;

  private final Tuning tuning = new Tuning(8 * MIB, 64 * MIB, false);
  private final Throttle throttle = tuning.throttle();

  /** It never steps, so it gives housekeeping one processor and awaited work all that it asks. */
  private final Budget budget = Budget.start(stopped(), 1, () -> Unused.ALL_IDLE);

  private static SystemScheduler stopped() {
    var scheduler = new SystemScheduler();
    scheduler.shutDown();
    return scheduler;
  }

  @AfterEach
  void close() {
    tuning.close();
  }

  @Test
  void compactionsGetWhatHousekeepingIsGranted() {
    assertThat(after(10, MIB / 10)).isEqualTo(32 * MIB);
  }

  @Test
  void theyKeepUpWithHeavyWritesWhateverIsGrantedAndSlowDownAfterwards() {
    assertThat(after(5, 50 * MIB)).isGreaterThan(250 * MIB);
    assertThat(after(5, 0)).isEqualTo(32 * MIB);
  }

  @Test
  void aFlushThatSomebodyAwaitsGetsWhatAwaitedWorkIsGranted() {
    after(1, 0);
    throttle.hurry(() -> assertThat(throttle.limiter().getBytesPerSecond()).isEqualTo(1024 * MIB));
    assertThat(throttle.limiter().getBytesPerSecond()).isEqualTo(32 * MIB);
  }

  @Test
  void allDatabasesShareOneRateAndAFastFlushLeavesLittleCredit() {
    try (Rocks one = open("one");
        Rocks other = open("other")) {
      after(1, 0);
      write(one, 1);
      one.families().flush();
      write(one, 20);
      write(other, 20);
      long start = System.nanoTime();
      List.of(one, other).parallelStream().forEach(rocks -> rocks.families().flushGently());
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(900));
    }
  }

  @Test
  void bytesThatTakeMoreProcessorThanTheirPriceGetFewerOfThem() {
    var nanos = new AtomicLong();
    var timed = new Throttle(nanos::get);
    for (int times : new int[] {4, 1}) {
      for (int step = 0; step < 100; step++) {
        nanos.addAndGet(times * Cost.REWRITE.nanos(MIB));
        timed.stepRewrites(budget, MIB, 0);
      }
      assertThat(timed.limiter().getBytesPerSecond())
          .isCloseTo(32 * MIB / times, withinPercentage(1));
    }
    timed.close();
  }

  @Test
  void aCompactionThatOnlyDropsRowsPaysForReadingThem() {
    try (Rocks rocks = open("one")) {
      write(rocks, 4);
      rocks.families().flush();
      rocks.run(db -> db.deleteRange(rocks.unlogged(), new byte[0], new byte[] {-1}));
      rocks.families().flush();
      long before = throttle.limiter().getTotalBytesThrough();
      Compactions.compact(rocks, Space.RECORDS_FAMILY);
      assertThat(throttle.limiter().getTotalBytesThrough() - before).isGreaterThan(4 * MIB);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void theTimeOfRocksThreadsIsKnown() {
    try (Rocks rocks = open("one")) {
      var time = new BackgroundTime();
      long before = time.getAsLong();
      write(rocks, 4);
      rocks.families().flush();
      assertThat(time.getAsLong()).isGreaterThan(before);
    }
  }

  @Test
  void theDatabasesThatHoldTrashShareOneRateOfDeletion() throws IOException {
    try (Rocks one = open("one");
        Rocks other = open("other");
        Rocks clean = open("clean")) {
      List<Rocks> all = List.of(one, other, clean);
      throttle.step(budget, all);
      for (String name : List.of("one", "other")) {
        try (var file =
            new RandomAccessFile(folder.resolve(name + "/1.sst.trash").toFile(), "rw")) {
          file.setLength(256 * MIB);
        }
      }
      all.forEach(Rocks::survey);
      throttle.step(budget, all);
      assertThat(one.trash().manager().getDeleteRateBytesPerSecond()).isEqualTo(128 * MIB);
      assertThat(other.trash().manager().getDeleteRateBytesPerSecond()).isEqualTo(128 * MIB);
    }
  }

  @Test
  void aFileThatIsLinkedElsewhereHoldsUpNoDeletionForLong() throws IOException {
    try (Rocks rocks = open("one")) {
      long family = rocks.families().create();
      rocks.run(db ->
          db.put(rocks.families().handle(family), rocks.unlogged(), new byte[1], new byte[1]));
      rocks.families().flush();
      rocks.checkpoint(folder.resolve("lent"));
      rocks.trash().allow(0);

      rocks.families().drop(family);
      assertThat(rocks.trash().manager().getDeleteRateBytesPerSecond()).isEqualTo(64 * MIB);

      DurableFiles.delete(folder.resolve("lent"));
      rocks.survey();
      rocks.trash().allow(0);
      assertThat(rocks.trash().manager().getDeleteRateBytesPerSecond()).isEqualTo(MIB);
    }
  }

  private Rocks open(String name) {
    return new Rocks(folder.resolve(name), tuning, Rocks.Use.SERVE);
  }

  private static void write(Rocks rocks, int mebibytes) {
    var random = new SplittableRandom(mebibytes);
    for (int i = 0; i < mebibytes * 64; i++) {
      byte[] key = Ints.toByteArray(i);
      var value = new byte[16 << 10];
      random.nextBytes(value);
      rocks.run(db -> db.put(rocks.unlogged(), key, value));
    }
  }

  private long after(int seconds, long writtenPerSecond) {
    long steps = Duration.ofSeconds(1).dividedBy(Budget.STEP);
    for (int step = 0; step < seconds * steps; step++) {
      throttle.written(writtenPerSecond / steps);
      throttle.step(budget, List.of());
    }
    return throttle.limiter().getBytesPerSecond();
  }
}
