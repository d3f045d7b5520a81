package io.anabranch.shard.query;

import io.anabranch.base.LargeWork;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that one transaction or query holds. All accounts of a process share half of the heap,
 * so that overload gives an error and not an out-of-memory. It is for one thread at a time.
 */
public final class MemoryAccount implements AutoCloseable {
  private static final long BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 2;
  private static final AtomicLong RESERVED = new AtomicLong();

  /** The rest is kept for small accounts, so that large work cannot shut small work out. */
  private static final long LARGE_BUDGET_BYTES = BUDGET_BYTES / 8 * 7;

  private static final long SMALL_BYTES = 64 << 10;
  private static final long FIRST_STEP_BYTES = 4 << 10;

  /** The copies that working on one row makes are in no account, so large rows take turns. */
  public static final LargeWork LARGE_ROWS = new LargeWork(1 << 20, 256 << 20);

  /** Scans off the loops have turns of their own, so that no loop waits for a long query. */
  public static final LargeWork LARGE_SCANS = new LargeWork(1 << 20, 256 << 20);

  private long used;
  private long reserved;

  /** Counts more bytes, or fewer if negative. Fails with 53200 when the process has no room. */
  public void add(long bytes) {
    long lacking = used + bytes - reserved;
    if (lacking > 0 && bytes >= 0) {
      long more = lacking + Math.clamp(used, FIRST_STEP_BYTES, SMALL_BYTES);
      if (RESERVED.addAndGet(more)
          > (used + bytes > SMALL_BYTES ? LARGE_BUDGET_BYTES : BUDGET_BYTES)) {
        RESERVED.addAndGet(-more);
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "out of memory",
            "Open transactions and sorts on this shard's node hold its limit of "
                + (BUDGET_BYTES >> 20)
                + " MB.",
            "Use smaller transactions, or fewer at once.");
      }
      reserved += more;
    }
    used += bytes;
  }

  /**
   * Counts bytes that only buy speed, and returns true, unless all accounts would then hold over a
   * quarter of their budget.
   */
  public boolean addIfSpare(long bytes) {
    if (RESERVED.addAndGet(bytes) > BUDGET_BYTES / 4) {
      RESERVED.addAndGet(-bytes);
      return false;
    }
    reserved += bytes;
    used += bytes;
    return true;
  }

  /** Counts bytes that cannot be refused. The next {@link #add} must find room for them too. */
  public void addRegardless(long bytes) {
    used += bytes;
  }

  /** Gives back what was set aside for a passing need. */
  void trim() {
    long spare = reserved - used - SMALL_BYTES;
    if (spare > 0) {
      RESERVED.addAndGet(-spare);
      reserved -= spare;
    }
  }

  /** Counts more bytes that background work holds, or fewer if negative. Any thread. */
  public static void countBuffers(long bytes) {
    RESERVED.addAndGet(bytes);
  }

  /** Returns what large work could still take. Any thread. */
  public static long spareBytes() {
    return LARGE_BUDGET_BYTES - RESERVED.get();
  }

  public long used() {
    return used;
  }

  /** Gives everything back. The account may be used again. */
  @Override
  public void close() {
    if (reserved > 0) {
      RESERVED.addAndGet(-reserved);
    }
    reserved = 0;
    used = 0;
  }
}
