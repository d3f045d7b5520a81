package io.anabranch.query.bind;

import com.google.common.collect.Sets;
import io.anabranch.model.expr.Aggregate;
import io.anabranch.query.run.WindowFunction;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The names of the functions that a query's own operators compute. */
public final class GatewayFunctions {
  private GatewayFunctions() {}

  public static Set<String> returningRows() {
    return Sets.union(SetFunctions.NAMES, JsonRows.NAMES);
  }

  public static Set<String> aggregates() {
    return Sets.union(Aggregates.OF_ALL_VALUES, namesOf(Aggregate.Function.values()));
  }

  public static Set<String> overWindows() {
    return Sets.union(aggregates(), namesOf(WindowFunction.BuiltIn.values()));
  }

  private static Set<String> namesOf(Enum<?>[] functions) {
    return Stream.of(functions)
        .map(function -> function.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.toSet());
  }
}
