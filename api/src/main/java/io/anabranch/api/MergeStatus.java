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
 * @param revision of the diff that it shows
 * @param owner who created the branch
 * @param authors who created, edited or requested it, and so may not approve it
 * @param ownRows the rows written on the branch, which stay behind
 * @param migrationTables the tables in which the branch wrote a migration tool's history
 * @param misfits until the merge is applied, the rows of production that would block it
 * @param stalled why it makes no progress, such as a shard that is down
 * @param secondsLeft until the slowest shard has built and verified; null while it shows no
 *     progress
 * @param slowestShard the shard that will be ready last; null if none is building or verifying
 * @param revertibleUntil the earliest end of the chance to revert it; null if there is no chance
 * @param buildingAhead whether production is building it, or has built it, before it is applied
 * @param statements what an open merge would do to those that production has run; null from 0.5.0
 * @param overlapping whether it has swapped, and old code works until it is finished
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
    @Nullable Problem problem,
    long revision,
    boolean postponeSwap,
    String owner,
    List<String> authors,
    List<OwnRows> ownRows,
    List<String> migrationTables,
    List<Misfits.Misfit> misfits,
    long misfitRows,
    @Nullable String stalled,
    @Nullable Double secondsLeft,
    @Nullable SlowestShard slowestShard,
    @Nullable String revertibleUntil,
    boolean buildingAhead,
    @Nullable Closing closing,
    @Nullable List<Statements.Finding> statements,
    Statements.@Nullable Coverage statementsCovered,
    boolean overlapping) {
  /** Starts the warning that names the gateways which were silent at the swap. */
  public static final String UNCHECKED = "Before the swap, no statements could be checked on: ";

  /** Starts the warning that comes after the swap. */
  public static final String NOT_ADOPTED =
      "production is merged, but the branch could not take its schema";

  /** A revert, or else a finish, that is under way, with what it does or waits for and its rows. */
  public record Closing(boolean reverts, String activity, long done, long total) {}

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
    @WireTag(0x61d4a7)
    PAUSED,
    @WireTag(0xbee587)
    BLOCKED,
    @WireTag(0xd3d2f4)
    SWAPPING,
    @WireTag(0x112671)
    MERGED,
    @WireTag(0x0066e5)
    CANCELLED,
    @WireTag(0xb5848a)
    REFUSED,
    @WireTag(0x7e4a31)
    REVERTED
  }

  /** One production shard. The swap position is 0 until it has swapped. */
  public record Shard(
      int shard, long swapPosition, long rowsCopied, long rowsTotal, long misfitRows) {}

  /**
   * The shard that a merge waits for.
   *
   * @param done its share of the work, from 0 to 1, with verification
   * @param waitsFor such as "production-2 to verify the new tables"
   */
  public record SlowestShard(int shard, double done, String waitsFor) {}

  /** The rows of one table that were written or deleted on the branch. */
  public record OwnRows(String table, long rows) {}

  /**
   * What the merge will cost. Disk counts one replica of every shard.
   *
   * @param rebuiltTables those whose rows are copied
   * @param rows of the tables that are copied or scanned
   * @param scannedTables those whose rows stay, and are read to check a constraint or to build an
   *     index; null if there are none
   * @param work the most that it does to any table; null if an older version planned the merge
   */
  public record Estimate(
      List<Rebuild> rebuiltTables,
      long rows,
      long diskBytes,
      double expectedSeconds,
      @Nullable List<String> scannedTables,
      @Nullable Work work) {}

  /** What a merge does to the rows that production holds. */
  public enum Work {
    @WireTag(0x3e91a1)
    NONE,
    @WireTag(0x3e91a2)
    SCAN,
    @WireTag(0x3e91a3)
    COPY
  }

  /** A table whose rows are written anew. */
  public record Rebuild(String table, long rows, long diskBytes) {}
}
