package io.anabranch.shard.txn;

import java.util.Arrays;

/**
 * What the index expressions of a transaction's rows cost, in the units of {@link
 * io.anabranch.shard.term.StagingLimits}. A drain takes rows in the order of their keys, so the
 * costliest may all fall into one slice.
 */
final class RowCosts {
  /** A slice of nothing but the costliest rows may cost so many usual ones: about 100 ms. */
  private static final int WORST_SLICE_TIMES_USUAL = 25;

  /** By the number of bits in a cost. */
  private final long[] rows = new long[Integer.SIZE];

  private final long[] costs = new long[Integer.SIZE];

  void add(int cost) {
    int bits = Integer.SIZE - Integer.numberOfLeadingZeros(cost);
    rows[bits]++;
    costs[bits] += cost;
  }

  /** Returns how many rows a slice may take, if each is also written to so many trees. */
  int rowsInSlice(int sliceCost, int trees) {
    long all = Math.max(1, Arrays.stream(rows).sum());
    long usual = sliceCost / (trees + Arrays.stream(costs).sum() / all);
    return (int)
        Math.max(1, Math.min(usual, costliestWithin((long) WORST_SLICE_TIMES_USUAL * sliceCost)));
  }

  private long costliestWithin(long budget) {
    long taken = 0;
    long left = budget;
    for (int bits = rows.length - 1; bits > 0; bits--) {
      if (costs[bits] > left) {
        return taken + left / (costs[bits] / rows[bits]);
      }
      taken += rows[bits];
      left -= costs[bits];
    }
    return Long.MAX_VALUE;
  }
}
