package io.anabranch.protocol;

import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE on a branch. If the branch also adds or retypes one of its columns, it may have been a
 * backfill, whose values a merge would leave behind.
 *
 * @param asUsing a schema edit that computes the same values, if there is one
 * @param byKey true if it fixed the primary key, as a test's write does, and an ORM's backfill
 */
public record KeylessUpdate(
    TableId table, Set<ColumnId> columns, @Nullable String asUsing, @Nullable Boolean byKey) {
  /** One update is enough to refuse a merge. A few more are kept, to show the whole fill. */
  public static final int KEPT_PER_COLUMN = 5;

  public static KeylessUpdate byKey(TableId table, Set<ColumnId> columns) {
    return new KeylessUpdate(table, columns, null, true);
  }

  public boolean isByKey() {
    return byKey != null;
  }

  public KeylessUpdate withColumns(Set<ColumnId> others) {
    return new KeylessUpdate(table, others, asUsing, byKey);
  }

  /** Returns whether this one is worth keeping beside those that are kept already. */
  public boolean addsTo(Collection<KeylessUpdate> kept) {
    return !kept.contains(this)
        && columns.stream()
            .anyMatch(column ->
                kept.stream()
                        .filter(other -> other.isByKey() == isByKey() && other.sets(table, column))
                        .count()
                    < KEPT_PER_COLUMN);
  }

  private boolean sets(TableId otherTable, ColumnId column) {
    return table.equals(otherTable) && columns.contains(column);
  }
}
