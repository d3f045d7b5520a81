package io.anabranch.catalog.drive;

import io.anabranch.base.SqlException;
import io.anabranch.base.version.VersionGate;
import io.anabranch.catalog.state.Branch;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.Edit;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.catalog.state.Task;
import io.anabranch.model.change.ChildMarks;
import io.anabranch.model.change.EndOfDay;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.change.KeptMerge;
import io.anabranch.model.change.Narrowings;
import io.anabranch.model.change.ObjectChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Dependencies;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.EnumType;
import io.anabranch.protocol.SwitchPlan;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What production's switches do about the values that are kept for reverts. The catalog's schemas
 * are those that clients see, and only the plans that it sends to the shards know of hidden
 * columns.
 */
final class Keeping {
  private Keeping() {}

  /**
   * Returns a change as the shards make it. It drops whatever its tables kept for earlier merges.
   */
  static SchemaChange stored(CatalogState state, SchemaChange change) {
    Overlapping.requireFree(state, change);
    Map<TableId, Table> tables = new HashMap<>();
    overlapping(state, change).forEach(window -> tables.putAll(window.kept().storedTables()));
    return StoredChanges.startingFrom(
        tables, VersionGate.allows(7) ? EndOfDay.marked(change) : change);
  }

  /** Does the same for a merge, whose shards check a narrower number where it lies. */
  static SchemaChange storedMerge(CatalogState state, SchemaChange change) {
    return stored(state, narrowedInPlace(change));
  }

  private static SchemaChange narrowedInPlace(SchemaChange change) {
    return VersionGate.allows(7) ? Narrowings.exact(change) : change;
  }

  /** Plans a merge's switch, which keeps what its revert needs unless it was told not to. */
  static SwitchPlan planMerge(Draft draft, long mergeId, SchemaChange change, long seed) {
    CatalogState state = draft.state();
    long version = state.production().current().version();
    RevertWindow window = state.windows().get(mergeId);
    Merge merge = state.merge(mergeId);
    if (window == null || window.length().isZero()) {
      SchemaChange asked = asRequested(state, merge, change, change);
      var overlap = new KeptMerge(asked);
      if (!overlap.overlappingTables().isEmpty()) {
        draft.put(RevertWindow.wanted(mergeId, Duration.ZERO).with(overlap).lapsed());
      }
      return new SwitchPlan(version, storedMerge(state, asked), null);
    }
    KeptMerge kept = keep(draft, merge, change, seed);
    draft.put(window.with(kept));
    return revertible(state, kept);
  }

  static KeptMerge keep(Draft draft, Merge merge, SchemaChange change, long seed) {
    KeptMerge kept =
        KeptMerge.of(change, marked(draft.state(), change), draft::nextNumber, now(draft), seed);
    return new KeptMerge(asRequested(draft.state(), merge, change, kept.change()));
  }

  /** Production may have changed since the request, so that the merge can overlap no longer. */
  private static SchemaChange asRequested(
      CatalogState state, Merge merge, SchemaChange visible, SchemaChange stored) {
    if (Overlapping.isRequested(merge)) {
      Overlapping.obstacle(state, merge.branchName(), visible)
          .ifPresent(reason -> {
            throw new Stopped(Failure.refused(reason));
          });
    }
    return Overlapping.asRequested(merge, stored);
  }

  private static List<Reference> marked(CatalogState state, SchemaChange change) {
    return ChildMarks.neededBy(change, state.production().current());
  }

  static SwitchPlan revertible(CatalogState state, KeptMerge kept) {
    return SwitchPlan.revertible(
        state.production().current().version(),
        storedMerge(state, kept.change()),
        CheapChanges.ofRevert(kept.revert(Map.of(), false)));
  }

