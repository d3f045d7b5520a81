package io.anabranch.protocol.sql;

import io.anabranch.model.row.KeyRange;
import io.anabranch.model.schema.IndexId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Other ways to the rows of a scan, of which its shard may take one that meets fewer. The ranges of
 * each hold every row that passes the filter, which must give the same answer each time.
 *
 * @param ordered whether the query relies on the order of the planned way
 * @param narrowed whether the planned ranges leave out rows that pass the filter, as a join's do
 */
public record Rivals(List<Way> ways, boolean ordered, boolean narrowed) {
  /**
   * Some ranges of an index, or of the primary key if that is null.
   *
   * @param inOrder whether it meets rows in the order that the query wants, which may be any
   */
  public record Way(
      @Nullable IndexId index, List<KeyRange> ranges, boolean reverse, boolean inOrder) {}
}
