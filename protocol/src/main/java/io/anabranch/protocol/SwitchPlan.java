package io.anabranch.protocol;

import io.anabranch.model.change.SchemaChange;
import org.jspecify.annotations.Nullable;

/**
 * One schema switch of one database, from a schema version to the next.
 *
 * @param anchor for a branch, its whole definition after the switch; null for production
 */
public record SwitchPlan(long fromVersion, SchemaChange change, @Nullable Anchor anchor) {
  /** A branch's schema, as edits to one version of production's. */
  public record Anchor(long productionVersion, SchemaChange edits) {}
}
