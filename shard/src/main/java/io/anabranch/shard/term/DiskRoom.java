package io.anabranch.shard.term;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Refuses writes for which the shard has no room, before they are logged. */
public final class DiskRoom {
  private DiskRoom() {}

  /** Returns what to wait for if only this replica lacks room, and throws if the shard does. */
  public static @Nullable CompletableFuture<Void> obstacle(
      ShardTerm term, long bytes, boolean onlyDeletes) {
    DiskWatch disks = term.shard().disks();
    if (disks.admits(bytes, onlyDeletes)) {
      return null;
    }
    if (disks.successorAdmits(onlyDeletes)) {
      return term.after(ShardTerm.TICK);
    }
    throw new SqlException(
        SqlState.DISK_FULL,
        "the disks of shard " + term.shard().shard() + " are nearly full",
        null,
        "Free some disk on the shard's nodes. Reads still work.");
  }
}
