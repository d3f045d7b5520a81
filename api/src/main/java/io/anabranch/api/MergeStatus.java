package io.anabranch.api;

import io.anabranch.base.WireTag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The latest merge of a branch.
 *
 * @param settled whether nothing more will happen without a command
 * @param waitingFor the branches whose merges are ahead of this one
 * @param problem why it is blocked or refused
 */
public record MergeStatus(
    State state,
    long rowsCopied,
    long rowsTotal,
    long swapAttempts,
    double longestBlockMs,
    List<Shard> shards,
    long id,
    String branch,
    boolean settled,
    String requestedBy,
    @Nullable String approvedBy,
    List<Diff.Change> changes,
    List<String> warnings,
    Estimate estimate,
    List<String> waitingFor,
    @Nullable Problem problem) {
  /** The states of a merge. */
  public enum State {
    @WireTag(0x0fc164)
    REQUESTED,
    @WireTag(0xc9426f)
    APPROVED,
    @WireTag(0x406c1e)
    QUEUED,
    @WireTag(0x38ef37)
    BUILDING,
    @WireTag(0xc2e2cf)
    VERIFYING,
    @WireTag(0x066f91)
    READY,
    @WireTag(0xbee587)
    BLOCKED,
    @WireTag(0xd3d2f4)
    SWAPPING,
    @WireTag(0x112671)
    MERGED,
    @WireTag(0x0066e5)
    CANCELLED,
    @WireTag(0xb5848a)
    REFUSED
  }

  /** One production shard. The swap position is 0 until it has swapped. */
  public record Shard(
      int shard, long swapPosition, long rowsCopied, long rowsTotal, long misfitRows) {}

  /** What the merge will cost. Disk counts one replica of every shard. */
  public record Estimate(
      List<Rebuild> rebuiltTables, long rows, long diskBytes, double expectedSeconds) {}

  /** A table whose rows or indexes must be built again. */
  public record Rebuild(String table, long rows, long diskBytes) {}
}
