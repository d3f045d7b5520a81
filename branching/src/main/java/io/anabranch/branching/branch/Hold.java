package io.anabranch.branching.branch;

import io.anabranch.base.Shared;
import io.anabranch.branching.legacy.OldRules;
import io.anabranch.branching.legacy.Rekeying;
import io.anabranch.branching.legacy.Swap;
import io.anabranch.branching.log.LogTail;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.PackedRules;
import io.anabranch.branching.placement.Placer;
import io.anabranch.branching.placement.Tables;
import io.anabranch.branching.read.Trees;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.store.Batch;
import io.anabranch.store.FreezeId;
import io.anabranch.store.RootWriter;
import io.anabranch.store.StoreReader;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A branch that stands still while the mirror moves on.
 *
 * @param at the branch's P
 * @param mirror the mirror's tables at P
 * @param frozen the trees that the freeze holds, as they were defined at P
 * @param base what the branch reads: frozen trees, and any that were built from them since
 * @param moves only for the {@link OldRules}
 * @param swap only for the {@link OldRules}
 * @param past set if the frozen rows are those of an earlier moment. The mirror's tables are then
 *     of a later position than P.
 */
public record Hold(
    FreezeId freeze,
    LogTail at,
    @Shared Tables mirror,
    @Shared Map<TreeId, TreeDef> frozen,
    Base base,
    @Nullable Map<TableId, Rekeying> moves,
    @Nullable Swap swap,
    @Nullable Past past) {
  /**
   * A moment to which the frozen rows are taken back. It also holds the commits after P that have
   * at most its stamp.
   *
   * @param missing from version 7: the tables whose frozen rows are not the moment's, each with the
   *     reason
   */
  public record Past(long stamp, boolean reached, @Nullable Map<TableId, String> missing) {}

  /** Returns the tables that nothing may read from this hold, each with the reason. */
  Map<TableId, String> missing() {
    return past == null || past.missing() == null ? Map.of() : past.missing();
  }

  Hold with(LogTail position, Past next) {
    return new Hold(freeze, position, mirror, frozen, base, moves, swap, next);
  }

  public Trees trees(StoreReader store) {
    return Trees.of(store, tree -> frozen.containsKey(tree) ? freeze : null);
  }

  /** Changes frozen rows, which are given as the mirror stored them. */
  public void amend(Batch batch, List<RowChange> changes) {
    RootWriter writer = batch.amend(freeze, frozen);
    for (RowChange change : changes) {
      writer.write(
          mirror.placement(change.table()).rows(), change.key(), change.before(), change.after());
    }
  }

  /** Returns the trees of a base that the freeze does not keep by itself. */
  Set<TreeId> unfrozen(Base held) {
    Set<TreeId> trees = held.trees();
    trees.removeAll(frozen.keySet());
    return trees;
  }

  Set<TreeId> unfrozen(BaseTable table) {
    Set<TreeId> trees = table.placement().trees();
    trees.removeAll(frozen.keySet());
    return trees;
  }

  Hold withBase(Base next) {
    return new Hold(freeze, at, mirror, frozen, next, moves, swap, past);
  }

  /** Returns a planner that uses frozen trees where they serve, and otherwise builds from them. */
  TablePlanner planner(ForestDraft draft, boolean keepsRows) {
    Set<TreeId> complete = base.trees();
    complete.addAll(frozen.keySet());
    return new TablePlanner(placer(draft), complete, frozen, keepsRows);
  }

  private Placer placer(ForestDraft draft) {
    return new Placer(wanted -> {
      if (!frozen.containsKey(wanted.source())) {
        return draft.derive(wanted);
      }
      return frozen.entrySet().stream()
          .filter(tree -> PackedRules.unpack(tree.getValue()).equals(wanted))
          .map(Map.Entry::getKey)
          .min(Comparator.comparingLong(TreeId::value))
          .orElseGet(() -> draft.derive(fromFreeze(wanted)));
    });
  }

  private TreeDef.Derived fromFreeze(TreeDef.Derived live) {
    return switch (live) {
      case TreeDef.Rows rows -> new TreeDef.Rows(rows.source(), freeze, rows.mapping());
      case TreeDef.Entries entries ->
          new TreeDef.Entries(
              entries.source(), freeze, entries.parts(), entries.predicate(), entries.unique());
      case TreeDef.Rule rule -> new TreeDef.Rule(rule.source(), freeze, rule.condition());
    };
  }
}
