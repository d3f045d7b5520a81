package io.anabranch.shard.query;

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

  /** Accounts grow by this much, and the first such amount is free, so small work never fails. */
  private static final long STEP_BYTES = 64 << 10;

  private long used;
  private long reserved;

  /** Counts more bytes, or fewer if negative. Fails with 53200 when the process has no room. */
  public void add(long bytes) {
    long lacking = used + bytes - STEP_BYTES - reserved;
    if (lacking > 0) {
      long more = lacking + STEP_BYTES;
      if (RESERVED.addAndGet(more) > BUDGET_BYTES) {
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
