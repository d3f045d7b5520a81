package io.anabranch.protocol;

import io.anabranch.base.version.VersionGate;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.Masking;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.TableId;
import java.util.Collection;
import java.util.Collections;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One schema switch of one database, from a schema version to the next.
 *
 * @param anchor for a branch, its whole definition after the switch; null for production
 * @param mustBeEmpty the tables in which any row stops the switch, if there are such. On a branch,
 *     only own writes count.
 * @param discardsOwnRows true if the switch is a branch's reset
 * @param defersBuild true if a branch swaps as soon as it knows that its rows fit, and builds its
 *     tables afterwards
 * @param keepsIndexes true if production keeps the indexes that the change does not touch. Replicas
 *     must agree on that, also where one replays a plan of a release that kept none.
 * @param overlap null if no other switch was to be pending beside it, as on a branch
 * @param keepsRows true if a table is not copied where no stored byte must change. Replicas must
 *     agree on that too.
 * @param revert the change that would revert this one, if production is to keep its shadows current
 * @param resetTables the only tables whose own rows a reset discards, or null for all
 * @param pinning the history that one shard of a branch takes with its base
 * @param planting what becomes of the seed rows on one shard
 */
public record SwitchPlan(
    long fromVersion,
    SchemaChange change,
    @Nullable Anchor anchor,
    @Nullable Set<TableId> mustBeEmpty,
    @Nullable Boolean discardsOwnRows,
    @Nullable Boolean defersBuild,
    @Nullable Boolean keepsIndexes,
    @Nullable Overlap overlap,
    @Nullable Boolean keepsRows,
    @Nullable SchemaChange revert,
    @Nullable Set<TableId> resetTables,
    HistoryRequests.@Nullable Pinning pinning,
    HistoryRequests.@Nullable Planting planting) {

  /**
   * Lets a switch be pending beside others, each on its own tables.
   *
   * @param switchId names the switch in the change log
   * @param earlier every switch with a lower id that had not ended when this one was planned
   */
  public record Overlap(long switchId, Set<Long> earlier) {}

  public SwitchPlan(long fromVersion, SchemaChange change, @Nullable Anchor anchor) {
    this(fromVersion, change, anchor, null, null, null, true, null, true, null, null, null, null);
  }

  /** Returns the switch for DDL on a branch. */
  public static SwitchPlan edit(long fromVersion, SchemaChange change, Anchor anchor) {
    return new SwitchPlan(
        fromVersion, change, anchor, null, null, true, null, null, true, null, null, null, null);
  }

  /** Returns a branch's rebase, which no own write to some of its tables may precede. */
  public static SwitchPlan rebase(
      long fromVersion, SchemaChange change, Anchor anchor, Set<TableId> unwritten) {
    return new SwitchPlan(
        fromVersion,
        change,
        anchor,
        unwritten,
        null,
        null,
        true,
        null,
        true,
        null,
        null,
        null,
        null);
  }

  /** Returns the switch that keeps a branch's schema and discards its own rows. */
  public static SwitchPlan reset(long fromVersion, Anchor anchor) {
    return new SwitchPlan(
        fromVersion,
        SchemaChange.NONE,
        anchor,
        null,
        true,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** Returns the switch that discards a branch's own rows in some tables. */
  public static SwitchPlan reset(long fromVersion, Anchor anchor, Set<TableId> tables) {
    return new SwitchPlan(
        fromVersion,
        SchemaChange.NONE,
        anchor,
        null,
        true,
        null,
        null,
        null,
        null,
        null,
        tables,
        null,
        null);
  }

  /** Returns a switch of production that needs some tables empty. */
  public static SwitchPlan direct(long fromVersion, SchemaChange change, Set<TableId> mustBeEmpty) {
    return new SwitchPlan(
        fromVersion,
        change,
        null,
        mustBeEmpty,
        null,
        null,
        true,
        null,
        true,
        null,
        null,
        null,
        null);
  }

  /** Returns the switch for a merge that can be reverted by another change. */
  public static SwitchPlan revertible(long fromVersion, SchemaChange change, SchemaChange revert) {
    return new SwitchPlan(
        fromVersion, change, null, null, null, null, true, null, true, revert, null, null, null);
  }

  public SwitchPlan with(Overlap others) {
    return copy(fromVersion, others, pinning, planting);
  }

  public SwitchPlan with(HistoryRequests.Pinning history) {
    return copy(fromVersion, overlap, history, planting);
  }

  public SwitchPlan with(HistoryRequests.Planting seeds) {
    return copy(fromVersion, overlap, pinning, seeds);
  }

  /** Returns a branch's switch with masks before its edits. */
  public SwitchPlan with(Masking masks) {
    Anchor clear = Objects.requireNonNull(anchor);
    var masked =
        new Anchor(
            clear.productionVersion,
            clear.edits,
            clear.shortcuts,
            clear.strict,
            clear.computes,
            masks);
    return new SwitchPlan(
        fromVersion,
        change,
        masked,
        mustBeEmpty,
        discardsOwnRows,
        defersBuild,
        keepsIndexes,
        overlap,
        keepsRows,
        revert,
        resetTables,
        pinning,
        planting);
  }

  public HistoryRequests.Planting seeds() {
    return planting == null ? HistoryRequests.Planting.NONE : planting;
  }

  /** Returns the plan as it swaps, after other switches have raised the schema's version. */
  public SwitchPlan from(long version) {
    return copy(version, overlap, pinning, planting);
  }

  private SwitchPlan copy(
      long version,
      @Nullable Overlap others,
      HistoryRequests.@Nullable Pinning history,
      HistoryRequests.@Nullable Planting seeds) {
    return new SwitchPlan(
        version,
        change,
        anchor,
        mustBeEmpty,
        discardsOwnRows,
        defersBuild,
        keepsIndexes,
        others,
        keepsRows,
        revert,
        resetTables,
        history,
        seeds);
  }

  /**
   * Returns what tells the switch from others in the change log, if it was planned to need that.
   */
  public @Nullable Long loggedId() {
    return overlap == null ? null : overlap.switchId();
  }

  /** Returns the switches with lower ids that may be pending beside this one. */
  public Set<Long> earlier() {
    return overlap == null ? Set.of() : overlap.earlier();
  }

  public boolean resets() {
    return Boolean.TRUE.equals(discardsOwnRows);
  }

  /** Returns whether it resets the whole branch, or one of these tables. */
  public boolean resetsAny(Collection<TableId> tables) {
    return resets() && (resetTables == null || !Collections.disjoint(resetTables, tables));
  }

  /**
   * Returns the tables whose rows a branch gets anew, so that no write to them may come between.
   */
  public Set<TableId> repinned() {
    return pinning == null ? Set.of() : pinning.seen().keySet();
  }

  public boolean requiresEmpty(TableId table) {
    return mustBeEmpty != null && mustBeEmpty.contains(table);
  }

  /**
   * A branch's schema, as edits to one version of production's.
   *
   * @param shortcuts true if a value goes straight from production's later type to the branch's.
   *     Replicas must agree on that, also where one replays a plan of a release that knew none.
   * @param strict true from version 6: a table whose rows may grow by too much is copied, so that
   *     those are listed as misfits, and a reset remembers every table whose rows it takes
   * @param computes true from version 7: a table that is cheap to compute on each read is not
   *     copied, and copies that differ only in their columns' ids are shared
   * @param masks from version 7: what hides production's values from the edits, if anything does
   */
  public record Anchor(
      long productionVersion,
      SchemaChange edits,
      @Nullable Boolean shortcuts,
      @Nullable Boolean strict,
      @Nullable Boolean computes,
      @Nullable Masking masks) {
    /** For the catalog, which plans each switch once for all replicas. */
    public Anchor(long productionVersion, SchemaChange edits) {
      this(productionVersion, edits, true, true, VersionGate.allows(7) ? true : null, null);
    }

    /** Returns the anchor of a branch without edits, for a shard that is applying its log. */
    public static Anchor unedited(
        long productionVersion, @Nullable Boolean shortcuts, @Nullable Boolean computes) {
      return new Anchor(productionVersion, SchemaChange.NONE, shortcuts, null, computes, null);
    }

    public Masking masking() {
      return masks == null ? Masking.NONE : masks;
    }

    public boolean computesOnRead() {
      return Boolean.TRUE.equals(computes);
    }

    /** Returns whether rows must not be translated by a mapping as they are read. */
    public boolean needsCopy(RowMapping mapping) {
      return isStrict() && Fallibility.canOutgrow(mapping);
    }

    public boolean isStrict() {
      return Boolean.TRUE.equals(strict);
    }

    public boolean takesShortcuts() {
      return Boolean.TRUE.equals(shortcuts);
    }
  }
}
