package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The rows of a table whose columns have the given values. */
public record Filter(int table, Map<Integer, Long> values, Form form) {
  /** Ways to say it, which the product runs differently. */
  public enum Form {
    EQUAL("%s = %s"),
    LIST("%s IN (%s, NULL)"),
    RANGE("%s BETWEEN %2$s AND %2$s"),
    /** The rows whose keys a subquery finds. */
    EXISTS("%s = %s"),
    JOIN("%s = %s");

    private final String test;

    Form(String test) {
      this.test = test;
    }

    public boolean readsTwice() {
      return this == EXISTS || this == JOIN;
    }
  }

  public static Filter all(int table) {
    return new Filter(table, Map.of(), Form.EQUAL);
  }

  /** The statement names a second table after the given word. */
  String sql(Table of, String joinWord) {
    String where =
        values.isEmpty()
            ? ""
            : new TreeMap<>(values)
                .entrySet().stream()
                    .map(each ->
                        form.test.formatted(
                            of.column(each.getKey()).name(), Row.literal(each.getValue())))
                    .collect(Collectors.joining(" AND ", " WHERE ", ""));
    String keys =
        "(SELECT %s FROM %s%s) found".formatted(eachOfKey(of, "%s AS k%d", ", "), of.name(), where);
    String matching = keys + " WHERE " + eachOfKey(of, "%s = k%d", " AND ");
    return switch (form) {
      case EQUAL, LIST, RANGE -> where;
      case EXISTS -> " WHERE EXISTS (SELECT 1 FROM " + matching + ")";
      case JOIN -> " " + joinWord + " " + matching;
    };
  }

  private static String eachOfKey(Table table, String pattern, String separator) {
    return table.key().stream()
        .map(id -> pattern.replace("%s", table.column(id).name()).replace("%d", id.toString()))
        .collect(Collectors.joining(separator));
  }

  List<Row> among(List<Row> rows) {
    return rows.stream()
        .filter(row -> row.values().entrySet().containsAll(values.entrySet()))
        .toList();
  }
}
