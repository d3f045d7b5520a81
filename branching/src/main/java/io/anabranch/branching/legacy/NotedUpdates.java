package io.anabranch.branching.legacy;

import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.KeylessUpdate;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The statements that 0.2.0 and 0.3.0 took for possible backfills, and kept with a branch's rows.
 */
public record NotedUpdates(List<Update> updates) {

  /**
   * One statement.
   *
   * @param byKey true if it fixed the primary key
   * @param copiedFrom set if it was an INSERT of rows from these tables
   */
  public record Update(
      TableId table,
      Set<ColumnId> columns,
      @Nullable String asUsing,
      @Nullable Boolean byKey,
      @Nullable Set<TableId> copiedFrom) {}

  /** Returns those that count even if they left no row. */
  public List<KeylessUpdate> keyless() {
    return updates.stream()
        .filter(update -> update.byKey() == null && update.copiedFrom() == null)
        .map(update -> new KeylessUpdate(update.table(), update.columns(), update.asUsing()))
        .toList();
  }
}
