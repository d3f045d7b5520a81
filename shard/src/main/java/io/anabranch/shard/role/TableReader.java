package io.anabranch.shard.role;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.row.KeyRange;
import io.anabranch.model.row.RowCursor;
import io.anabranch.model.schema.IndexId;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** One table of one database on this shard, as committed. Rows are in the table's layout. */
public interface TableReader {
  /**
   * The rows of a table as they are stored, each of which the mapping turns into one of its own.
   */
  record Untranslated(TableReader rows, RowMapping mapping) {}

  @Nullable Bytes get(Bytes key);

  RowCursor scan(KeyRange range, boolean reverse);

  /** Returns a cursor whose keys are index entries and whose values are the rows. */
  RowCursor scanIndex(IndexId index, KeyRange range, boolean reverse);

  /**
   * Guesses how many rows lie in some ranges of an index, or of the primary key if that is null. It
   * gives nothing for an index that is unfinished or lacks rows, which no scan may then choose.
   */
  default OptionalLong estimateRows(@Nullable IndexId index, List<KeyRange> ranges) {
    return OptionalLong.empty();
  }

  /**
   * Returns the source of a change to a row, where rows can change under their locks.
   *
   * @param found whether the writer has just found a row under its key
   */
  default @Nullable Bytes sourceOf(boolean found) {
    return null;
  }

  /** Returns the rows without their translation, if all are translated alike on each read. */
  default @Nullable Untranslated untranslated() {
    return null;
  }

  /** Returns whether a row under the key would be production's on a branch, and not its own. */
  default boolean isFed(Bytes key) {
    return false;
  }

  /** Returns whether a scan may pass many rows that it does not show, before it gives its first. */
  default boolean seeksSlowly() {
    return false;
  }
}
