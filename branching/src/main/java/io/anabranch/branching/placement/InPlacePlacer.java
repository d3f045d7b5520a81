package io.anabranch.branching.placement;

import io.anabranch.model.change.InPlace;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.HashMap;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Places the shadow of a table whose rows stay where they are. Until the swap it is the old rows,
 * translated on each read, and a new index or rule follows those. The swap only redefines the
 * trees.
 */
final class InPlacePlacer {
  private final ForestDraft draft;
  private final Placement source;
  private final InPlace change;

  /** Two indexes can be equal until the swap and differ after it, so each needs its own tree. */
  private final Map<TreeId, TreeDef.Entries> takenFor = new HashMap<>();

  InPlacePlacer(ForestDraft draft, Placement source, InPlace change) {
    this.draft = draft;
    this.source = source;
    this.change = change;
  }

  Placement place() {
    Map<IndexId, TreeId> indexes = new HashMap<>();
    change.after().indexes().forEach(index -> indexes.put(index.id(), place(index)));
    return new Placement(
        source.rows(),
        indexes,
        new Placer(draft::derive).guards(change, source.rows()),
        change.rows());
  }

  private TreeId place(Index index) {
    TreeDef.Entries swapped = Placer.entries(source.rows(), index, UnaryOperator.identity());
    TreeDef.Entries present = Placer.entries(source.rows(), index, change::overOldRows);
    TreeId tree =
        Stream.concat(
                change.equalIndexes(index).stream().map(old -> source.index(old.id())),
                draft.find(present).stream())
            .filter(equal -> takenFor.getOrDefault(equal, swapped).equals(swapped))
            .findFirst()
            .orElseGet(() -> draft.add(present));
    takenFor.put(tree, swapped);
    return tree;
  }
}
