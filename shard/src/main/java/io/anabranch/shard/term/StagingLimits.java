package io.anabranch.shard.term;

/**
 * How much work one log entry may hold. A row costs one for each tree that it is written to, and
 * one more for each 256 bytes and, on a branch, each 2 µs of its indexes' expressions; a lock costs
 * one. A unit takes a microsecond or two to apply.
 *
 * @param commitCost a transaction that costs more is staged
 * @param sliceCost the size of each later piece that is staged, and of each slice that is drained,
 *     while the shard has other work
 */
public record StagingLimits(int commitCost, int sliceCost) {
  public static final StagingLimits DEFAULT = new StagingLimits(16_384, 2_048);

  /** What the seed rows of a merge can cost, all in one commit. */
  public static final int SEEDS_COST = 131_072;

  public static final int BYTES_PER_UNIT = 256;
  public static final int NANOS_PER_UNIT = 2_000;
}
