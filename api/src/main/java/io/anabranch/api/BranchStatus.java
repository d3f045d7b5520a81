package io.anabranch.api;

import com.google.common.collect.Iterables;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One branch on every shard.
 *
 * @param building whether a replica that serves a shard has yet to build and verify a table or an
 *     index of the branch
 * @param counting whether the misfits are those of an earlier search, since a new one takes long
 * @param clusterDiskBytes what the mirror and all branches take, counting one replica of each shard
 * @param problem why it is not being fed
 * @param rebased the last time that it was rebased unasked, if ever
 * @param at the time of the earlier moment that it shows, if it was created at one
 * @param missing the tables of that moment which it cannot show, if there are any
 * @param copy null unless tables of production have yet to reach a replica that serves a shard
 */
public record BranchStatus(
    String name,
    BranchState state,
    boolean building,
    long misfitRows,
    boolean counting,
    long ownRows,
    List<Shard> shards,
    String owner,
    @Nullable String expiresAt,
    long clusterDiskBytes,
    @Nullable String problem,
    @Nullable Rebased rebased,
    boolean locked,
    @Nullable String at,
    @Nullable List<Missing> missing,
    @Nullable Copy copy) {
  /**
   * The first copy of production, while branches already answer.
   *
   * @param tables those still to come on any shard, for which statements wait
   * @param secondsLeft on the slowest shard, or null while one shows no progress
   */
  public record Copy(
      List<String> tables, long bytesCopied, long bytesTotal, @Nullable Long secondsLeft) {
    private static final int MOST_NAMED = 5;

    /** Names the first few tables. */
    public String describeTables() {
      return String.join(", ", Iterables.limit(tables, MOST_NAMED))
          + (tables.size() > MOST_NAMED ? " and " + (tables.size() - MOST_NAMED) + " more" : "");
    }
  }

  /** A table that a branch of the past cannot show. A statement that reads it fails. */
  public record Missing(String table, String reason) {}

  /** A rebase that production's rewrite of some tables brought about. */
  public record Rebased(String at, List<String> tables) {}

  /** The branch on one shard. The applied position is P. */
  public record Shard(
      int shard,
      long startPosition,
      long appliedPosition,
      long productionPosition,
      long lagMs,
      long misfitRows,
      long ownRows) {}
}
