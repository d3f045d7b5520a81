package io.anabranch.gateway.plan;

import io.anabranch.base.SqlException;
import io.anabranch.model.expr.Expr;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Term;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The WHERE around a subquery in FROM. If that has FOR UPDATE, the shards test it too, as far as
 * they can, so that the rows which it drops are not locked.
 */
record OuterCondition(Query.FromQuery source, Term where) {
  /** Returns the subquery's own filter, with those parts added that can be tested twice. */
  @Nullable Expr narrow(@Nullable Expr filter, Outputs outputs, Planning planning) {
    List<Names.Attribute> attributes =
        IntStream.range(0, outputs.columns.size())
            .mapToObj(i ->
                new Names.Attribute(
                    i < source.columnAliases().size()
                        ? outputs.columns.get(i).withName(source.columnAliases().get(i))
                        : outputs.columns.get(i),
                    outputs.values.get(i)))
            .toList();
    var names = new Names(planning);
    names.addOnShards(new Names.Range(source.alias(), attributes, Set.of()));
    var all = new ArrayList<Expr>(filter == null ? List.of() : List.of(filter));
    for (Term part : Joins.conjuncts(where)) {
      if (!part.contains(Term.Subquery.class::isInstance)) {
        bind(part, names)
            .filter(bound -> !planning.slots.isVolatile(bound) && !planning.slots.hasEffect(bound))
            .ifPresent(all::add);
      }
    }
    return all.isEmpty() ? null : all.size() == 1 ? all.getFirst() : new Expr.And(all);
  }

  private static Optional<Expr> bind(Term part, Names names) {
    try {
      return Optional.of(names.binder().condition(part, "WHERE"));
    } catch (SqlException e) {
      // Only the gateway can test it, or it is wrong, which the query that has it will report.
      return Optional.empty();
    }
  }
}
