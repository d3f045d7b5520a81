package io.anabranch.system;

import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;

/**
 * Writes statements with calls that count themselves, in each position where PostgreSQL's plan does
 * not decide how often they are made. A call leaves its operand's value as it is, so no answer
 * depends on the order of rows.
 */
final class RandomCounts {
  static final List<String> SET_UP =
      List.of(
          "CREATE TABLE counted (k int PRIMARY KEY, a int)",
          "CREATE TABLE tallied (k int PRIMARY KEY, a int)",
          "INSERT INTO counted SELECT n, n % 3 FROM generate_series(1, 7) n",
          "INSERT INTO tallied SELECT n, n % 2 FROM generate_series(5, 9) n");

  /**
   * Each mark is replaced: V by a value of the row, P by a plain one, C by a condition on it, and O
   * by a value that is computed at most once.
   */
  private static final List<String> STATEMENTS =
      List.of(
          "SELECT k, #V, #V FROM counted",
          "SELECT k, #V FROM counted WHERE #C",
          "SELECT k FROM counted WHERE a = 9 OR a = #O",
          "SELECT k FROM counted WHERE k > 0 OR a = #O",
          "DELETE FROM counted WHERE k = coalesce(nullif(#O, 0), #O + 2) RETURNING k",
          "SELECT k, #V FROM counted ORDER BY a, k LIMIT 3",
          "SELECT k, #V FROM counted ORDER BY a, k LIMIT 2 OFFSET 2",
          "SELECT k FROM counted ORDER BY #V, k LIMIT #O + 1",
          "SELECT DISTINCT #V FROM counted",
          "SELECT DISTINCT ON (1) #V, k FROM counted ORDER BY 1, 2",
          "SELECT #V, count(*), sum(#V) FROM counted GROUP BY 1",
          "SELECT count(*) FILTER (WHERE #C), max(#V), count(DISTINCT #V) FROM counted",
          "SELECT k, #V FROM counted GROUP BY k HAVING #C",
          "SELECT k, sum(#V) OVER (PARTITION BY a), rank() OVER (order by #V) FROM counted",
          "SELECT k, generate_series(0, #V), generate_series(0, #V) FROM counted",
          "SELECT x, x + x FROM (SELECT #V AS x FROM counted) s WHERE x > 0",
          "SELECT k FROM (SELECT k, #V AS unread FROM counted) s",
          "SELECT k, x, x FROM counted, LATERAL (SELECT k + #V AS x) s",
          "SELECT k, x FROM counted LEFT JOIN (SELECT k AS j, #V AS x FROM tallied) s ON j = k",
          "SELECT k, (SELECT k + #V) FROM counted",
          "WITH w AS (SELECT k, #V AS x FROM counted) SELECT * FROM w JOIN w v USING (k)",
          "WITH unread AS (SELECT #V FROM counted) SELECT 1",
          "SELECT #V FROM counted UNION SELECT #V FROM tallied",
          "SELECT k, #V FROM counted WHERE #C FOR UPDATE",
          "UPDATE counted SET a = #V WHERE #C RETURNING k, #V",
          "DELETE FROM counted WHERE #C RETURNING k, #V",
          "INSERT INTO tallied SELECT k + 10, #V FROM counted RETURNING k, a, #O",
          "INSERT INTO tallied VALUES (1, #O) ON CONFLICT (k) DO UPDATE SET a = #O",
          "INSERT INTO tallied VALUES (5, 0) ON CONFLICT DO NOTHING RETURNING #O",
          "INSERT INTO tallied TABLE counted ON CONFLICT (k) DO UPDATE SET a = coalesce(nullif(tallied.a, 0), #O) WHERE tallied.k < 9 OR #O > 0 RETURNING *");

  private static final Pattern MARK = Pattern.compile("#[VPCO]");

  private final SplittableRandom random;

  RandomCounts(long seed) {
    random = new SplittableRandom(seed);
  }

  List<String> next() {
    String statement = filled(STATEMENTS.get(random.nextInt(STATEMENTS.size())), 2);
    return List.of(
        "BEGIN",
        "SET LOCAL application_name = '0'",
        statement,
        "SELECT current_setting('application_name') -- " + statement,
        "ROLLBACK");
  }

  private String filled(String text, int depth) {
    return MARK.matcher(text)
        .replaceAll(mark ->
            switch (mark.group()) {
              case "#V" -> value(depth);
              case "#P" -> value(0);
              case "#C" -> condition(depth);
              default -> "(SELECT " + call(pick("0", "1"), "0") + ")";
            });
  }

  private String value(int depth) {
    if (depth <= 0) {
      return filled(pick("a", "#O", call("a", "k"), call("k % 2", "k")), 0);
    }
    return filled(
        pick(
            "#V",
            "(#V + #V)",
            "coalesce(nullif(#V, 0), #V)",
            "greatest(#V, #V)",
            "CASE WHEN #C THEN #V ELSE #V END",
            "CASE #V WHEN 0 THEN #V WHEN #V THEN 1 WHEN 2 THEN #V ELSE 0 END",
            "(#C)::int",
            "(ARRAY[#V, #V])[1]"),
        depth - 1);
  }

  /**
   * Each starts with a call for the row, so that neither planner can test it apart from the rows,
   * or seek by it.
   */
  private String condition(int depth) {
    return filled(
        call("a", "k")
            + pick(
                " < #V",
                " BETWEEN #V AND 1 IS TRUE",
                " = 0 OR #V = 1",
                " IS DISTINCT FROM #V",
                " < ALL (ARRAY[3, 2, 1])",
                " IN (0, 2)",
                " = ANY (SELECT t.a FROM tallied t)",
                " > 0 IS DISTINCT FROM ((#P, #P, k) < (1, #P, 4))",
                " > 0 IS DISTINCT FROM ((#P, k) IN ((0, 3), (1, 4)))"),
        depth - 1);
  }

  private static String call(String operand, String read) {
    return "(%s + 0 * set_config('application_name', (current_setting('application_name')::int + 1 + 0 * %s)::text, true)::int)"
        .formatted(operand, read);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
