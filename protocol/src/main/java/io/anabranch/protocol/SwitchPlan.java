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
 * @param discardsOwnRows true if the switch is a branch's reset
 * @param defersBuild true if a branch swaps as soon as it knows that its rows fit, and builds its
 *     tables afterwards
 * @param keepsIndexes true if production keeps the indexes that the change does not touch. Replicas
 *     must agree on that, also where one replays a plan of a release that kept none.
 */
public record SwitchPlan(
    long fromVersion,
    SchemaChange change,
    @Nullable Anchor anchor,
    @Nullable Set<TableId> mustBeEmpty,
    @Nullable Boolean discardsOwnRows,
    @Nullable Boolean defersBuild,
    @Nullable Boolean keepsIndexes) {
  public SwitchPlan(long fromVersion, SchemaChange change, @Nullable Anchor anchor) {
    this(fromVersion, change, anchor, null, null, null, true);
  }

  /** Returns the switch for DDL on a branch. */
  public static SwitchPlan edit(long fromVersion, SchemaChange change, Anchor anchor) {
    return new SwitchPlan(fromVersion, change, anchor, null, null, true, null);
  }

  /** Returns the switch that keeps a branch's schema and discards its own rows. */
  public static SwitchPlan reset(long fromVersion, Anchor anchor) {
    return new SwitchPlan(fromVersion, SchemaChange.NONE, anchor, null, true, null, null);
  }

  public boolean resets() {
    return Boolean.TRUE.equals(discardsOwnRows);
  }

  public boolean requiresEmpty(TableId table) {
    return mustBeEmpty != null && mustBeEmpty.contains(table);
  }

  /** A branch's schema, as edits to one version of production's. */
  public record Anchor(long productionVersion, SchemaChange edits) {}
}
