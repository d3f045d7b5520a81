package io.anabranch.shard.txn;

import io.anabranch.model.row.RowChange;
import io.anabranch.shard.state.LockKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Rows whose commit is proposed and not yet applied. Their locks are passed on at once and the next
 * writer reads them from here, so a hot row takes many writes in one Raft round. That is safe
 * because the log keeps order: if a commit is lost, so is every later one.
 */
public final class UnappliedRows {
  private record Proposed(ShardTransaction by, RowChange change) {}

  private final Map<LockKey, Proposed> rows = new HashMap<>();

  @Nullable RowChange find(LockKey row) {
    Proposed proposed = rows.isEmpty() ? null : rows.get(row);
    return proposed == null ? null : proposed.change();
  }

  public void add(ShardTransaction by, LockKey row, RowChange change) {
    rows.put(row, new Proposed(by, change));
  }

  public void applied(ShardTransaction by, LockKey row) {
    rows.computeIfPresent(row, (_, proposed) -> proposed.by() == by ? null : proposed);
  }
}