  /**
   * Returns a merge's change with what it will keep, which can turn it into a copy. Until it is
   * applied, it is taken to keep what a revert needs. Only its cost may be read from the result.
   */
  static SchemaChange foreseen(CatalogState state, Branch branch, SchemaChange change) {
    boolean keepsNothing =
        state
            .latestMerge(branch.id())
            .filter(Merge::isUnderWay)
            .map(merge -> state.windows().get(merge.id()))
            .filter(window -> window.length().isZero())
            .isPresent();
    if (keepsNothing) {
      return narrowedInPlace(change);
    }
    var unusedIds = new AtomicLong(Long.MAX_VALUE);
    KeptMerge kept =
        KeptMerge.of(
            change, marked(state, change), unusedIds::decrementAndGet, Environment.DEFAULT, 0);
    try {
      var _ = kept.revert(Map.of(), false);
    } catch (SqlException unplanned) {
      throw new Stopped(
          Failure.refused(
              "the revert of %s cannot be planned: %s. Merge its edits in several steps"
                  .formatted(branch.name(), unplanned.getMessage())));
    }
    return narrowedInPlace(kept.change());
  }

  /** Records a swap of production, which ends the chance to revert earlier merges of its tables. */
  static void swapped(Draft draft, SchemaChange stored) {
    overlapping(draft.state(), stored)
        .forEach(window -> draft.put(window.without(tablesOf(stored))));
    SchemaChange visible = StoredChanges.visible(stored);
    endedBy(draft.state(), visible).toList().forEach(window -> draft.put(window.undermined()));
    StrayedKeys.note(draft, visible);
    draft.changeProduction(visible);
  }

  /** Starts the time in which a merge that has swapped can be reverted. */
  static void open(Draft draft, long mergeId) {
    RevertWindow window = draft.state().windows().get(mergeId);
    if (window != null && window.planned() != null) {
      draft.put(window.openedAt(draft.now()));
    }
  }

  /** Says which merges can no longer be reverted once a branch's change has swapped. */
  static List<String> warnings(CatalogState state, Branch branch, SchemaChange change) {
    return Stream.concat(
            warnings(state, "This merge", change),
            aboutToKeepValues(state, branch, change)
                .map(other ->
                    "If the merge of %s, which is open and destroys values, swaps first, this merge ends the chance to revert it."
                        .formatted(other.branchName())))
        .toList();
  }

  /** Says which merges that have swapped can no longer be reverted after a change. */
  static Stream<String> warnings(CatalogState state, String subject, SchemaChange change) {
    return endedBy(state, change)
        .map(window ->
            "%s ends the chance to revert the merge of %s, which changed or needs what this one changes."
                .formatted(subject, state.merge(window.mergeId()).branchName()));
  }

  private static Stream<RevertWindow> endedBy(CatalogState state, SchemaChange change) {
    Set<TableId> marked =
        marked(state, change).stream().map(key -> key.child().id()).collect(Collectors.toSet());
    return state.windows().values().stream()
        .filter(RevertWindow::isOpen)
        .filter(window ->
            !Collections.disjoint(marked, tablesOf(window.kept().change()))
                || ends(change, window.kept(), state.production().current()));
  }

  /** Returns whether a change of the present schema ends the chance to revert a merge. */
  static boolean ends(SchemaChange change, KeptMerge kept, Schema present) {
    return !Collections.disjoint(tablesOf(change), tablesOf(kept.change()))
        || StrayedKeys.leftBehind(change, StoredChanges.visible(kept.change()))
            .findAny()
            .isPresent()
        || takesAway(change, kept, present);
  }

  /**
   * Returns whether a change alters or drops something without which the revert is refused. What it
   * only creates does not count, since that can be dropped again.
   */
  private static boolean takesAway(SchemaChange change, KeptMerge kept, Schema present) {
    if (needsNothingElse(kept.change())) {
      return false;
    }
    Schema after = change.applyTo(present);
    Set<String> obstacles =
        RevertPlanner.obstacles(kept, after).collect(Collectors.toCollection(HashSet::new));
    if (obstacles.isEmpty()) {
      return false;
    }
    RevertPlanner.obstacles(kept, present).forEach(obstacles::remove);
    Schema withoutNew =
        after
            .withTables(
                after.tables().stream()
                    .filter(table -> present.findTable(table.id()).isPresent())
                    .toList())
            .withDefinitions(
                after.definitions().stream()
                    .filter(each -> present.findDefinition(each.id()).isPresent())
                    .toList());
    return RevertPlanner.obstacles(kept, withoutNew).anyMatch(obstacles::contains);
  }

