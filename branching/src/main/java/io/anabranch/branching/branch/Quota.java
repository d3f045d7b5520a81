package io.anabranch.branching.branch;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.store.Store;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits what one branch may write on one shard, so that it cannot fill the disk that all share.
 * Measuring a branch reads every one of its tables, so each measurement allows some bytes of writes
 * before the next. It belongs to the leader's loop, for one term.
 */
public final class Quota {
  private static final long MAX_ROWS = 2_000_000;
  public static final long MAX_BYTES = 2L << 30;

  private final Map<DatabaseId, Long> bytesAllowed = new HashMap<>();

  /** Fails if the branch has written as much as it may. */
  public void admit(DatabaseId id, long bytes, Branch branch, Store store) {
    long allowed = bytesAllowed.getOrDefault(id, 0L);
    bytesAllowed.put(id, (allowed > 0 ? allowed : measure(branch, store)) - bytes);
  }

  public void forget(DatabaseId id) {
    bytesAllowed.remove(id);
  }

  /** A row takes at least a byte, so the rows that are left are also a safe number of bytes. */
  private static long measure(Branch branch, Store store) {
    long rowsLeft = MAX_ROWS - branch.ownRows(store);
    if (rowsLeft <= 0
        || branch.overlay().trees().stream().mapToLong(store::diskBytes).sum() >= MAX_BYTES) {
      throw new SqlException(
          SqlState.CONFIGURATION_LIMIT_EXCEEDED,
          "this branch has written as much as it may",
          "A branch may write %,d rows or %d GB on each shard."
              .formatted(MAX_ROWS, MAX_BYTES >> 30),
          "Discard its own rows with: anabranch branch reset");
    }
    return rowsLeft;
  }
}
