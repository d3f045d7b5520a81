package io.anabranch.branching.placement;

import io.anabranch.model.change.InPlace;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Gives a shadow those indexes of its source in which the change alters no entry, so that they are
 * not built again. Such an index follows the old rows until the swap and the new ones after it.
 *
 * <p>It also has entries for the rows that do not fit the shadow. So it suits production, which
 * swaps only when there are none, and its mirror, but not a branch, which goes on without them.
 */
final class KeptIndexes {
  private final ForestDraft draft;
  private final Collection<TreeId> candidates;
  private final TreeId oldRows;
  private final RowMapping mapping;
  private final Map<ColumnId, Expr> values;

  /** A column and its copy can differ after the swap, so a tree is kept for one definition only. */
  private final Map<TreeId, TreeDef.Entries> keptFor = new HashMap<>();

  KeptIndexes(
      ForestDraft draft, Collection<TreeId> candidates, TreeId oldRows, RowMapping mapping) {
    this.draft = draft;
    this.candidates = candidates;
    this.oldRows = oldRows;
    this.mapping = mapping;
    values = mapping.valuesById();
  }

  /** Returns the tree for something that is derived from the source's rows or from the shadow. */
  TreeId derive(TreeDef.Derived definition) {
    Optional<TreeId> kept =
        definition instanceof TreeDef.Entries wanted
                && !wanted.source().equals(oldRows)
                && mapping.keepsKey()
            ? keep(wanted)
            : Optional.empty();
    return kept.orElseGet(() -> draft.derive(definition));
  }

  private Optional<TreeId> keep(TreeDef.Entries wanted) {
    Optional<TreeId> kept =
        candidates.stream()
            .filter(tree -> keptFor.getOrDefault(tree, wanted).equals(wanted))
            .filter(tree -> hasSameEntries((TreeDef.Entries) draft.definition(tree), wanted))
            .min(ForestDraft.BY_ID);
    kept.ifPresent(tree -> keptFor.put(tree, wanted));
    return kept;
  }

  private boolean hasSameEntries(TreeDef.Entries present, TreeDef.Entries wanted) {
    return present.unique() == wanted.unique()
        && Objects.equals(present.predicate(), overSource(wanted.predicate()))
        && present.parts().size() == wanted.parts().size()
        && IntStream.range(0, wanted.parts().size())
            .allMatch(i -> hasSameBytes(present.parts().get(i), wanted.parts().get(i)));
  }

  /**
   * A column that is widened or narrowed again keeps its bytes in a key, but an expression over it
   * might not.
   */
  private boolean hasSameBytes(Index.Part present, Index.Part wanted) {
    Expr value = Exprs.substitute(wanted.value(), values);
    Optional<ColumnId> column = InPlace.sameBytes(value);
    return present.descending() == wanted.descending()
        && present.nullsFirst() == wanted.nullsFirst()
        && Objects.equals(present.nullsEqual(), wanted.nullsEqual())
        && Objects.equals(present.mostEntryBytes(), wanted.mostEntryBytes())
        && (value.equals(present.value())
            || (column.isPresent() && column.equals(Exprs.storedColumn(present.value()))));
  }

  private @Nullable Expr overSource(@Nullable Expr expr) {
    return expr == null ? null : Exprs.substitute(expr, values);
  }
}
