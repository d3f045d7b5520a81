package io.anabranch.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A comparison of a branch with production at P.
 *
 * @param direct false if production's log no longer reaches P on some shard, so that the mirror was
 *     compared with production and the branch with the mirror
 * @param differences the first of them
 * @param missing the tables that a branch of the past cannot show, which were not compared
 */
public record Verification(
    boolean finished,
    boolean equal,
    long rowsChecked,
    boolean direct,
    long differenceCount,
    List<Difference> differences,
    List<Shard> shards,
    @Nullable List<BranchStatus.Missing> missing) {
  /** How a row of the branch is wrong. */
  public enum Kind {
    MISSING,
    EXTRA,
    CHANGED
  }

  /** A row that is not what production's rows give. */
  public record Difference(String table, int shard, Map<String, Object> key, Kind kind) {}

  /** The position at which one shard was compared. */
  public record Shard(int shard, long position, long rowsChecked) {}
}
