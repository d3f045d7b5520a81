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
 * @param copiedFrom set if it is an INSERT of rows read from these other tables, and so sets no
 *     column
 */
public record KeylessUpdate(
    TableId table,
    Set<ColumnId> columns,
    @Nullable String asUsing,
    @Nullable Boolean byKey,
    @Nullable Set<TableId> copiedFrom) {
  /** One update is enough to refuse a merge. A few more are kept, to show the whole fill. */
  public static final int KEPT_PER_COLUMN = 5;

  public static KeylessUpdate byKey(TableId table, Set<ColumnId> columns) {
    return new KeylessUpdate(table, columns, null, true, null);
  }

  public static KeylessUpdate copy(TableId table, Set<TableId> sources) {
    return new KeylessUpdate(table, Set.of(), null, null, sources);
  }

  public boolean isCopy() {
    return copiedFrom != null;
  }

  public boolean copies(TableId source) {
    return copiedFrom != null && copiedFrom.contains(source);
  }

  public boolean isByKey() {
    return byKey != null;
  }

  public KeylessUpdate withColumns(Set<ColumnId> others) {
    return new KeylessUpdate(table, others, asUsing, byKey, copiedFrom);
  }

  /** Returns whether this one is worth keeping beside those that are kept already. */
  public boolean addsTo(Collection<KeylessUpdate> kept) {
    if (copiedFrom != null) {
      return copiedFrom.stream()
          .anyMatch(source ->
              kept.stream().noneMatch(other -> other.table.equals(table) && other.copies(source)));
    }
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
