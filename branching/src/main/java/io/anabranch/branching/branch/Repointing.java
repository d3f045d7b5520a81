package io.anabranch.branching.branch;

import io.anabranch.branching.placement.Placement;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.Narrowings;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.StoredChanges;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Carries a branch's table across a swap in production without building anything. Where the change
 * can be undone exactly, the trees that the branch has are still right, so they are only told to
 * follow the new rows: production's old table becomes one derived table that such branches share.
 */
final class Repointing {
  private Repointing() {}

  /**
   * Returns the table as it follows production's new rows, unless its trees would then be wrong.
   */
  static Optional<BaseTable> across(
      ChangeContext context,
      BaseTable table,
      SchemaChange swap,
      TableChange.Altered change,
      TreeId newRoot,
      SwitchPlan.Anchor anchor) {
    Placement placement = table.placement();
    if (relaxesConstraints(change) || (setsRowsAside(table) && dropsUniqueness(change))) {
      return Optional.empty();
    }
    if (newRoot.equals(table.sourceRows()) && change.rows().isIdentity()) {
      return Optional.of(
          new BaseTable(change.after(), newRoot, table.mapping(), table.projection(), placement));
    }
    if (newRoot.equals(placement.rows())) {
      if (newRoot.equals(table.sourceRows())) {
        // The rows stayed in place, so no tree has them in the old layout.
        return Optional.empty();
      }
      RowMapping mapping =
          Objects.requireNonNullElse(
              table.projection(), RowMapping.identity(change.after().layout()));
      return Optional.of(
          new BaseTable(change.after(), newRoot, mapping, table.projection(), placement));
    }
    RowMapping stored =
        context.store().forest().trees().get(placement.rows()) instanceof TreeDef.Rows rows
            ? rows.mapping()
            : RowMapping.identity(change.before().layout());
    // A copy in the branch's own layout can take any mapping that gives its present rows.
    boolean ownCopy =
        anchor.computesOnRead()
            && table.storesRows()
            && (table.projection() == null || EqualCopies.isRenaming(table.projection()))
            && context.claims().isFree(placement.rows());
    Optional<RowMapping.Inverse> inverse =
        context
            .rules()
            .inverse(swap, change)
            .filter(back ->
                change.rows().keepsKey() && Collections.disjoint(back.lost(), stored.columnsRead()))
            .filter(back ->
                table.projection() == null
                    || ownCopy
                    || table.mapping().columnsRead().containsAll(fallible(back.rows())));
    Optional<WayBack> way = inverse.map(back -> new WayBack(back.rows(), anchor));
    BiFunction<WayBack, RowMapping, Optional<RowMapping>> then =
        ownCopy ? WayBack::then : WayBack::thenUnchanged;
    Optional<RowMapping> rows = way.flatMap(back -> then.apply(back, stored));
    Optional<RowMapping> mapping = way.flatMap(back -> then.apply(back, table.mapping()));
    if (rows.isEmpty() || mapping.isEmpty()) {
      return Optional.empty();
    }
    context.draft().define(placement.rows(), new TreeDef.Rows(newRoot, null, rows.get()));
    if (swap.isUndoneByGuessing(change)) {
      context.batch().doubt(placement.rows());
    }
    return Optional.of(
        new BaseTable(change.after(), newRoot, mapping.get(), table.projection(), placement));
  }

  /**
   * Does the same for a table that reads production's own rows, across a swap that left them in
   * place. The table need not be built.
   *
   * @param production production's trees after the swap
   */
  static Optional<BaseTable> inPlace(
      ChangeContext context,
      Table table,
      BaseTable base,
      SchemaChange swap,
      TableChange.Altered change,
      Placement production,
      SwitchPlan.Anchor anchor) {
    if (table.equals(change.after()) && base.mapping().equals(Narrowings.plain(change).rows())) {
      RowMapping same = RowMapping.identity(table.layout());
      return Optional.of(new BaseTable(table, production.rows(), same, null, production));
    }
    if (relaxesConstraints(change)
        || !change.rows().keepsKey()
        || !base.placement().rows().equals(production.rows())) {
      return Optional.empty();
    }
    return context
        .rules()
        .inverse(swap, change)
        .flatMap(back ->
            new InPlaceRepointing(context, change, production, back, anchor).carry(table, base));
  }

  /** A constraint that production stops enforcing needs a guard that the branch does not have. */
  private static boolean relaxesConstraints(TableChange.Altered stored) {
    TableChange.Altered change = StoredChanges.visibleColumns(stored);
    Set<Long> checks =
        change.after().validChecks().stream().map(Check::id).collect(Collectors.toSet());
    return change.before().validChecks().stream().anyMatch(check -> !checks.contains(check.id()))
        || change.after().columns().stream()
            .anyMatch(column ->
                !column.notNull()
                    && change.before().findColumn(column.id()).filter(Column::notNull).isPresent());
  }

  /** Such a row is still in the table's indexes, where it must not make another a duplicate. */
  private static boolean setsRowsAside(BaseTable table) {
    return table.projection() != null && Fallibility.canFail(table.projection());
  }

  private static boolean dropsUniqueness(TableChange.Altered change) {
    return change.before().indexes().stream()
        .anyMatch(index -> index.unique() && change.after().findIndex(index.id()).isEmpty());
  }

  /**
   * Returns the columns for which a row may be set aside. A branch without them must not lose it.
   */
  private static List<ColumnId> fallible(RowMapping mapping) {
    return IntStream.range(0, mapping.values().size())
        .filter(i -> !(mapping.values().get(i) instanceof Expr.ColumnRef))
        .mapToObj(i -> mapping.to().fields().get(i).id())
        .toList();
  }
}
