package io.anabranch.api;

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
    @Nullable String at) {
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
