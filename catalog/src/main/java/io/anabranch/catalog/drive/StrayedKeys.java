package io.anabranch.catalog.drive;

import io.anabranch.catalog.state.Draft;
import io.anabranch.catalog.state.RevertWindow;
import io.anabranch.model.change.Meanings;
import io.anabranch.model.change.ObjectChange;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Finds the foreign keys whose children a revert would give other parents, since the two sides
 * would then be numbered as of different times. No search for orphans can tell.
 */
final class StrayedKeys {
  private StrayedKeys() {}

  /** Notes, in each open window, what a change that is swapping does to its revert. */
  static void note(Draft draft, SchemaChange change) {
    for (RevertWindow window : List.copyOf(draft.state().windows().values())) {
      if (window.isOpen()) {
        List<Long> keys =
            after(change, StoredChanges.visible(window.kept().change()), window.strayedKeys());
        if (!keys.equals(window.strayedKeys())) {
          draft.put(window.withStrayedKeys(keys));
        }
      }
    }
  }

  private static List<Long> after(SchemaChange change, SchemaChange merged, List<Long> earlier) {
    List<Long> keys = new ArrayList<>(earlier);
    ObjectChange.created(change, ForeignKey.class)
        .filter(key -> Meanings.renumbersParents(merged.tables(), key))
        .forEach(key -> keys.add(key.id()));
    for (Long key : leftBehind(change, merged).toList()) {
      if (change.reversal() == null || !keys.remove(key)) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** Returns the keys that a merge dropped, and whose parents a later change renumbers. */
  static Stream<Long> leftBehind(SchemaChange change, SchemaChange merged) {
    List<? extends TableChange> tables =
        change.reversal() == null ? change.tables() : change.reversal().merged();
    return ObjectChange.dropped(merged, ForeignKey.class)
        .filter(key -> Meanings.renumbersParents(tables, key))
        .map(ForeignKey::id);
  }

  static Stream<String> obstacles(RevertWindow window, Schema reverted) {
    return reverted.tables().stream()
        .flatMap(table ->
            table.foreignKeys().stream()
                .filter(key -> window.strayedKeys().contains(key.id()))
                .map(key ->
                    "foreign key \"%s\" of table \"%s\" would then name other rows than it was written for"
                        .formatted(key.name(), table.name())));
  }
}
