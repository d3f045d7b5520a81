package io.anabranch.sql.edit;

import com.google.common.collect.Streams;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Table;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Recognizes a condition that names its rows one by one. A program found those rows and their
 * values on the branch, and both would be stale by the merge.
 */
final class ListedKeys {
  private ListedKeys() {}

  static boolean areIn(Expr condition, Table table) {
    return keys(condition, table)
        .anyMatch(key -> key.stream().allMatch(part -> fixes(condition, part)));
  }

  private static Stream<List<Expr>> keys(Expr condition, Table table) {
    Set<ColumnId> read = Exprs.columns(condition);
    return Streams.<List<Expr>>concat(
            Stream.of(table.keyColumns().stream().<Expr>map(Column::reference).toList()),
            table.columns().stream()
                .filter(column -> isId(column, table))
                .map(column -> List.of(column.reference())),
            table.indexes().stream()
                .filter(Index::unique)
                .filter(index ->
                    index.predicate() == null || read.containsAll(Exprs.columns(index.predicate())))
                .map(index -> index.parts().stream().map(Index.Part::value).toList()))
        .filter(key -> !key.isEmpty());
  }

  /** An ORM knows a row by its id alone, also where the primary key has the shard key before it. */
  private static boolean isId(Column column, Table table) {
    return column.identity() != null
        || (column.name().equals("id") && table.primaryKey().columns().contains(column.id()));
  }

  /** Returns whether the condition, or one of its alternatives, lists values for the part. */
  private static boolean fixes(Expr condition, Expr part) {
    return switch (condition) {
      case Expr.And _, Expr.Or _ ->
          Exprs.children(condition).stream().anyMatch(each -> fixes(each, part));
      case Expr.In in -> lists(in.operand(), in.candidates(), part);
      case Expr.Compare(Expr.Comparison comparison, Expr left, Expr right) ->
          comparison == Expr.Comparison.EQUAL && equates(left, right, part);
      case Expr.Not(Expr.Compare(Expr.Comparison comparison, Expr left, Expr right)) ->
          comparison == Expr.Comparison.DISTINCT && equates(left, right, part);
      default -> false;
    };
  }

  private static boolean equates(Expr left, Expr right, Expr part) {
    return lists(left, List.of(right), part) || lists(right, List.of(left), part);
  }

  private static boolean lists(Expr tested, List<Expr> values, Expr part) {
    return uncast(tested).equals(uncast(part))
        && values.stream().allMatch(value -> Exprs.columns(value).isEmpty());
  }

  private static Expr uncast(Expr expr) {
    return expr instanceof Expr.Cast cast ? uncast(cast.operand()) : expr;
  }
}
