package io.anabranch.catalog.state;

import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.schema.TableId;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The chance to revert one merge, from {@code merge apply} until what it keeps is gone.
 *
 * @param length how long after the swap it lasts
 * @param planned null until the merge's turn
 * @param opened the time of the swap, or null before it
 * @param age how long leaders have seen it open
 * @param superseded whether a later change took one of its tables. The others still wait to be
 *     freed
 * @param strayed the foreign keys whose children the revert would give other parents, once for each
 *     later change that made it so; null for none
 * @param lostNeeds true if a later change altered or dropped something else that the revert needs
 */
public record RevertWindow(
    long mergeId,
    Duration length,
    @Nullable KeptMerge planned,
    @Nullable Instant opened,
    Duration age,
    boolean superseded,
    @Nullable List<Long> strayed,
    @Nullable Boolean lostNeeds) {

  public static RevertWindow wanted(long mergeId, Duration length) {
    return new RevertWindow(mergeId, length, null, null, Duration.ZERO, false, null, null);
  }

  public KeptMerge kept() {
    return Objects.requireNonNull(planned, "the merge is not planned yet");
  }

  /** Returns whether the shards hold what it keeps. */
  public boolean isSwapped() {
    return opened != null;
  }

  public boolean isOpen() {
    return isSwapped() && !superseded;
  }

  /** Returns whether production still serves the code from before the merge. */
  public boolean overlaps() {
    return isSwapped() && !kept().overlappingTables().isEmpty();
  }

  /** Returns the window once it keeps nothing but the overlap. */
  public RevertWindow lapsed() {
    return new RevertWindow(
        mergeId, length, kept().overlapAlone(), opened, age, true, strayed, lostNeeds);
  }

  public Instant ends() {
    return Objects.requireNonNull(opened).plus(length);
  }

  public RevertWindow withLength(Duration next) {
    return new RevertWindow(mergeId, next, planned, opened, age, superseded, strayed, lostNeeds);
  }

  public RevertWindow with(KeptMerge plan) {
    return new RevertWindow(mergeId, length, plan, opened, age, superseded, strayed, lostNeeds);
  }

  public RevertWindow openedAt(Instant swap) {
    return new RevertWindow(mergeId, length, planned, swap, age, superseded, strayed, lostNeeds);
  }

  public RevertWindow withAge(Duration next) {
    return new RevertWindow(mergeId, length, planned, opened, next, superseded, strayed, lostNeeds);
  }

  public RevertWindow without(Set<TableId> tables) {
    return new RevertWindow(
        mergeId, length, kept().without(tables), opened, age, true, strayed, lostNeeds);
  }

  public RevertWindow undermined() {
    return new RevertWindow(mergeId, length, planned, opened, age, superseded, strayed, true);
  }

  public List<Long> strayedKeys() {
    return strayed == null ? List.of() : strayed;
  }

  public RevertWindow withStrayedKeys(List<Long> keys) {
    return new RevertWindow(
        mergeId, length, planned, opened, age, superseded, keys.isEmpty() ? null : keys, lostNeeds);
  }
}
