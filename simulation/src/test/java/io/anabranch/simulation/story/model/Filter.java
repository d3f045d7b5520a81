package io.anabranch.simulation.story.model;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The rows of a table whose columns have the given values. */
public record Filter(int table, Map<Integer, Long> values) {
  public static Filter all(int table) {
    return new Filter(table, Map.of());
  }

  String sql(Table of) {
    return values.isEmpty()
        ? ""
        : new TreeMap<>(values)
            .entrySet().stream()
                .map(each -> of.column(each.getKey()).name() + " = " + Row.literal(each.getValue()))
                .collect(Collectors.joining(" AND ", " WHERE ", ""));
  }

  List<Row> among(List<Row> rows) {
    return rows.stream()
        .filter(row -> row.values().entrySet().containsAll(values.entrySet()))
        .toList();
  }
}
