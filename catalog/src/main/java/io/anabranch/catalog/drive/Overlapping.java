package io.anabranch.catalog.drive;

import io.anabranch.api.Waiver;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.Failure;
import io.anabranch.catalog.state.Merge;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.model.change.Overlaps;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The merges whose old code may still run. A merge's window holds its overlap among its stored
 * tables, and so stays until the merge is finished or reverted.
 */
public final class Overlapping {
  private Overlapping() {}

  /** Returns production's schema as its gateways have it. */
  public static Schema schema(CatalogState state) {
    Map<TableId, Table> tables = new HashMap<>();
    windows(state).forEach(window -> tables.putAll(window.kept().overlapAlone().storedTables()));
    Schema plain = state.production().current();
    return tables.isEmpty()
        ? plain
        : plain.withTables(
            plain.tables().stream().map(table -> tables.getOrDefault(table.id(), table)).toList());
  }

  public static boolean lasts(CatalogState state, long mergeId) {
    return windows(state).anyMatch(window -> window.mergeId() == mergeId);
  }

  static boolean isRequested(@Nullable Merge merge) {
    return merge != null && merge.review().waived().contains(Waiver.OVERLAP);
  }

  /** Returns a merge's change with the overlap that its request asked for, if any. */
  static SchemaChange asRequested(@Nullable Merge merge, SchemaChange change) {
    return isRequested(merge) ? Overlaps.addTo(change) : change;
  }

  /** Says why a branch's change cannot overlap, if it cannot. */
  public static Optional<String> obstacle(CatalogState state, String branch, SchemaChange change) {
    List<String> reasons = Overlaps.obstacles(change, state.production().current());
    return reasons.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "old and new code cannot overlap after the merge of %s\n%s\nLeave that to a later merge, or merge without --overlap."
                .formatted(branch, String.join("\n", reasons)));
  }

  /** Throws {@link Stopped} if a change takes a table or an old name from a merge that overlaps. */
  static void requireFree(CatalogState state, SchemaChange change) {
    windows(state).forEach(window -> requireFree(state, change, window));
  }

  /** Does the same for a revert, which ends its own merge's overlap. */
  static void requireFreeBut(CatalogState state, SchemaChange change, long mergeId) {
    windows(state)
        .filter(window -> window.mergeId() != mergeId)
        .forEach(window -> requireFree(state, change, window));
  }

  private static void requireFree(CatalogState state, SchemaChange change, RevertWindow window) {
    Schema after = change.applyTo(state.production().current());
    for (Table table : window.kept().overlappingTables()) {
      String oldName = table.overlapping().oldName();
      boolean changes = change.find(table.id()).isPresent();
      if (changes || after.relationNames().anyMatch(name -> name.equals(oldName))) {
        throw new Stopped(
            Failure.refused(
                "table %1$s still serves the code from before the merge of %2$s; once that code is gone, run: anabranch merge finish %2$s --id %3$d"
                    .formatted(
                        changes ? table.name() : table.name() + ", once named " + oldName + ",",
                        state.merge(window.mergeId()).branchName(),
                        window.mergeId())));
      }
    }
  }

  private static Stream<RevertWindow> windows(CatalogState state) {
    return state.windows().values().stream().filter(RevertWindow::overlaps);
  }
}
