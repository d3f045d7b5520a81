package io.anabranch.system;

import java.util.List;
import java.util.SplittableRandom;

/**
 * Writes statements full of volatile calls, whose answers hold no chance: they count how many
 * values were drawn, and which columns share a draw. Each relation has the columns k, a and b.
 */
final class RandomDraws {
  static final List<String> SET_UP =
      List.of(
          "CREATE TABLE drawn (k int PRIMARY KEY, a text, b text DEFAULT gen_random_uuid()::text)",
          "CREATE TABLE kept (k uuid PRIMARY KEY DEFAULT gen_random_uuid(), a text, b text)",
          "INSERT INTO drawn (k, a) SELECT n, n FROM generate_series(1, 7) n");

  private static final String COUNTS =
      "SELECT count(*), count(DISTINCT a), count(DISTINCT b), sum((a = b)::int) FROM ";

  private final SplittableRandom random;

  RandomDraws(long seed) {
    random = new SplittableRandom(seed);
  }

  List<String> next() {
    return switch (random.nextInt(8)) {
      case 0 ->
          List.of(
              "DELETE FROM kept",
              "INSERT INTO kept (a, b) SELECT a, b FROM (" + relation(2) + ") s",
              COUNTS + "kept");
      case 1 ->
          List.of(
              "UPDATE drawn SET a = k, b = -k",
              "UPDATE drawn SET a = %s, b = %s WHERE %s".formatted(value(), value(), condition()),
              COUNTS + "drawn",
              "UPDATE drawn SET a = k, b = -k");
      default -> List.of(COUNTS + "(" + relation(random.nextInt(4)) + ") s");
    };
  }

  /** Its items mention the outer row only in a result that nothing reads. */
  String nextLateral() {
    String rows = relation(0);
    for (int items = random.nextInt(1, 4); items > 0; items--) {
      rows =
          "SELECT k, x.a, s.%s AS b FROM (%s) s %s JOIN LATERAL (SELECT s.k AS unread, %s AS a) x ON true"
              .formatted(pick("a", "b"), rows, pick("INNER", "LEFT"), draw());
    }
    return COUNTS + "(" + rows + ") s";
  }

  private String relation(int depth) {
    if (depth == 0) {
      return pick(
              "SELECT k, %s AS a, %s AS b FROM drawn",
              "SELECT k, %s AS a, %s AS b FROM drawn WHERE k IN (2, 3, 5)",
              "SELECT k, %s AS a, %s AS b FROM generate_series(1, 4) k",
              "SELECT * FROM (VALUES (1, %s, 'x'), (2, 'x', %s)) v (k, a, b)")
          .formatted(draw(), draw());
    }
    String inner = "(" + relation(depth - 1) + ")";
    return switch (random.nextInt(9)) {
      case 0, 1 -> "SELECT k, %s AS a, %s AS b FROM %s s".formatted(value(), value(), inner);
      case 2 -> "SELECT * FROM %s s WHERE %s".formatted(inner, condition());
      case 3 ->
          "SELECT * FROM %s s %s SELECT * FROM (%s) t"
              .formatted(inner, pick("UNION", "UNION ALL"), relation(depth - 1));
      case 4 -> "SELECT DISTINCT k, %s AS a, %s AS b FROM %s s".formatted(value(), value(), inner);
      case 5 ->
          "SELECT k, %s AS a, %s AS b FROM %s s ORDER BY %s LIMIT 500"
              .formatted(value(), value(), inner, pick("2", "3, 2", "k"));
      case 6 ->
          "SELECT min(k) AS k, a, %s AS b FROM %s s GROUP BY a".formatted(pick("a", draw()), inner);
      case 7 -> "WITH w AS %s SELECT * FROM w UNION ALL SELECT k, b, a FROM w".formatted(inner);
      default ->
          "WITH w AS %s SELECT * FROM w WHERE %s IN (SELECT a FROM w)"
              .formatted(inner, pick("a", "b", draw()));
    };
  }

  private String value() {
    return pick(
        "a",
        "b",
        draw(),
        "coalesce(nullif(a, b), " + draw() + ")",
        "CASE WHEN k % 2 = 0 THEN " + draw() + " ELSE a END",
        "CASE a WHEN a THEN b ELSE 'other' END",
        "greatest(a, a)",
        "b || a");
  }

  private String condition() {
    return pick(
        "a = b",
        "a <> b",
        "a BETWEEN a AND a",
        "b IN (b, 'none')",
        "a <> " + draw(),
        draw() + " <> " + draw(),
        "k > 2 OR random() > 1");
  }

  private String draw() {
    return pick(
        "gen_random_uuid()::text",
        "random()::text",
        "md5(random()::text)",
        "(SELECT gen_random_uuid()::text)");
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
