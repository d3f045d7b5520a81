package io.anabranch.cli.backfill;

import io.anabranch.api.BackfillPlan;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the statements for one part's batches. A key is a list of texts. */
record BatchStatements(BackfillPlan plan, BackfillPlan.Part part) {
  /** Returns the query for the next so many keys, or the first ones if none comes before. */
  String findKeys(List<String> after, int rows) {
    String key = list(this::column);
    return "SELECT %1$s FROM %2$s WHERE %3$s%4$s ORDER BY %1$s LIMIT %5$s"
        .formatted(
            key,
            plan.table(),
            part.condition(),
            after.isEmpty() ? "" : " AND (%s) > (%s)".formatted(key, list(i -> literal(i, after))),
            rows);
  }

  /**
   * Names each key. The planner would take a range for wide, and read an index or another table
   * whole instead. They come first, so that the statement's own condition is tried only on them.
   */
  String write(List<List<String>> keys) {
    int last = part.key().size() - 1;
    Map<String, String> endsByStart =
        keys.stream()
            .collect(
                Collectors.groupingBy(
                    key ->
                        IntStream.range(0, last)
                            .mapToObj(i -> column(i) + " = " + literal(i, key) + " AND ")
                            .collect(Collectors.joining()),
                    LinkedHashMap::new,
                    Collectors.mapping(key -> literal(last, key), Collectors.joining(", "))));
    String named =
        endsByStart.entrySet().stream()
            .map(group -> "%s%s IN (%s)".formatted(group.getKey(), column(last), group.getValue()))
            .collect(Collectors.joining(" OR "));
    return "%s WHERE %s AND (%s) AND (%s)"
        .formatted(plan.head(), part.condition(), named, plan.condition());
  }

  private String column(int index) {
    return part.key().get(index).name();
  }

  private String literal(int index, List<String> key) {
    return "'" + key.get(index).replace("'", "''") + "'::" + part.key().get(index).type();
  }

  private String list(IntFunction<String> item) {
    return IntStream.range(0, part.key().size()).mapToObj(item).collect(Collectors.joining(", "));
  }
}