  /** Most merges' old tables stand by themselves, which is far quicker to tell. */
  private static boolean needsNothingElse(SchemaChange merged) {
    var alone =
        new Schema(
            0,
            merged.tables().stream()
                .flatMap(table ->
                    table instanceof TableChange.Altered altered
                        ? Stream.of(altered.before())
                        : Stream.empty())
                .toList());
    return merged.definitions().isEmpty()
        && merged.types().isEmpty()
        && alone.tables().stream().flatMap(EnumVersions::usedBy).findAny().isEmpty()
        && alone.tables().stream().allMatch(table -> table.foreignKeys().isEmpty())
        && Dependencies.broken(alone).findAny().isEmpty();
  }

  /** Before its swap, only a branch's edits say what its merge's revert will need. */
  private static boolean wouldEndChance(SchemaChange change, SchemaChange edits) {
    Set<Long> needed =
        ObjectChange.allOf(edits)
            .flatMap(each ->
                Stream.concat(
                    Stream.of(each.id()),
                    each.before() instanceof Table old
                        ? EnumVersions.usedBy(old).map(EnumType::id)
                        : Stream.empty()))
            .collect(Collectors.toSet());
    return !Collections.disjoint(tablesOf(change), tablesOf(edits))
        || ObjectChange.allOf(change).map(ObjectChange::id).anyMatch(needed::contains)
        || StrayedKeys.leftBehind(change, edits).findAny().isPresent();
  }

  /** Returns the merges whose kept values a change would destroy. */
  static Stream<Merge> losingValues(CatalogState state, SchemaChange change) {
    return endedBy(state, change)
        .filter(window -> window.kept().keepsValues())
        .map(window -> state.merge(window.mergeId()));
  }

  /** Returns the other branches' open merges that would be among those, if they swapped first. */
  static Stream<Merge> aboutToKeepValues(CatalogState state, Branch branch, SchemaChange change) {
    return state.merges().values().stream()
        .filter(other -> other.isOpen() && !other.branch().equals(branch.id()))
        .filter(other -> {
          SchemaChange edits = state.branch(other.branch()).definition().edits();
          return KeptMerge.destroysValues(edits) && wouldEndChance(change, edits);
        });
  }

  /**
   * Forgets a window, and deletes a mirror that may have stayed for it alone, as up to 0.3.0 it did
   * for a change of key.
   */
  static void close(Draft draft, long mergeId, String user) {
    RevertWindow window = draft.state().windows().get(mergeId);
    if (window == null) {
      return;
    }
    draft.add(new Edit.RemoveWindow(mergeId));
    Optional.ofNullable(draft.state().merges().get(mergeId))
        .filter(merge -> merge.migrations().sown() != null)
        .ifPresent(merge -> draft.put(merge.with(merge.migrations().withSown(List.of()))));
    if (draft.state().branches().isEmpty()
        && (window.superseded() || window.kept().changesKeys())) {
      Merge merge = draft.state().merge(mergeId);
      draft.put(
          new Task(
              "release-" + mergeId,
              merge.branch(),
              merge.branchName(),
              user,
              new Task.Drop(),
              false));
    }
  }

  static Environment now(Draft draft) {
    return Environment.at(draft.now().toEpochMilli(), Environment.DEFAULT.timeZone());
  }

  private static List<RevertWindow> overlapping(CatalogState state, SchemaChange change) {
    Set<TableId> tables = tablesOf(change);
    return state.windows().values().stream()
        .filter(window ->
            window.isSwapped()
                && window.kept().change().tables().stream()
                    .map(TableChange::id)
                    .anyMatch(tables::contains))
        .toList();
  }

  private static Set<TableId> tablesOf(SchemaChange change) {
    return change.tables().stream().map(TableChange::id).collect(Collectors.toSet());
  }
}
