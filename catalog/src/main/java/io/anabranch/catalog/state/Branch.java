package io.anabranch.catalog.state;

import io.anabranch.base.WireTag;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * One branch.
 *
 * @param rowsPerSecond how fast its last large DDL rebuilt rows, or 0
 * @param countedAge if it expires, how long leaders have seen it live; null until they have
 * @param rebased the last time that it was rebased unasked, if ever
 * @param forgotten true if its shards have a later schema, which an older copy of the catalog lacks
 * @param locked who locked it, while it is locked
 * @param past the time of the earlier moment that it was created at, until it is resumed
 * @param unmasked true if it shows real values, to those who may read production
 * @param exposure set while it has shown what a new mask hides, and has not taken that mask
 * @param missing from version 7: the tables that a branch of the past cannot show, each with the
 *     reason
 */
public record Branch(
    DatabaseId id,
    String name,
    Act created,
    @Nullable Instant expires,
    Phase phase,
    Definition definition,
    long rowsPerSecond,
    @Nullable Duration countedAge,
    @Nullable Rebased rebased,
    @Nullable Boolean forgotten,
    @Nullable Act locked,
    @Nullable Instant past,
    @Nullable Boolean unmasked,
    @Nullable Long exposure,
    @Nullable Map<String, String> missing) {
  /** A rebase that production's rewrite of some tables brought about. */
  public record Rebased(Instant time, List<String> tables) {}

  /** What the catalog has last brought about. Only the shards know whether it needs a rebase. */
  public enum Phase {
    @WireTag(0x8a36cd)
    SEEDING,
    @WireTag(0x95a35c)
    LIVE,
    @WireTag(0xdce35a)
    PAUSED,
    @WireTag(0x8dc8dc)
    DROPPING
  }

  /**
   * The branch's schema, as edits to one version of production's.
   *
   * @param version of the branch's own schema
   * @param revision counts DDL, and not rebases, so that an approval outlives other merges
   * @param editors who wrote the edits, none of whom may approve them
   * @param resetHistory the tables whose own rows a reset discarded while the edits stayed; null if
   *     there are none
   * @param onceChecked production's columns under checks that it added and dropped again, or null
   * @param takenBack set only by 0.5.0, and read by nothing
   * @param seeded its migrations' seed rows, in its own schema; null if there are none
   */
  public record Definition(
      long baseVersion,
      SchemaChange edits,
      long version,
      long revision,
      Set<String> editors,
      @Nullable List<String> resetHistory,
      @Nullable Set<ColumnId> onceChecked,
      @Nullable Set<String> takenBack,
      @Nullable List<Seed> seeded) {
    public static Definition unedited(long productionVersion) {
      return new Definition(
          productionVersion,
          SchemaChange.NONE,
          productionVersion,
          0,
          Set.of(),
          null,
          null,
          null,
          null);
    }

    public Definition edited(SchemaChange allEdits, String editor) {
      Set<String> allEditors = new TreeSet<>(editors);
      allEditors.add(editor);
      return new Definition(
          baseVersion,
          allEdits,
          version + 1,
          revision + 1,
          allEditors,
          resetHistory,
          onceChecked,
          takenBack,
          seeded);
    }

    public Definition rebased(SwitchPlan.Anchor anchor) {
      boolean edited = !anchor.edits().isEmpty() || hasUnmergedSeeds();
      return new Definition(
          anchor.productionVersion(),
          anchor.edits(),
          version + 1,
          revision,
          edited ? editors : Set.of(),
          edited ? resetHistory : null,
          anchor.edits().isEmpty() && !edits.isEmpty() ? null : onceChecked,
          anchor.edits().isEmpty() && !edits.isEmpty() ? null : takenBack,
          seeded);
    }

    public Definition withResetHistory(List<String> tables) {
      Set<String> all = new TreeSet<>(tables);
      all.addAll(historyThatWasReset());
      return new Definition(
          baseVersion,
          edits,
          version,
          revision,
          editors,
          List.copyOf(all),
          onceChecked,
          takenBack,
          seeded);
    }

    public Definition withOnceChecked(Set<ColumnId> columns) {
      return new Definition(
          baseVersion, edits, version, revision, editors, resetHistory, columns, takenBack, seeded);
    }

    public Definition withSeeds(List<Seed> all) {
      return new Definition(
          baseVersion,
          edits,
          version,
          revision,
          editors,
          resetHistory,
          onceChecked,
          takenBack,
          all.isEmpty() ? null : List.copyOf(all));
    }

    public List<Seed> seeds() {
      return seeded == null ? List.of() : seeded;
    }

    /** Returns whether a merge would carry anything but a history. */
    public boolean isEdited() {
      return !edits.isEmpty() || hasUnmergedSeeds();
    }

    private boolean hasUnmergedSeeds() {
      return !seeds().stream().allMatch(Seed::merged);
    }

    public Set<ColumnId> columnsOnceChecked() {
      return onceChecked == null ? Set.of() : onceChecked;
    }

    public List<String> historyThatWasReset() {
      return resetHistory == null ? List.of() : resetHistory;
    }
  }

  public Branch with(Phase next) {
    return new Branch(
        id,
        name,
        created,
        expires,
        phase == Phase.DROPPING ? phase : next,
        definition,
        rowsPerSecond,
        countedAge,
        rebased,
        forgotten,
        locked,
        next == Phase.LIVE ? null : past,
        unmasked,
        exposure,
        missing);
  }

  public Branch with(Definition next) {
    return new Branch(
        id,
        name,
        created,
        expires,
        phase,
        next,
        rowsPerSecond,
        countedAge,
        rebased,
        forgotten,
        locked,
        past,
        unmasked,
        exposure,
        missing);
  }

  public Duration age() {
    return countedAge == null ? Duration.ZERO : countedAge;
  }

  public Branch withAge(Duration age) {
    return new Branch(
        id,
        name,
        created,
        expires,
        phase,
        definition,
        rowsPerSecond,
        age,
        rebased,
        forgotten,
        locked,
        past,
        unmasked,
        exposure,
        missing);
  }

  public Branch with(Rebased latest) {
    return new Branch(
        id,
        name,
        created,
        expires,
        phase,
        definition,
        rowsPerSecond,
        countedAge,
        latest,
        forgotten,
        locked,
        past,
        unmasked,
        exposure,
        missing);
  }

  public boolean isForgotten() {
    return forgotten != null;
  }

  public Branch asForgotten() {
    return new Branch(
        id,
        name,
        created,
        expires,
        phase,
        definition,
        rowsPerSecond,
        countedAge,
        rebased,
        true,
        locked,
        past,
        unmasked,
        exposure,
        missing);
  }

  public boolean isLocked() {
    return locked != null;
  }

  public Branch withLock(@Nullable Act next) {
    return new Branch(
        id,
        name,
        created,
        expires,
        phase,
        definition,
        rowsPerSecond,
        countedAge,
        rebased,
        forgotten,
        next,
        past,
        unmasked,
        exposure,
        missing);
  }

  public Branch withPast(Instant time, Map<String, String> leftOut) {
    return new Branch(
        id,
        name,
        created,
        expires,
        phase,
        definition,
        rowsPerSecond,
        countedAge,
        rebased,
        forgotten,
        locked,
        time,
        unmasked,
        exposure,
        leftOut.isEmpty() ? null : leftOut);
  }

  public boolean isUnmasked() {
    return unmasked != null;
  }

  public Branch withExposure(@Nullable Long order) {
    return new Branch(
        id,
        name,
        created,
        expires,
        phase,
        definition,
        rowsPerSecond,
        countedAge,
        rebased,
        forgotten,
        locked,
        past,
        unmasked,
        order,
        missing);
  }
}
