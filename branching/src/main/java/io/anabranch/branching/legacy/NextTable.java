package io.anabranch.branching.legacy;

import io.anabranch.branching.branch.Base;
import io.anabranch.branching.branch.BaseTable;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.schema.Table;
import org.jspecify.annotations.Nullable;

/**
 * A table as it is after a change of the branch.
 *
 * @param base what it lies over
 * @param leavesHold whether those rows are of another moment
 * @param isBuilt whether every replica has built those rows by now, as for a switch
 */
record NextTable(
    Table table,
    RowIdentity identity,
    long version,
    Base base,
    Trees trees,
    boolean leavesHold,
    boolean isBuilt) {
  @Nullable BaseTable rows() {
    return base.tables().get(table.id());
  }
}
