package io.anabranch.protocol;

import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An UPDATE on a branch that fixes no primary key. If the branch also adds or rewrites one of its
 * columns it is a backfill, whether or not it matched a row: production may have such rows by the
 * time of the merge.
 *
 * @param asUsing a schema edit that computes the same values, if there is one
 */
public record KeylessUpdate(TableId table, Set<ColumnId> columns, @Nullable String asUsing) {

  /** One update is enough to refuse a merge. A few more are kept, to show the whole fill. */
  private static final int KEPT_PER_COLUMN = 5;

  /** Returns whether this one is worth keeping beside those that are kept already. */
  public boolean addsTo(Collection<KeylessUpdate> kept) {
    return !kept.contains(this)
        && columns.stream()
            .anyMatch(column ->
                kept.stream().filter(other -> other.sets(table, column)).count() < KEPT_PER_COLUMN);
  }

  private boolean sets(TableId otherTable, ColumnId column) {
    return table.equals(otherTable) && columns.contains(column);
  }
}
