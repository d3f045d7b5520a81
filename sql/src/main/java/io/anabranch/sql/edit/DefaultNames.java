package io.anabranch.sql.edit;

import io.anabranch.sql.parse.Names;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The names that PostgreSQL chooses for indexes and constraints, such as {@code
 * charges_status_idx}.
 */
public final class DefaultNames {
  private DefaultNames() {}

  /** Returns the first free name for a serial or identity column's sequence. */
  public static String sequence(String table, String column, Predicate<String> taken) {
    return choose(table, List.of(column), "seq", taken);
  }

  static String choose(String table, List<String> columns, String label, Predicate<String> taken) {
    List<String> distinct = new ArrayList<>();
    columns.forEach(column ->
        distinct.add(
            numbered(column).filter(name -> !distinct.contains(name)).findFirst().orElseThrow()));
    String middle = String.join("_", distinct);
    return numbered(label)
        .map(suffix -> fit(table, middle, suffix))
        .filter(taken.negate())
        .findFirst()
        .orElseThrow();
  }

  private static Stream<String> numbered(String name) {
    return IntStream.iterate(0, n -> n + 1).mapToObj(n -> n == 0 ? name : name + n);
  }

  /** Shortens the longer of the two names until the whole fits. */
  private static String fit(String table, String middle, String suffix) {
    int room = Names.MAX_BYTES - suffix.length() - (middle.isEmpty() ? 1 : 2);
    int tableBytes = table.getBytes(StandardCharsets.UTF_8).length;
    int middleBytes = middle.getBytes(StandardCharsets.UTF_8).length;
    while (tableBytes + middleBytes > room) {
      if (tableBytes > middleBytes) {
        tableBytes--;
      } else {
        middleBytes--;
      }
    }
    return Names.clip(table, tableBytes)
        + (middle.isEmpty() ? "" : "_" + Names.clip(middle, middleBytes))
        + "_"
        + suffix;
  }
}
