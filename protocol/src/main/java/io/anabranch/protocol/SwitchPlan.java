package io.anabranch.protocol;

import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.TableId;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One schema switch of one database, from a schema version to the next.
 *
 * @param anchor for a branch, its whole definition after the switch; null for production
 * @param mustBeEmpty the tables in which any row stops the switch, if there are such
 */
public record SwitchPlan(
    long fromVersion,
    SchemaChange change,
    @Nullable Anchor anchor,
    @Nullable Set<TableId> mustBeEmpty) {
  public SwitchPlan(long fromVersion, SchemaChange change, @Nullable Anchor anchor) {
    this(fromVersion, change, anchor, null);
  }

  public boolean requiresEmpty(TableId table) {
    return mustBeEmpty != null && mustBeEmpty.contains(table);
  }

  /** A branch's schema, as edits to one version of production's. */
  public record Anchor(long productionVersion, SchemaChange edits) {}
}
