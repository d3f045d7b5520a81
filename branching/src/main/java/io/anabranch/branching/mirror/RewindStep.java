package io.anabranch.branching.mirror;

import io.anabranch.base.WireTag;
import io.anabranch.branching.log.LogTail;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** The steps that take a new branch from its pause back to an earlier moment, in their order. */
public sealed interface RewindStep {
  /**
   * Comes with the schema changes since the moment, which the mirror may never have seen.
   *
   * @param missing from version 7: the tables that are left out, each with the reason
   */
  @WireTag(0xbac043)
  record Leave(
      long stamp, NavigableMap<Long, SchemaChange> history, @Nullable Map<TableId, String> missing)
      implements RewindStep {}

  /** Changes frozen rows. Each before image is the row as the steps so far have left it. */
  @WireTag(0xbac044)
  record Undo(List<RowChange> changes) implements RewindStep {}

  /** Starts to build what the moment's schema needs, if that is another. */
  @WireTag(0xbac045)
  record Reshape(Schema schema) implements RewindStep {}

  /** Makes the moment's rows and schema the branch's. */
  @WireTag(0xbac046)
  record Arrive(LogTail at) implements RewindStep {}
}
