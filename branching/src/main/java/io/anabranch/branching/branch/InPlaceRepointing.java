package io.anabranch.branching.branch;

import io.anabranch.branching.placement.ForestDraft;
import io.anabranch.branching.placement.PackedRules;
import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.Placer;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Carries a branch's table that reads production's own rows across a swap that left those rows in
 * place. The table undoes the change on each read from then on. Its indexes and rules keep their
 * entries, and are only written over the new columns.
 *
 * <p>A later row may have a value that the old type cannot hold. Such a row is set aside, although
 * an index that is shared with production still has its entry.
 */
final class InPlaceRepointing {
  private final ChangeContext context;
  private final TableChange.Altered change;
  private final Placement production;
  private final RowMapping.Inverse back;
  private final WayBack way;

  /** Takes production's trees as they are after the swap. */
  InPlaceRepointing(
      ChangeContext context,
      TableChange.Altered change,
      Placement production,
      RowMapping.Inverse back,
      SwitchPlan.Anchor anchor) {
    this.context = context;
    this.change = change;
    this.production = production;
    this.back = back;
    way = new WayBack(back.rows(), anchor);
  }

  /** Returns nothing, and changes nothing, if some tree would be wrong. */
  Optional<BaseTable> carry(Table table, BaseTable base) {
    Set<ColumnId> read = base.mapping().columnsRead();
    RowMapping mapping = way.thenUnchanged(base.mapping()).orElse(null);
    if (mapping == null || !Collections.disjoint(back.lost(), read)) {
      return Optional.empty();
    }
    Placement placement = base.placement();
    Map<TreeId, TreeDef> redefined = new TreeMap<>(ForestDraft.BY_ID);
    for (TreeId tree : placement.trees()) {
      if (production.trees().contains(tree)) {
        if (readsNewColumn(tree)) {
          return Optional.empty();
        }
      } else {
        Optional<TreeDef> definition = overNewRows(tree, Fallibility.canFail(mapping));
        if (definition.isEmpty()) {
          return Optional.empty();
        }
        redefined.put(tree, definition.get());
      }
    }
    redefined.forEach(context.draft()::define);
    List<Placement.Guard> guards = new ArrayList<>(placement.guards());
    guards.addAll(newGuards(table, read, mapping));
    return Optional.of(
        new BaseTable(
            change.after(),
            production.rows(),
            mapping,
            mapping,
            new Placement(production.rows(), placement.indexes(), guards),
            base.interim() == null ? null : new BaseTable.Interim(null)));
  }

  /** Production adopts a branch's index on a new column, whose values it then writes. */
  private boolean readsNewColumn(TreeId tree) {
    return context.draft().definition(tree) instanceof TreeDef.Entries index
        && Stream.concat(
                index.parts().stream().map(Index.Part::value), Stream.ofNullable(index.predicate()))
            .flatMap(expr -> Exprs.columns(expr).stream())
            .anyMatch(column -> change.before().findColumn(column).isEmpty());
  }

  /** In a unique index, a row that is set aside could make another one a duplicate. */
  private Optional<TreeDef> overNewRows(TreeId tree, boolean setsRowsAside) {
    TreeId rows = production.rows();
    TreeDef stored = context.store().forest().trees().get(tree);
    return switch (stored == null ? null : PackedRules.unpack(stored)) {
      case TreeDef.Rule rule when rule.source().equals(rows) ->
          Optional.of(new TreeDef.Rule(rows, null, undone(rule.condition())));
      case TreeDef.Entries index
          when index.source().equals(rows) && !(index.unique() && setsRowsAside) ->
          Optional.of(
              new TreeDef.Entries(
                  rows,
                  null,
                  index.parts().stream().map(part -> part.map(this::undone)).toList(),
                  index.predicate() == null ? null : undone(index.predicate()),
                  index.unique()));
      case null, default -> Optional.empty();
    };
  }

  /**
   * Returns guards for the rows that the old types cannot hold, or that overflow them in a check
   * which production enforces. Every row had those types until now, so none needs a scan.
   */
  private List<Placement.Guard> newGuards(Table table, Set<ColumnId> read, RowMapping mapping) {
    Placer placer =
        new Placer(rule -> {
          TreeId tree = context.draft().derive(rule);
          context.batch().vouchEmpty(tree);
          return tree;
        });
    Stream<Expr> values =
        change.before().columns().stream()
            .filter(column -> read.contains(column.id()))
            .map(column -> undone(column.reference()))
            // A step that was joined with an earlier one is watched by that one's guard.
            .filter(step ->
                !step.type().scalar().isEnum()
                    || !way.anchor().takesShortcuts()
                    || mapping.values().stream().flatMap(Exprs::walk).anyMatch(step::equals));
    Stream<Expr> checks =
        change.before().validChecks().stream()
            .filter(check -> table.validChecks().stream().anyMatch(own -> own.id() == check.id()))
            .map(Check::condition)
            .filter(check -> Fallibility.canFail(check) && !undone(check).equals(check))
            .map(this::undone);
    return Stream.concat(values, checks)
        .flatMap(value -> placer.failures(production.rows(), value).stream())
        .toList();
  }

  private Expr undone(Expr overOldRows) {
    return way.restate(overOldRows);
  }
}
