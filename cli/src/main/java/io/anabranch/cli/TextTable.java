package io.anabranch.cli;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Rows printed in aligned columns. */
final class TextTable {
  private TextTable() {}

  /** Lays out the items under headings, which are given with commas between them. */
  static <T> String of(String headings, List<T> items, Function<T, List<?>> cells) {
    var rows = new ArrayList<List<String>>();
    rows.add(List.of(headings.split(",")));
    items.forEach(item -> rows.add(cells.apply(item).stream().map(TextTable::cell).toList()));
    int[] widths =
        IntStream.range(0, rows.getFirst().size())
            .map(column ->
                rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow())
            .toArray();
    var text = new StringBuilder();
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < widths.length; column++) {
        line.append(row.get(column)).repeat(' ', widths[column] - row.get(column).length() + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString();
  }

  private static String cell(@Nullable Object value) {
    return switch (value) {
      case null -> "";
      case Enum<?> constant -> Words.name(constant);
      case List<?> items -> items.stream().map(TextTable::cell).collect(Collectors.joining(","));
      default -> Words.plain(value.toString());
    };
  }
}
