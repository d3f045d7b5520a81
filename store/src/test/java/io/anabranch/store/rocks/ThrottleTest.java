package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.anabranch.base.SpareRate;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.RocksDB;

class ThrottleTest {
  private static final long KIB = 1 << 10;
  private static final long MIB = 1 << 20;
  private static final double BUSY = -0.3;
  private static final double IDLE = 5;

  static {
    RocksDB.loadLibrary();
  }

  private final Throttle throttle = new Throttle();

  @AfterEach
  void close() {
    throttle.limiter().close();
  }

  @Test
  void aBusyMachineCompactsSlowlyEvenAfterALoad() {
    throttle.followWrites(20.0 * MIB);
    assertThat(after(10, 20 * MIB, IDLE)).isEqualTo(800 * MIB);
    assertThat(after(15, 150 * KIB, BUSY)).isEqualTo(4 * MIB);
    assertThat(after(10, 150 * KIB, IDLE)).isEqualTo(800 * MIB);
  }

  @Test
  void aBusyMachineCompactsSlowlyBeforeItsFirstFlush() {
    assertThat(after(1, 150 * KIB, BUSY)).isEqualTo(4 * MIB);
  }

  @Test
  void compactionsKeepUpWithHeavyWritesOnABusyMachine(@TempDir Path folder) {
    try (var tuning = new Tuning(8 * MIB, 64 * MIB, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      Throttle used = rocks.throttle();
      for (int step = 0; step < 75; step++) {
        write(rocks, 1);
        rocks.families().flushGently();
        used.written(4 * MIB);
        used.followLoad(BUSY);
      }
      assertThat(used.limiter().getBytesPerSecond()).isGreaterThan(300 * MIB);
    }
  }

  @Test
  void aShortFlushOnABusyMachineIsGentleEvenAfterALongOne() {
    throttle.hurry(() -> assertThat(after(20, 800 * KIB, BUSY)).isEqualTo(16 * MIB));
    after(15, 800 * KIB, BUSY);
    throttle.hurry(() -> assertThat(after(1, 800 * KIB, BUSY)).isBetween(4 * MIB, 6 * MIB));
  }

  @Test
  void aQuietShardDoesNotBurstOnAnIdleMachine() {
    throttle.followWrites(150.0 * KIB);
    assertThat(after(10, 150 * KIB, IDLE)).isEqualTo(16 * MIB);
  }

  @Test
  void aFlushThatSomebodyAwaitsTakesTheSpareProcessors() {
    throttle.followWrites(0);
    throttle.hurry(() -> {
      assertThat(after(1, 0, IDLE)).isEqualTo(160 * MIB);
      assertThat(after(16, 0, BUSY)).isEqualTo(16 * MIB);
    });
    assertThat(throttle.limiter().getBytesPerSecond()).isEqualTo(4 * MIB);
  }

  @Test
  void flushesKeepUpWithHeavyWritesOnABusyMachine() {
    throttle.hurry(() -> {
      assertThat(after(1, 20 * MIB, BUSY)).isGreaterThan(30 * MIB);
      assertThat(after(14, 20 * MIB, BUSY)).isGreaterThan(300 * MIB);
    });
  }

  @Test
  void aFlushAtFullSpeedLeavesLittleCreditForWhatFollows(@TempDir Path folder) {
    try (var tuning = new Tuning(8 * MIB, 64 * MIB, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      write(rocks, 1);
      rocks.families().flush();
      rocks.throttle().followLoad(BUSY);
      write(rocks, 16);
      long start = System.nanoTime();
      rocks.families().flushGently();
      assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofSeconds(1));
    }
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

  private long after(int seconds, long writtenPerSecond, double spareProcessors) {
    long steps = Duration.ofSeconds(1).dividedBy(SpareRate.STEP);
    for (int step = 0; step < seconds * steps; step++) {
      throttle.written(writtenPerSecond / steps);
      throttle.followLoad(spareProcessors);
    }
    return throttle.limiter().getBytesPerSecond();
  }
}
