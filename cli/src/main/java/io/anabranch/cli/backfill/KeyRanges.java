package io.anabranch.cli.backfill;

import io.anabranch.api.BackfillPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the statements for one part's ranges. A bound is a key as texts, or empty for none. */
record KeyRanges(BackfillPlan plan, BackfillPlan.Part part) {
  /** Returns the query for the key that ends a range of so many rows. */
  String findEnd(List<String> after, int rows) {
    return "SELECT %1$s FROM %2$s WHERE %3$s ORDER BY %1$s LIMIT 1 OFFSET %4$s"
        .formatted(list(this::column), plan.table(), within(after, List.of()), rows - 1);
  }

  /** The range comes first, so that the statement's own condition is tried only on its rows. */
  String write(List<String> after, List<String> last) {
    return "%s WHERE %s AND (%s)".formatted(plan.head(), within(after, last), plan.condition());
  }

  private String within(List<String> after, List<String> last) {
    List<String> conditions = new ArrayList<>(List.of(part.condition()));
    if (!after.isEmpty()) {
      conditions.add("(%s) > (%s)".formatted(list(this::column), list(i -> literal(i, after))));
    }
    if (!last.isEmpty()) {
      conditions.add("(%s) <= (%s)".formatted(list(this::column), list(i -> literal(i, last))));
    }
    if (after.size() > 1 && !last.isEmpty()) {
      conditions.add(spans(after, last));
    }
    return String.join(" AND ", conditions);
  }

  /**
   * Says the same again as alternatives, since the planner narrows a scan by only one such list.
   */
  private String spans(List<String> after, List<String> last) {
    int shared = 0;
    while (shared < after.size() - 1 && after.get(shared).equals(last.get(shared))) {
      shared++;
    }
    List<String> spans = new ArrayList<>();
    spans.add(span(shared, ">", after) + " AND " + compare(shared, below(shared), last));
    for (int i = shared + 1; i < after.size(); i++) {
      spans.add(span(i, ">", after));
      spans.add(span(i, below(i), last));
    }
    return "(" + String.join(" OR ", spans) + ")";
  }

  private String below(int index) {
    return index == part.key().size() - 1 ? "<=" : "<";
  }

  private String span(int index, String operator, List<String> bound) {
    return IntStream.rangeClosed(0, index)
        .mapToObj(i -> compare(i, i == index ? operator : "=", bound))
        .collect(Collectors.joining(" AND "));
  }

  private String compare(int index, String operator, List<String> bound) {
    return column(index) + " " + operator + " " + literal(index, bound);
  }

  private String column(int index) {
    return part.key().get(index).name();
  }

  private String literal(int index, List<String> bound) {
    return "'" + bound.get(index).replace("'", "''") + "'::" + part.key().get(index).type();
  }

  private String list(IntFunction<String> item) {
    return IntStream.range(0, part.key().size()).mapToObj(item).collect(Collectors.joining(", "));
  }
}
