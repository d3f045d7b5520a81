package io.anabranch.query.place;

import io.anabranch.model.expr.Expr;
import io.anabranch.query.algebra.Node;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.RowSource;
import io.anabranch.query.run.SearchableRelation;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Keeps a subquery for each row from reading a whole catalog each time. */
final class Searches {
  private Searches() {}

  /**
   * Returns a step that gives at least the rows which a filter keeps, if a search can find them.
   */
  static Optional<Step> under(Node.Filter filter, ParameterSlots slots) {
    if (filter.input() instanceof Node.Source source
        && source.rows() instanceof SearchableRelation rows) {
      for (Expr condition : filter.conditions()) {
        if (condition
                instanceof Expr.Compare(var comparison, Expr.Parameter left, Expr.Parameter right)
            && comparison == Expr.Comparison.EQUAL
            && Stream.of(left, right)
                .allMatch(side -> side.type().isInteger() && !slots.isComputed(side))
            && source.columns().contains(left) != source.columns().contains(right)) {
          int column = Math.max(source.columns().indexOf(left), source.columns().indexOf(right));
          var wanted = new Formula(source.columns().contains(left) ? right : left);
          return Optional.of(
              new Step(
                  source.name(),
                  execution ->
                      wanted.evaluate(execution) instanceof Long value
                          ? rows.having(execution, column, value)
                          : RowSource.EMPTY,
                  List.of()));
        }
      }
    }
    return Optional.empty();
  }
}
