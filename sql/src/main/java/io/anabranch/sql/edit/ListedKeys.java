package io.anabranch.sql.edit;

import io.anabranch.model.expr.ArrayTyping;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Type;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Recognizes a condition that names its rows one by one, or in batches. A program found those rows
 * and their values on the branch, and both would be stale by the merge.
 */
final class ListedKeys {
  private ListedKeys() {}

  /** Looks at an update's WHERE, and at that together with each CASE in its values. */
  static boolean areIn(Expr where, Collection<Expr> values, Table table) {
    Stream<Expr> cases =
        values.stream()
            .flatMap(Exprs::walk)
            .flatMap(node ->
                node instanceof Expr.Case choice ? choice.branches().stream() : Stream.empty())
            .map(Expr.When::condition);
    Expr condition = new Expr.And(Stream.concat(Stream.of(where), cases).toList());
    return keys(condition, table)
        .anyMatch(key -> key.stream().allMatch(part -> fixes(condition, part)));
  }

  private static Stream<List<Expr>> keys(Expr condition, Table table) {
    Set<ColumnId> read = Exprs.columns(condition);
    return Stream.concat(
        table.columns().stream()
            .filter(column -> isId(column, table))
            .map(column -> List.<Expr>of(column.reference())),
        TableRules.keys(table)
            .filter(
                key -> key.predicate() == null || read.containsAll(Exprs.columns(key.predicate())))
            .flatMap(key -> Stream.of(key.parts(), inputsOf(key.parts()))));
  }

  private static List<Expr> inputsOf(List<Expr> parts) {
    return parts.stream()
        .flatMap(part ->
            Exprs.columns(part).isEmpty()
                ? Stream.of(part)
                : Exprs.walk(part).filter(Expr.ColumnRef.class::isInstance))
        .toList();
  }

  /** An ORM knows a row by its id alone, also where the primary key has the shard key before it. */
  private static boolean isId(Column column, Table table) {
    return column.isCounted()
        || (column.name().equals("id") && table.primaryKey().columns().contains(column.id()));
  }

  /** Returns whether the condition, or one of its alternatives, lists values for the part. */
  private static boolean fixes(Expr condition, Expr part) {
    return switch (condition) {
      case Expr.And _, Expr.Or _ ->
          Exprs.children(condition).stream().anyMatch(each -> fixes(each, part));
      case Expr.Call call when call.function().equals(ArrayTyping.ANY) ->
          lists(call.arguments().getFirst(), List.of(call.arguments().get(1)), part);
      case Expr.In in -> lists(in.operand(), in.candidates(), part);
      case Expr.Compare(Expr.Comparison comparison, Expr left, Expr right) ->
          switch (comparison) {
            case EQUAL -> equates(left, right, part);
            case LESS, LESS_OR_EQUAL -> endsAt(left, right, part);
            case GREATER, GREATER_OR_EQUAL -> endsAt(right, left, part);
            default -> false;
          };
      case Expr.Not(Expr.Compare(Expr.Comparison comparison, Expr left, Expr right)) ->
          comparison == Expr.Comparison.DISTINCT && equates(left, right, part);
      default -> false;
    };
  }

  /** A loop over ranges ends at the highest key of its moment. A time describes rows, though. */
  private static boolean endsAt(Expr tested, Expr bound, Expr part) {
    return !part.type().isTimestamp()
        && !part.type().equals(Type.DATE)
        && lists(tested, List.of(bound), part);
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
