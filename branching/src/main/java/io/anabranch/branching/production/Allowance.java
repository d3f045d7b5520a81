package io.anabranch.branching.production;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Limits how often a branch node can make this replica do some costly work. For the loop. */
final class Allowance {
  private final LongSupplier nanos;
  private final int burst;
  private long paidUpAt;

  /** Allows {@code burst} turns at once, after a long enough rest. */
  Allowance(LongSupplier nanos, int burst) {
    this.nanos = nanos;
    this.burst = burst;
    paidUpAt = nanos.getAsLong();
  }

  /** Takes a turn if one is due. Over time, there is at most one in each period. */
  boolean take(Duration period) {
    long now = nanos.getAsLong();
    long owed = Math.max(0, paidUpAt - now);
    if (owed > (burst - 1) * period.toNanos()) {
      return false;
    }
    paidUpAt = now + owed + period.toNanos();
    return true;
  }
}
