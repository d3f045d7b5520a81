package io.anabranch.system;

import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws nested expressions over arrays that are often NULL, empty, equal or not counted from 1. */
final class RandomArrays {
  /**
   * In a form, A stands for an array, E for an element, N for a subscript and OP for a comparison.
   */
  private static final Pattern HOLE = Pattern.compile("\\b(A|E|N|OP)\\b");

  private static final List<String> ARRAYS =
      List.of(
          "ARRAY[E, E]",
          "(A || A)",
          "(A || E)",
          "(E || A)",
          "(A)[N:N]",
          "(A)[:N]",
          "array_remove(A, E)",
          "array_replace(A, E, E)",
          "coalesce(A, A)",
          "least(A, A)",
          "ARRAY(SELECT u FROM unnest(A) u order by 1 DESC)");
  private static final List<String> TESTS =
      List.of(
          "A OP A",
          "a OP A",
          "A @> A",
          "A <@ A",
          "A && A",
          "E OP ANY (coalesce(A))",
          "E OP ALL (A)",
          "A IS DISTINCT FROM A",
          "a IN (A, A)");
  private static final List<String> OTHERS =
      List.of(
          "A",
          "E",
          "cardinality(A)",
          "array_length(A, N)",
          "array_lower(A, 1)",
          "array_upper(A, 1)",
          "array_dims(A)",
          "array_ndims(A)",
          "array_position(A, E)",
          "array_position(A, E, 2)",
          "array_positions(A, E)",
          "array_to_string(A, '-')",
          "array_to_string(A, '', '?')",
          "to_jsonb(A)",
          "(A)::text[]");

  private final SplittableRandom random;
  private final String table;
  private final String type;
  private final List<String> values;

  RandomArrays(int seed) {
    random = new SplittableRandom(seed);
    table = "arrays_" + seed;
    type = List.of("int", "text", "numeric").get(seed % 3);
    values =
        List.of(
                List.of("-300", "0", "1", "256"),
                List.of("", "a", "a b", "é"),
                List.of("-1.5", "0", "2", "2.00"))
            .get(seed % 3);
  }

  List<String> setUp() {
    return List.of(
        "CREATE TABLE %s (id int PRIMARY KEY, a %2$s[], b %2$s[], e %2$s)".formatted(table, type),
        "CREATE INDEX ON %s (a)".formatted(table),
        IntStream.range(0, 25)
            .mapToObj(id -> "(%d, %s, %s, %s)".formatted(id, literal(), literal(), constant()))
            .collect(Collectors.joining(", ", "INSERT INTO " + table + " VALUES ", "")));
  }

  String next() {
    return fill(
        switch (random.nextInt(6)) {
          case 0 ->
              "UPDATE %s SET a = A WHERE id = %d RETURNING a".formatted(table, random.nextInt(25));
          case 1, 2 -> "SELECT id FROM %s WHERE %s ORDER BY a, id".formatted(table, pick(TESTS));
          default ->
              "SELECT id, A AS x, %s AS y, %s AS z FROM %s"
                  .formatted(pick(TESTS), pick(OTHERS), table);
        },
        2);
  }

  private String fill(String form, int depth) {
    return HOLE.matcher(form)
        .replaceAll(hole -> {
          boolean nested = depth > 0 && random.nextBoolean();
          return switch (hole.group()) {
            case "A" -> nested ? fill(pick(ARRAYS), depth - 1) : pick(List.of("a", "b", literal()));
            case "E" -> nested ? fill("((A)[N])", depth - 1) : pick(List.of("e", constant()));
            case "N" -> pick(List.of("NULL", "0", "1", "1", "2", "3", "id % 4"));
            default -> pick(List.of("=", "<>", "<", ">="));
          };
        });
  }

  private String literal() {
    int size = random.nextInt(5) - 1;
    if (size < 0) {
      return "NULL::" + type + "[]";
    }
    String bounds = size > 0 && random.nextInt(5) == 0 ? "[0:" + (size - 1) + "]=" : "";
    return Stream.generate(() -> random.nextInt(6) == 0 ? "NULL" : '"' + pick(values) + '"')
        .limit(size)
        .collect(Collectors.joining(",", "'" + bounds + "{", "}'::" + type + "[]"));
  }

  private String constant() {
    return (random.nextInt(6) == 0 ? "NULL" : "'" + pick(values) + "'") + "::" + type;
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
