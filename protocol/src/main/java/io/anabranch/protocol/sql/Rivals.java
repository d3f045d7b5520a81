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
 * @param estimates those of an earlier run, whose rows must come in the same order again
 */
public record Rivals(
    List<Way> ways, boolean ordered, boolean narrowed, @Nullable Estimates estimates) {
  /**
   * How many rows a replica expected on the planned way, and then on each rival. They differ from
   * one replica to the next, and decide the order of the rows that a query does not sort.
   */
  public record Estimates(List<Long> rows) {
    /** Stands for a way that cannot be taken. */
    public static final long NONE = -1;
  }

  public Rivals(List<Way> ways, boolean ordered, boolean narrowed) {
    this(ways, ordered, narrowed, null);
  }

  /**
   * Some ranges of an index, or of the primary key if that is null.
   *
   * @param inOrder whether it meets rows in the order that the query wants, which may be any
   */
  public record Way(
      @Nullable IndexId index, List<KeyRange> ranges, boolean reverse, boolean inOrder) {}
}
