package io.anabranch.branching.branch;

import io.anabranch.base.SqlState;
import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.PackedRules;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.Placer;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Layout;
import io.anabranch.model.schema.Table;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Carries a table that stores no rows across a swap in production, and builds nothing. At the swap
 * the branch shows the same rows over production's new table as over its old one. So each tree that
 * it now wants has the entries of the one that did that job before, which only gets the new
 * definition. A guard without such a predecessor watches what could not happen until now, and so
 * starts empty.
 */
final class TreeHeirs {
  private final ChangeContext context;
  private final Table table;
  private final BaseTable present;
  private final BaseTable wanted;
  private final ComputedTable before;
  private final ComputedTable after;
  private final Set<ColumnId> lost;
  private final Map<TreeId, TreeDef> redefined = new TreeMap<>(ForestDraft.BY_ID);
  private final Set<TreeId> empty = new HashSet<>();

  /**
   * Takes two tables that show the same rows at the swap.
   *
   * @param lost production's old columns for which that does not hold
   */
  TreeHeirs(
      ChangeContext context, Table table, BaseTable present, BaseTable wanted, Set<ColumnId> lost) {
    this.context = context;
    this.table = table;
    this.present = present;
    this.wanted = wanted;
    this.lost = lost;
    before = computed(present);
    after = computed(wanted);
  }

  private ComputedTable computed(BaseTable base) {
    RowMapping onRead = Objects.requireNonNullElse(base.projection(), base.mapping());
    return new ComputedTable(base.source(), base.sourceRows(), table, onRead);
  }

  /** Returns nothing, and changes nothing, if some tree would have to be built. */
  Optional<BaseTable> carry() {
    if (present.storesRows() || wanted.storesRows() || hasUnknownGuard()) {
      return Optional.empty();
    }
    Map<IndexId, TreeId> indexes = new HashMap<>();
    for (Index index : table.indexes()) {
      TreeId tree = index(index);
      if (tree != null) {
        indexes.put(index.id(), tree);
      } else if (present.hasIndex(index.id()) || hasMisfitsToGuard(index)) {
        return Optional.empty();
      }
    }
    List<Placement.Guard> guards = new ArrayList<>();
    for (Placement.Guard guard : wanted.placement().guards()) {
      TreeId tree = context.complete().contains(guard.tree()) ? guard.tree() : guard(guard);
      if (tree == null) {
        return Optional.empty();
      }
      guards.add(new Placement.Guard(tree, guard.state(), guard.reason()));
    }
    redefined.forEach(context.draft()::define);
    context.claims().take(redefined.keySet());
    empty.forEach(context.batch()::vouchEmpty);
    context.complete().addAll(empty);
    var placement = new Placement(wanted.sourceRows(), indexes, guards);
    return Optional.of(
        indexes.size() < table.indexes().size()
            ? wanted.interim(wanted.projection(), placement)
            : new BaseTable(
                wanted.source(),
                wanted.sourceRows(),
                wanted.mapping(),
                wanted.projection(),
                placement));
  }

  /** Earlier releases also guard checks against overflow, and those misfits would be forgotten. */
  private boolean hasUnknownGuard() {
    Set<TreeDef> ofValues = new HashSet<>();
    for (Layout.Field field : table.layout().fields()) {
      ofValues.add(Placer.evaluation(present.sourceRows(), before.value(field.id())));
    }
    return present.placement().guards().stream()
        .anyMatch(guard ->
            guard.state() == SqlState.DATA_EXCEPTION && !ofValues.contains(stored(guard.tree())));
  }

  private boolean hasMisfitsToGuard(Index index) {
    return !new Placer(context.draft()::derive)
        .indexFailures(wanted.sourceRows(), index, TablePlanner.overSource(wanted.mapping()))
        .isEmpty();
  }

  private @Nullable TreeId index(Index index) {
    TreeId tree = wanted.placement().index(index.id());
    if (context.complete().contains(tree)) {
      return tree;
    }
    if (!present.hasIndex(index.id())) {
      return null;
    }
    TreeId old = present.placement().index(index.id());
    return leavesOutSameRows(index, old) ? inherit(old, tree) : null;
  }

  /** Rows that are set aside already must be in both indexes, or in neither. */
  private boolean leavesOutSameRows(Index index, TreeId old) {
    List<ColumnId> filters = after.filters(index);
    if (!Fallibility.canFail(present.mapping())) {
      return filters.stream().noneMatch(column -> readsLost(before.value(column)));
    }
    return before.entries(index).equals(stored(old))
        && filters.stream().noneMatch(column -> readsLost(before.value(column)))
        && filters.stream().filter(before::canFail).toList().equals(before.filters(index));
  }

  private @Nullable TreeId guard(Placement.Guard guard) {
    if (guard.state() == SqlState.DATA_EXCEPTION) {
      return ofValue(guard.tree());
    }
    for (Placement.Guard old : present.placement().guards()) {
      if (old.state() == guard.state() && old.reason().equals(guard.reason())) {
        return inherit(old.tree(), guard.tree());
      }
    }
    // Production has enforced the constraint until now.
    return present.mapping().values().stream().anyMatch(this::readsLost)
        ? null
        : vouch(guard.tree());
  }

  private @Nullable TreeId ofValue(TreeId tree) {
    TreeDef definition = context.draft().definition(tree);
    ColumnId column =
        table.layout().fields().stream()
            .map(Layout.Field::id)
            .filter(
                id -> Placer.evaluation(wanted.sourceRows(), after.value(id)).equals(definition))
            .findFirst()
            .orElseThrow();
    Expr value = before.value(column);
    if (!before.canFail(column)) {
      return after.canFail(column) && readsLost(value) ? null : vouch(tree);
    }
    TreeDef rule = Placer.evaluation(present.sourceRows(), value);
    return present.placement().guards().stream()
        .map(Placement.Guard::tree)
        .filter(old -> rule.equals(stored(old)))
        .findFirst()
        .map(old -> inherit(old, tree))
        .orElse(null);
  }

  private TreeId vouch(TreeId tree) {
    empty.add(tree);
    return tree;
  }

  /** Returns the old tree, if it can be given the definition of the new one. */
  private @Nullable TreeId inherit(TreeId old, TreeId tree) {
    TreeDef definition = context.draft().definition(tree);
    boolean serves =
        stored(old) instanceof TreeDef.Derived derived
            && derived.source().equals(present.sourceRows())
            && derived.expressions().stream().noneMatch(this::readsLost)
            && context.claims().isFree(old)
            && definition.equals(redefined.getOrDefault(old, definition));
    if (!serves) {
      return null;
    }
    redefined.put(old, definition);
    return old;
  }

  private boolean readsLost(Expr overOldRows) {
    return !Collections.disjoint(Exprs.columns(overOldRows), lost);
  }

  private @Nullable TreeDef stored(TreeId tree) {
    TreeDef definition = context.store().forest().trees().get(tree);
    return definition == null ? null : PackedRules.unpack(definition);
  }
}
