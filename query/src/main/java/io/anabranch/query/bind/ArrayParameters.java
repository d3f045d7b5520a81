package io.anabranch.query.bind;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.expr.Typing;
import io.anabranch.model.type.ArrayValue;
import io.anabranch.model.type.Type;
import io.anabranch.query.run.Formula;
import io.anabranch.query.run.ParameterSlots;
import io.anabranch.query.run.SubqueryValues;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans {@code value = ANY ($1)} with a slot for each element, so that it finds its shards and keys
 * as it would for a list.
 */
final class ArrayParameters {

  private final ParameterSlots slots;
  private final Map<Integer, Integer> capacities;
  private final Set<Integer> used = new TreeSet<>();

  /** Takes the number of elements to plan for, by parameter. It is 1 for any other. */
  ArrayParameters(ParameterSlots slots, Map<Integer, Integer> capacities) {
    this.slots = slots;
    this.capacities = capacities;
  }

  /** Returns the parameters whose lengths the plan depends on. */
  Set<Integer> used() {
    return Set.copyOf(used);
  }

  /** Returns null if the array is not a parameter. */
  @Nullable Expr bind(Term.Quantified term, Binder binder) {
    Term bare =
        term.array() instanceof Term.Cast cast && cast.type().array()
            ? cast.operand()
            : term.array();
    if (!(bare instanceof Term.Parameter(int index))) {
      return null;
    }
    Expr value = binder.bindOpen(term.value());
    Expr given = binder.bindOpen(term.array());
    // Some drivers declare every string as text.
    Expr whole =
        binder.quantified(
            term, value, given.type().isText() ? Typing.cast(given, given.type().array()) : given);
    if (term.all() || !term.symbol().equals("=")) {
      return whole;
    }
    used.add(index);
    List<Expr> operands = Exprs.children(whole);
    var array = new Formula(operands.get(1));
    ParameterSlots.Computation computation = array::evaluate;
    ParameterSlots.Computation once =
        execution -> SubqueryValues.Attempt.once(computation, execution).orFail();
    List<Expr> elements =
        IntStream.range(0, capacities.getOrDefault(index, 1))
            .<Expr>mapToObj(position ->
                slots.computed(
                    array.type().scalar(),
                    execution -> elementAt(once.compute(execution), position)))
            .toList();
    Expr empty =
        slots.computed(Type.BOOLEAN, execution -> ArrayValue.EMPTY.equals(once.compute(execution)));
    return new Expr.And(List.of(new Expr.Not(empty), Typing.anyOf(operands.getFirst(), elements)));
  }

  /** Spare slots repeat the last element, which changes no answer. */
  private static @Nullable Object elementAt(@Nullable Object value, int position) {
    return value instanceof ArrayValue array && array.size() > 0
        ? array.elements().get(Math.min(position, array.size() - 1))
        : null;
  }
}
