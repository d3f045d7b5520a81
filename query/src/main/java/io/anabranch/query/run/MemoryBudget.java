package io.anabranch.query.run;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.concurrent.atomic.AtomicLong;

/** The heap that all connections together may hold in statements, sorts and groups. */
public final class MemoryBudget {
  private static final long GRAIN_BYTES = 64 * 1024;

  private final long totalBytes;
  private final AtomicLong free;
  private volatile boolean ranOut;

  public MemoryBudget(long bytes) {
    this.totalBytes = bytes;
    this.free = new AtomicLong(bytes);
  }

  public Account open() {
    return new Account();
  }

  /** Returns whether it has run out since it was last half free. */
  public boolean isShort() {
    return ranOut && !isHalfFree();
  }

  private boolean isHalfFree() {
    return free.get() >= totalBytes / 2;
  }

  /** One user's share, for one thread. It draws on the budget in grains, to touch it rarely. */
  public final class Account implements AutoCloseable {
    private long used;
    private long drawn;

    private Account() {}

    /** Counts the bytes, unless the gateway or this account has no room for them. */
    public boolean tryReserve(long bytes) {
      if (used + bytes > QueryLimits.STATEMENT_MEMORY_BYTES) {
        return false;
      }
      // The first grain is free, so that small statements run while large ones hold the budget.
      long missing = used + bytes - drawn - GRAIN_BYTES;
      if (missing > 0) {
        long draw = missing + GRAIN_BYTES;
        if (ranOut && isHalfFree()) {
          ranOut = false;
        }
        if (free.addAndGet(-draw) < 0) {
          free.addAndGet(draw);
          ranOut = true;
          return false;
        }
        drawn += draw;
      }
      used += bytes;
      return true;
    }

    /** Counts bytes that only buy speed, if three quarters of the budget would stay free. */
    public boolean reserveIfSpare(long bytes) {
      return free.get() - bytes >= totalBytes / 4 * 3 && tryReserve(bytes);
    }

    public void reserve(long bytes, String purpose) {
      if (!tryReserve(bytes)) {
        throw new SqlException(
            SqlState.OUT_OF_MEMORY,
            "out of memory for " + purpose,
            "It needs "
                + Math.ceilDiv(used + bytes, 1 << 20)
                + " MB. One part of a statement may hold "
                + (QueryLimits.STATEMENT_MEMORY_BYTES >> 20)
                + " MB, if the gateway has that much free.",
            "Work on fewer rows at a time.");
      }
    }

    public void release(long bytes) {
      used -= bytes;
      if (drawn > used) {
        free.addAndGet(drawn - used);
        drawn = used;
      }
    }

    public void releaseAll() {
      release(used);
    }

    @Override
    public void close() {
      releaseAll();
    }
  }
}
