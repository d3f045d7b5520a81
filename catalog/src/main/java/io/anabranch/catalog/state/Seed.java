package io.anabranch.catalog.state;

import io.anabranch.base.Bytes;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import java.util.List;
import java.util.Set;

/**
 * Rows that a migration has inserted into one table.
 *
 * @param rows as clients see them, in the schema of whatever holds the seed
 * @param kept the columns whose values came from a counter that the merge brings
 * @param redrawn those whose values stand in for the ones that the swap draws
 * @param revision of the branch, with the edit that brought them
 * @param merged whether the branch has taken in their merge, and still has them as own rows
 */
public record Seed(
    TableId table,
    List<Bytes> rows,
    Set<ColumnId> kept,
    Set<ColumnId> redrawn,
    long revision,
    boolean merged) {
  public Seed with(List<Bytes> others) {
    return new Seed(table, others, kept, redrawn, revision, merged);
  }

  public Seed asMerged() {
    return new Seed(table, rows, kept, redrawn, revision, true);
  }
}
