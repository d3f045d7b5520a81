package io.anabranch.query.bind;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Slots;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.TypeName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans {@code value op ANY ($1)} and {@code ALL}. Shards know no arrays, so a plan has a slot for
 * each element, and finds its shards and keys as it would for a list.
 */
final class ArrayParameters {
  private static final long MOST_TERMS = 1_000_000;

  private final Slots slots;
  private final Map<Integer, Integer> capacities;
  private final Set<Integer> used = new TreeSet<>();

  /** Takes the number of elements to plan for, by parameter. It is 1 for any other. */
  ArrayParameters(Slots slots, Map<Integer, Integer> capacities) {
    this.slots = slots;
    this.capacities = capacities;
  }

  /** Returns the parameters that are arrays. The type of each is that of its elements. */
  Set<Integer> used() {
    return Set.copyOf(used);
  }

  /** Returns null if the array is not a parameter. */
  @Nullable Expr bind(Term.Quantified term, Binder binder) {
    Term array =
        term.array() instanceof Term.Cast cast && cast.type().array()
            ? cast.operand()
            : term.array();
    if (!(array instanceof Term.Parameter(int index))) {
      return null;
    }
    Term elementTerm =
        term.array() instanceof Term.Cast(_, TypeName type)
            ? new Term.Cast(array, new TypeName(type.name(), type.modifiers(), false))
            : array;
    // Comparing with one element gives the parameter its type.
    binder.condition(
        new Term.Operator(term.symbol(), List.of(term.value(), elementTerm)), "ANY or ALL");
    used.add(index);
    slots.holdsArray(index);

    Expr element = binder.bind(elementTerm);
    List<Expr> elements =
        IntStream.range(0, capacities.getOrDefault(index, 1))
            .mapToObj(position ->
                Exprs.rewrite(
                    element,
                    part ->
                        part instanceof Expr.Parameter parameter
                            ? slots.computed(
                                parameter.type(),
                                execution -> elementAt(execution.array(index), position))
                            : part))
            .toList();
    Expr compared = compare(term, binder.bindOpen(term.value()), elements);
    Expr empty =
        slots.computed(Type.BOOLEAN, execution -> List.of().equals(execution.array(index)));
    return term.all()
        ? new Expr.Or(List.of(empty, compared))
        : new Expr.And(List.of(new Expr.Not(empty), compared));
  }

  private static Expr compare(Term.Quantified term, Expr value, List<Expr> elements) {
    if (term.symbol().equals(term.all() ? "<>" : "=")) {
      Expr member = Typing.anyOf(value, elements);
      return term.all() ? new Expr.Not(member) : member;
    }
    term.value().requireNotRandom("this comparison with a list");
    if (Exprs.walk(value).count() * elements.size() > MOST_TERMS) {
      throw new SqlException(
          SqlState.STATEMENT_TOO_COMPLEX, "the statement's expressions are too large");
    }
    List<Expr> each =
        elements.stream()
            .map(element -> Typing.operator(term.symbol(), List.of(value, element)))
            .toList();
    return term.all() ? new Expr.And(each) : new Expr.Or(each);
  }

  /** Spare slots repeat the last element, which changes no answer. */
  private static @Nullable Object elementAt(@Nullable List<?> array, int position) {
    return array == null || array.isEmpty()
        ? null
        : array.get(Math.min(position, array.size() - 1));
  }
}
