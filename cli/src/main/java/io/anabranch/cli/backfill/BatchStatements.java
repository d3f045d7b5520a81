package io.anabranch.cli.backfill;

import io.anabranch.api.BackfillPlan;
import java.util.ArrayList;
import java.util.List;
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
            after.isEmpty() ? "" : " AND " + compared(">", after),
            rows);
  }

  /**
   * Returns the statement for the keys from one to another. They come first, so that its own
   * condition is tried only on them.
   */
  String write(List<String> first, List<String> last) {
    // Without this function the planner may read an index or another table whole instead.
    String function = Boolean.TRUE.equals(plan.knowsFewKeys()) ? "anabranch_few_keys" : "";
    // Equal values can have two texts, like 1.0 and 1.00. The ranges are then too wide.
    return "%s WHERE %s AND %s(%s) AND %s AND %s AND (%s)"
        .formatted(
            plan.head(),
            part.condition(),
            function,
            String.join(" OR ", ranges(first, last)),
            compared(">=", first),
            compared("<=", last),
            plan.condition());
  }

  /** Covers the keys with conditions that each fix some leading columns and bound the next. */
  private List<String> ranges(List<String> first, List<String> last) {
    int end = part.key().size() - 1;
    int fork = 0;
    while (fork < end && first.get(fork).equals(last.get(fork))) {
      fork++;
    }
    List<String> ranges = new ArrayList<>();
    ranges.add(range(fork, ">", first) + " AND " + bound(fork, "<", last));
    for (int index = fork + 1; index <= end; index++) {
      ranges.add(range(index, ">", first));
      ranges.add(range(index, "<", last));
    }
    return ranges;
  }

  private String range(int index, String operator, List<String> key) {
    return IntStream.range(0, index)
            .mapToObj(i -> column(i) + " = " + literal(i, key) + " AND ")
            .collect(Collectors.joining())
        + bound(index, operator, key);
  }

  /** A bound on the last column takes in the key itself. */
  private String bound(int index, String operator, List<String> key) {
    String orEqual = index == key.size() - 1 ? "= " : " ";
    return column(index) + " " + operator + orEqual + literal(index, key);
  }

  private String compared(String operator, List<String> key) {
    return "(%s) %s (%s)".formatted(list(this::column), operator, list(i -> literal(i, key)));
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
