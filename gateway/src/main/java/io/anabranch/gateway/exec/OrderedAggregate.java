package io.anabranch.gateway.exec;

import io.anabranch.model.type.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate that needs all of a group's values, in order: array_agg, or any with ORDER BY.
 *
 * @param inputs the value, and then the sort keys
 * @param finish computes the result from the values, NULLs included
 */
public record OrderedAggregate(
    Formula filter,
    List<Formula> inputs,
    RowOrder order,
    boolean distinct,
    BiFunction<List<Object>, Execution, @Nullable Object> finish) {
  /** Adds the row that is in the registers to a group's. */
  void gather(List<List<Object>> group, Execution execution) {
    if (filter.holds(execution)) {
      group.add(Formula.evaluate(inputs, execution));
      execution.hold(group.getLast(), "an aggregate");
    }
  }

  @Nullable Object result(List<List<Object>> group, Execution execution) {
    List<Type> type = List.of(inputs.getFirst().type());
    Set<List<Object>> seen = new TreeSet<>(RowOrder.ofAll(type));
    List<Object> values = new ArrayList<>();
    group.sort(distinct && order.keys().isEmpty() ? RowOrder.ofAll(type) : order);
    for (List<Object> row : group) {
      if (!distinct || seen.add(row)) {
        values.add(row.getFirst());
      }
    }
    return finish.apply(values, execution);
  }
}
