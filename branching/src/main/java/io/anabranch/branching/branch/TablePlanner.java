package io.anabranch.branching.branch;

import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.Placer;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.InPlace;
import io.anabranch.model.change.OnRead;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the trees of a branch's table: those that it has once it is built, and those that can
 * answer for it in the interim.
 *
 * @param complete the trees that every replica has
 * @param known the trees among which it looks for an equal copy
 * @param keepsRows whether a table whose change is {@link InPlace} reads its source's rows
 */
record TablePlanner(
    Placer placer, Set<TreeId> complete, Map<TreeId, TreeDef> known, boolean keepsRows) {
  /** A table as the branch has it before an edit. */
  record Present(Table table, BaseTable base) {}

  BaseTable built(
      SwitchPlan.Anchor anchor, Table source, TreeId sourceRows, Table table, RowMapping mapping) {
    if (anchor.needsCopy(mapping)) {
      return copied(anchor, source, sourceRows, table, mapping);
    }
    // A row that does not pass a narrowing must be left out of the indexes, and so needs a copy.
    InPlace same =
        keepsRows && !mapping.isIdentity()
            ? InPlace.of(new TableChange.Altered(source, table, mapping)).orElse(null)
            : null;
    if (same != null && same.narrowings().isEmpty()) {
      return new BaseTable(
          source, sourceRows, mapping, same.rows(), placer.projected(same, sourceRows));
    }
    if (!mapping.isIdentity() && Placer.isProjection(mapping)) {
      return new BaseTable(
          source,
          sourceRows,
          mapping,
          mapping,
          placer.projected(source, sourceRows, table, mapping));
    }
    return anchor.computesOnRead() && !mapping.isIdentity() && OnRead.suits(mapping)
        ? new ComputedTable(source, sourceRows, table, mapping).place(placer)
        : copied(anchor, source, sourceRows, table, mapping);
  }

  private BaseTable copied(
      SwitchPlan.Anchor anchor, Table source, TreeId sourceRows, Table table, RowMapping mapping) {
    EqualCopies.Copy equal =
        anchor.computesOnRead() && !mapping.isIdentity()
            ? EqualCopies.find(known, sourceRows, mapping).orElse(null)
            : null;
    if (equal == null) {
      return new BaseTable(
          source, sourceRows, mapping, null, placer.stored(source, sourceRows, table, mapping));
    }
    return new BaseTable(
        source,
        sourceRows,
        mapping,
        equal.renaming().isIdentity() ? null : equal.renaming(),
        placer.renamed(source, table, mapping, equal.rows(), equal.renaming()));
  }

  /** Returns what an interim table will be. */
  BaseTable built(SwitchPlan.Anchor anchor, Table table, BaseTable interim) {
    return built(anchor, interim.source(), interim.sourceRows(), table, interim.mapping());
  }

  /**
   * Returns an interim table that shows the same rows and misfits as a built one, and needs at most
   * a scan. There is none where a new key or a new unique index needs a sort.
   */
  Optional<BaseTable> interim(Table table, BaseTable built, @Nullable Present present) {
    Placement placement = built.placement();
    if (complete.contains(placement.rows())) {
      return complete.containsAll(placement.indexes().values())
              && placement.guards().stream().noneMatch(this::isUntried)
          ? Optional.empty()
          : withoutNewIndexes(table, built);
    }
    return built.keepsKey() ? translatedOnRead(table, built, present) : Optional.empty();
  }

  private boolean isUntried(Placement.Guard guard) {
    return guard.isTrial() && !complete.contains(guard.tree());
  }

  private Optional<BaseTable> withoutNewIndexes(Table table, BaseTable built) {
    Placement placement = built.placement();
    UnaryOperator<Expr> overRows =
        built.projection() == null
            ? UnaryOperator.identity()
            : overSource(built.storesRows() ? built.projection() : built.mapping());
    Map<IndexId, TreeId> indexes = new HashMap<>();
    List<Placement.Guard> guards = new ArrayList<>(placement.guards());
    guards.removeIf(this::isUntried);
    for (Index index : table.indexes()) {
      TreeId tree = placement.index(index.id());
      if (complete.contains(tree)) {
        indexes.put(index.id(), tree);
      } else if (index.unique()) {
        return Optional.empty();
      } else {
        guards.addAll(placer.indexFailures(placement.rows(), index, overRows));
      }
    }
    return Optional.of(
        built.interim(built.projection(), new Placement(placement.rows(), indexes, guards)));
  }

  private Optional<BaseTable> translatedOnRead(
      Table table, BaseTable built, @Nullable Present present) {
    TreeId rows = built.sourceRows();
    RowMapping mapping = built.mapping();
    Map<IndexId, TreeId> indexes = new HashMap<>();
    List<Placement.Guard> guards = new ArrayList<>();
    mapping.values().forEach(value -> placer.failures(rows, value).ifPresent(guards::add));
    guards.addAll(placer.projected(built.source(), rows, table, mapping).guards());

    for (Index index : table.indexes()) {
      TreeDef.Entries entries = entriesOverSource(built, index);
      Optional<TreeId> tree =
          Optional.of(placer.derive(entries))
              .filter(complete::contains)
              .or(() -> Optional.ofNullable(present).flatMap(old -> equalIndex(old, entries)))
              .filter(_ -> listsSameMisfits(built, entries));
      if (tree.isPresent()) {
        indexes.put(index.id(), tree.get());
      } else if (index.unique()) {
        return Optional.empty();
      } else {
        guards.addAll(placer.indexFailures(rows, index, overSource(mapping)));
      }
    }
    return Optional.of(built.interim(mapping, new Placement(rows, indexes, guards)));
  }

  /** Finds an index of the present table, on whichever rows, that has just these entries. */
  private Optional<TreeId> equalIndex(Present present, TreeDef.Entries entries) {
    BaseTable base = present.base();
    if (!base.keepsKey() || Fallibility.canFail(base.mapping())) {
      return Optional.empty();
    }
    return present.table().indexes().stream()
        .filter(
            index -> base.hasIndex(index.id()) && entriesOverSource(base, index).equals(entries))
        .map(index -> base.placement().index(index.id()))
        .filter(complete::contains)
        .findFirst();
  }

  /**
   * A row that is set aside still holds its value in an index of the source, so it could make
   * another row a duplicate, unless production allows none.
   */
  private static boolean listsSameMisfits(BaseTable built, TreeDef.Entries entries) {
    return !entries.unique()
        || !Fallibility.canFail(built.mapping())
        || built.source().indexes().stream()
            .map(index -> Placer.entries(built.sourceRows(), index, UnaryOperator.identity()))
            .anyMatch(entries::equals);
  }

  /** A widened column keeps its bytes in a key, so production's index on it serves as it is. */
  private static TreeDef.Entries entriesOverSource(BaseTable base, Index index) {
    UnaryOperator<Expr> overSource = overSource(base.mapping());
    return Placer.entries(
        base.sourceRows(),
        index,
        expr -> {
          Expr value = overSource.apply(expr);
          return Exprs.storedColumn(value)
              .<Expr>map(column -> base.source().column(column).reference())
              .orElse(value);
        });
  }

  static UnaryOperator<Expr> overSource(RowMapping mapping) {
    Map<ColumnId, Expr> values = mapping.valuesById();
    return expr -> Exprs.substitute(expr, values);
  }
}
