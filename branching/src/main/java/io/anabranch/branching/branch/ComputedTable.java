package io.anabranch.branching.branch;

import io.anabranch.branching.placement.Placement;
import io.anabranch.branching.placement.Placer;
import io.anabranch.model.change.Fallibility;
import io.anabranch.model.change.InPlace;
import io.anabranch.model.change.OnRead;
import io.anabranch.model.change.RowMapping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.MaskCalls;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import io.anabranch.store.TreeDef;
import io.anabranch.store.TreeId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A branch's table that stores no rows. They are computed from production's on each read, and its
 * indexes and guards follow production's rows. It shows the rows and misfits that a copy would.
 *
 * <p>No definition names a column of the branch, so branches share whatever they have in common.
 */
final class ComputedTable {
  private final Table source;
  private final TreeId rows;
  private final Table table;
  private final RowMapping mapping;
  private final Map<ColumnId, Expr> values;

  ComputedTable(Table source, TreeId rows, Table table, RowMapping mapping) {
    this.source = source;
    this.rows = rows;
    this.table = table;
    this.mapping = mapping;
    values = mapping.valuesById();
  }

  /** The values' guards come first, so a row that is set aside is listed for that reason. */
  BaseTable place(Placer placer) {
    List<Placement.Guard> guards = new ArrayList<>();
    mapping.values().stream()
        .filter(value -> OnRead.isComputed(value) && !MaskCalls.is(value))
        .forEach(value -> guards.add(placer.evaluates(rows, value)));
    guards.addAll(placer.constraints(source, rows, table, mapping));
    Map<IndexId, TreeId> indexes = new HashMap<>();
    table.indexes().forEach(index -> indexes.put(index.id(), placer.derive(entries(index))));
    return new BaseTable(source, rows, mapping, mapping, new Placement(rows, indexes, guards));
  }

  TreeDef.Entries entries(Index index) {
    TreeDef.Entries all = unfiltered(index);
    List<Expr> converts =
        filters(index).stream().map(this::value).map(Fallibility::evaluates).toList();
    if (converts.isEmpty()) {
      return all;
    }
    Expr fits =
        new Expr.OnError(
            converts.size() == 1 ? converts.getFirst() : new Expr.And(converts), Exprs.FALSE);
    Expr predicate =
        all.predicate() == null
            ? fits
            : new Expr.Case(
                Type.BOOLEAN, List.of(new Expr.When(fits, all.predicate())), Exprs.FALSE);
    return new TreeDef.Entries(rows, null, all.parts(), predicate, index.unique());
  }

  /**
   * Returns the columns whose failure keeps a row out of an index. Such a row is set aside, so it
   * must not make another a duplicate, or be a misfit that each read of the index has to pass. Any
   * other entry of it is harmless, and lets the table share production's index.
   */
  List<ColumnId> filters(Index index) {
    if (index.unique() && !isEnforced(index)) {
      return values.keySet().stream().filter(this::canFail).toList();
    }
    Set<ColumnId> computed =
        Stream.concat(
                index.parts().stream()
                    .map(Index.Part::value)
                    .filter(part -> InPlace.sameBytes(Exprs.substitute(part, values)).isEmpty()),
                Stream.ofNullable(index.predicate()))
            .flatMap(expr -> Exprs.columns(expr).stream())
            .collect(Collectors.toSet());
    return values.keySet().stream().filter(computed::contains).filter(this::canFail).toList();
  }

  Expr value(ColumnId column) {
    return Objects.requireNonNull(values.get(column));
  }

  boolean canFail(ColumnId column) {
    return Fallibility.canFail(value(column));
  }

  private boolean isEnforced(Index index) {
    return source.indexes().stream()
        .map(own -> Placer.entries(rows, own, UnaryOperator.identity()))
        .anyMatch(unfiltered(index)::equals);
  }

  /** A column that is widened or narrowed keeps its bytes in a key. */
  private TreeDef.Entries unfiltered(Index index) {
    TreeDef.Entries entries = Placer.entries(rows, index, expr -> Exprs.substitute(expr, values));
    List<Index.Part> parts =
        entries.parts().stream()
            .map(part ->
                part.map(value ->
                    InPlace.sameBytes(value)
                        .<Expr>map(column -> source.column(column).reference())
                        .orElse(value)))
            .toList();
    return new TreeDef.Entries(rows, null, parts, entries.predicate(), index.unique());
  }
}
