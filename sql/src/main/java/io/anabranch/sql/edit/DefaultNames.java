package io.anabranch.sql.edit;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Schema;
import io.anabranch.sql.parse.Names;
import io.anabranch.sql.syntax.RelationName;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The names that PostgreSQL chooses for indexes and constraints, such as {@code
 * charges_status_idx}.
 */
public final class DefaultNames {
  private DefaultNames() {}

  /** A serial or identity column, and the schema and name of its table. */
  public record Counter(@Nullable String namespace, String table, Column column) {}

  /**
   * Names the sequences of all of a database's counters. As in PostgreSQL, the older of two keeps
   * the plain name and the other gets a number, as does one whose name a table or an index has.
   */
  public static Map<ColumnId, String> sequences(
      Stream<Counter> counters, Predicate<RelationName> isRelation) {
    Set<RelationName> taken = new HashSet<>();
    Map<ColumnId, String> names = new HashMap<>();
    List<Counter> unnamed = new ArrayList<>();
    counters.forEach(counter -> {
      String given = Objects.requireNonNull(counter.column().identity()).sequence();
      if (given == null) {
        unnamed.add(counter);
      } else {
        names.put(counter.column().id(), given);
        taken.add(new RelationName(counter.namespace(), given));
      }
    });
    unnamed.stream()
        .sorted(Comparator.comparingLong(counter -> counter.column().id().value()))
        .forEachOrdered(counter ->
            names.put(
                counter.column().id(),
                sequence(
                    counter.table(),
                    counter.column(),
                    name -> {
                      var qualified = new RelationName(counter.namespace(), name);
                      return isRelation.test(qualified) || !taken.add(qualified);
                    })));
    return names;
  }

  /** Names the sequences of a schema's serial and identity columns. */
  public static Map<ColumnId, String> sequences(Schema schema) {
    Set<RelationName> taken =
        Stream.concat(
                schema.tables().stream()
                    .flatMap(table ->
                        table
                            .relationNames()
                            .map(name -> new RelationName(table.namespace(), name))),
                schema.definitions().stream()
                    .filter(Definition::isRelation)
                    .map(each -> new RelationName(each.namespace(), each.name())))
            .collect(Collectors.toSet());
    return sequences(
        schema.tables().stream()
            .flatMap(table ->
                table.columns().stream()
                    .filter(column -> column.identity() != null)
                    .map(column -> new Counter(table.namespace(), table.name(), column))),
        taken::contains);
  }

  /** Returns the name of a column's sequence where nothing else has it. */
  static String plainSequence(String table, Column column) {
    return sequence(table, column, _ -> false);
  }

  /** Returns the name that a column's sequence gets beside those that are taken. */
  static String sequence(String table, Column column, Predicate<String> taken) {
    return choose(table, List.of(column.name()), "seq", taken);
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
