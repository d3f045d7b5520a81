package io.anabranch.store.rocks;

import io.anabranch.base.ThreadDiskUse;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a store's reads whether they go to the disk. RocksDB cannot say if a block is in the
 * page cache, and reading one that is costs less than a trip to another thread. So a store is cold
 * only while its reads wait for the disk for longer than its quick reads take, and for more than a
 * small part of the time. {@link BriefWaits} count as quick reads. Any thread.
 */
public final class DiskReads implements Residence {
  /** A read from the page cache takes a fifth of this, unless its thread has slept. */
  private static final long SLOW_NANOS = 100_000;

  /** No wait for a processor is so long, and some file systems do not count their reads. */
  private static final long SURELY_DISK_NANOS = Duration.ofMillis(50).toNanos();

  /** Waits are paid off by quick reads, and at one part in so many of the time that passes. */
  private static final int PARTS = 500;

  private static final long COLD_DEBT_NANOS = PARTS * Duration.ofMillis(2).toNanos();
  private static final long HANGING_NANOS = Duration.ofMillis(10).toNanos();
  private static final long MOST_DEBT_NANOS = Duration.ofSeconds(10).toNanos();

  private static final class Start {
    final long nanos;

    Start(long nanos) {
      this.nanos = nanos;
    }
  }

  private final LongSupplier nanos;
  private final BooleanSupplier usedDisk;
  private final AtomicLong paidOffAt;
  private final Set<Start> underWay = ConcurrentHashMap.newKeySet();
  private final BriefWaits briefWaits;
  private volatile boolean cold;

  public DiskReads() {
    this(System::nanoTime, new ThreadDiskUse());
  }

  DiskReads(LongSupplier nanos, BooleanSupplier usedDisk) {
    this.nanos = nanos;
    this.usedDisk = usedDisk;
    paidOffAt = new AtomicLong(nanos.getAsLong());
    briefWaits = new BriefWaits(nanos.getAsLong());
  }

  @Override
  public boolean isCold() {
    // A read that hangs has yet to add its wait.
    if (cold && paidOffAt.get() - nanos.getAsLong() <= 0 && delayNanos() < HANGING_NANOS) {
      cold = false;
    }
    return cold;
  }

  @Override
  public <T> T watch(Miss.Read what, Supplier<T> read, @Nullable Runnable waited) {
    var start = new Start(nanos.getAsLong());
    // A seek may also take long because it passes many deleted keys.
    boolean isLookup = what instanceof Miss.Lookup;
    boolean listed = cold && isLookup && underWay.add(start);
    try {
      return read.get();
    } finally {
      if (listed) {
        underWay.remove(start);
      }
      long now = nanos.getAsLong();
      long took = now - start.nanos;
      ended(now, took, isLookup, waited);
    }
  }

  private void ended(long now, long took, boolean isLookup, @Nullable Runnable waited) {
    // On a busy machine most slow reads have only waited for a processor, or for its caches.
    if (took > SLOW_NANOS && (usedDisk.getAsBoolean() || (isLookup && took > SURELY_DISK_NANOS))) {
      if (waited != null) {
        waited.run();
      }
      if (!briefWaits.affords(now, took)) {
        owe(now, took);
        return;
      }
    }
    if (paidOffAt.get() - now > 0) {
      paidOffAt.addAndGet(-PARTS * Math.min(took, SLOW_NANOS));
    }
  }

  private void owe(long now, long waitedNanos) {
    long until =
        paidOffAt.updateAndGet(
            at -> now + Math.min(MOST_DEBT_NANOS, Math.max(0, at - now) + PARTS * waitedNanos));
    if (until - now > COLD_DEBT_NANOS) {
      cold = true;
    }
  }

  @Override
  public long delayNanos() {
    long now = nanos.getAsLong();
    return underWay.stream().mapToLong(start -> now - start.nanos).max().orElse(0);
  }
}
