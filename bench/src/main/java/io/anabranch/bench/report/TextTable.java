package io.anabranch.bench.report;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** Columns of text: the first aligned left, and the others right. */
public final class TextTable {
  private final List<List<String>> rows = new ArrayList<>();

  public TextTable(String... headings) {
    rows.add(List.of(headings));
  }

  public void add(Object... cells) {
    rows.add(
        Arrays.stream(cells)
            .map(cell ->
                switch (cell) {
                  case Double number -> String.format(Locale.ROOT, "%,.2f", number);
                  case Number number -> String.format(Locale.ROOT, "%,d", number.longValue());
                  default -> cell.toString();
                })
            .toList());
  }

  @Override
  public String toString() {
    StringBuilder out = new StringBuilder();
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        String padding = " ".repeat(width(column) - row.get(column).length());
        out.append(column == 0 ? row.get(column) + padding : "  " + padding + row.get(column));
      }
      out.append('\n');
    }
    return out.toString();
  }

  private int width(int column) {
    return rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow();
  }
}
