package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Bytes;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

/** The test plays the clock, and the kernel's count of a thread's reads from the disk. */
class DiskReadsTest {
  private static final long MILLI = 1_000_000;
  private static final Miss.Read READ = new Miss.Lookup(Space.SHARED_FAMILY, Bytes.EMPTY);

  private long nanos;
  private boolean usedDisk = true;
  private int waits;
  private final DiskReads reads = new DiskReads(() -> nanos, () -> usedDisk);

  @Test
  void aFewReadsFromTheDiskMakeAStoreColdUntilTheyHaveLongStopped() {
    read(3, MILLI, 10 * MILLI);
    assertThat(reads.isCold()).isTrue();
    read(1_000, MILLI, 0);
    nanos += 9_000 * MILLI;
    assertThat(reads.isCold()).isTrue();
    nanos += 1_000 * MILLI;
    assertThat(reads.isCold()).isFalse();
  }

  @Test
  void aRareOneIsOnlyCounted() {
    read(100, MILLI, 1_000 * MILLI);
    assertThat(reads.isCold()).isFalse();
    assertThat(waits).isEqualTo(100);
  }

  @Test
  void itEndsOnceMostReadsComeFromThePageCache() {
    for (int i = 0; i < 100; i++) {
      read(1, MILLI, 0);
      read(10, MILLI / 40, 0);
    }
    assertThat(reads.isCold()).isTrue();
    for (int i = 0; i < 100; i++) {
      read(1, MILLI, 0);
      read(100, MILLI / 40, 0);
    }
    assertThat(reads.isCold()).isFalse();
  }

  @Test
  void itEndsAlsoWhereReadsFromThePageCacheAreSlow() {
    read(1_000, MILLI, 0);
    usedDisk = false;
    read(300, MILLI / 5, 0);
    assertThat(reads.isCold()).isFalse();
  }

  @Test
  void aQuickDiskIsWaitedForAlsoWhileTheProcessorIsBusy() {
    for (int i = 0; i < 1_000; i++) {
      read(3, MILLI / 4, 2 * MILLI);
      read(1, 5 * MILLI, 2 * MILLI);
      assertThat(reads.isCold()).isFalse();
    }
    assertThat(waits).isEqualTo(4_000);
  }

  @Test
  void readsOfAQuickDiskOverlapOnceTheyWouldFillTheLoop() {
    read(1_000, MILLI / 4, MILLI / 10);
    assertThat(reads.isCold()).isTrue();
    read(1_000, MILLI / 4, MILLI);
    assertThat(reads.isCold()).isFalse();
  }

  @Test
  void aQuickDiskThatTurnsSlowIsSoonLeftToOtherThreads() {
    read(1_000, MILLI / 4, MILLI);
    read(8, 5 * MILLI, MILLI);
    assertThat(reads.isCold()).isTrue();
  }

  @Test
  void aDiskThatIsQuickOnlyNowAndThenDoesNotFillTheLoop() {
    for (int i = 0; i < 20; i++) {
      read(1, MILLI / 4, MILLI);
      read(1, 10 * MILLI, MILLI);
    }
    assertThat(reads.isCold()).isTrue();
  }

  @Test
  void aQuickDiskThatHangsIsWaitedForOnlyOnce() {
    read(1_000, MILLI / 4, MILLI);
    read(1, 20 * MILLI, MILLI);
    assertThat(reads.isCold()).isTrue();
  }

  @Test
  void aSeekPastManyDeletedKeysIsNoSlowDisk() {
    var seek =
        new Miss.Seek(Space.SHARED_FAMILY, Bytes.EMPTY, Bytes.EMPTY, SpaceScan.Order.FORWARD);
    LongSupplier slowSeek =
        () ->
            reads.watch(
                seek,
                () -> {
                  nanos += 500 * MILLI;
                  return reads.delayNanos();
                },
                null);
    usedDisk = false;
    assertThat(slowSeek.getAsLong()).isZero();
    assertThat(reads.isCold()).isFalse();
    usedDisk = true;
    read(3, MILLI, 0);
    assertThat(slowSeek.getAsLong()).isZero();
  }

  @Test
  void waitsForAProcessorDoNotCount() {
    usedDisk = false;
    read(1_000, 10 * MILLI, 0);
    assertThat(reads.isCold()).isFalse();
    assertThat(waits).isZero();
  }

  @Test
  void aReadDelaysOnlyWhileItIsUnderWay() {
    read(3, MILLI, 0);
    long delay =
        reads.watch(
            READ,
            () -> {
              nanos += 20_000 * MILLI;
              assertThat(reads.isCold()).isTrue();
              return reads.delayNanos();
            },
            () -> {});
    assertThat(delay).isEqualTo(20_000 * MILLI);
    assertThat(reads.delayNanos()).isZero();
  }

  private void read(int count, long each, long between) {
    for (int i = 0; i < count; i++) {
      nanos += between;
      reads.watch(READ, () -> nanos += each, () -> waits++);
    }
  }
}
