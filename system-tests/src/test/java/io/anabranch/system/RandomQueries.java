package io.anabranch.system;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Draws joins, subqueries, set operations, windows and joined writes over small tables with many
 * NULLs. Only the ORDER BY that decides the order of a result is in capitals.
 */
final class RandomQueries {
  private static final List<String> COLUMNS = List.of("k", "id", "a", "b");
  private static final int TABLES = 4;

  private final SplittableRandom random;
  private final int seed;
  private final boolean withinOneKey;
  private int key;
  private final List<String> commons = new ArrayList<>();
  private int aliases;

  RandomQueries(int seed) {
    this(seed, false);
  }

  /**
   * Makes one whose tables may all be asked for one value of k, so that their reads can be linked.
   */
  RandomQueries(int seed, boolean withinOneKey) {
    this.withinOneKey = withinOneKey;
    this.seed = seed;
    this.random = new SplittableRandom(seed);
  }

  List<String> setUp() {
    List<String> statements =
        new ArrayList<>(
            List.of(
                "CREATE TABLE %s (k int, id int, a int, b bigint, PRIMARY KEY (k, id))"
                    .formatted(table(0)),
                "CREATE TABLE %s (k bigint, id int, a smallint, b int, PRIMARY KEY (k, id))"
                    .formatted(table(1)),
                "CREATE TABLE %s (k int, id int PRIMARY KEY, a int, b numeric(6))"
                    .formatted(table(2)),
                "CREATE TABLE %s (k int, id int, a int, b int, UNIQUE (k, id))".formatted(table(3)),
                "CREATE INDEX ON %s (a)".formatted(table(0)),
                "CREATE INDEX ON %s (k, b DESC)".formatted(table(1))));
    for (int table = 0; table < TABLES; table++) {
      statements.add(insert(table(table), 14));
    }
    if (seed % 2 == 0) {
      statements.add("BEGIN");
    }
    return statements;
  }

  String next() {
    aliases = 0;
    commons.clear();
    key = (key + 1) % 4;
    String with = "";
    if (random.nextInt(5) == 0) {
      with = "WITH w AS %s (%s) ".formatted(pick("", "MATERIALIZED"), rows(List.of(), 1));
      commons.add("w");
    }
    return with
        + switch (random.nextInt(20)) {
          case 0, 1 -> insert(anyTable(), 5);
          case 2, 3 -> write(true);
          case 4 -> write(false);
          case 5, 6 ->
              "SELECT * FROM (%s) z ORDER BY 3 DESC, 1, 2, 4 LIMIT 9".formatted(rows(List.of(), 2));
          default -> rows(List.of(), 2);
        };
  }

  private String insert(String table, int count) {
    return Stream.generate(() ->
            "(%d, %d, %s, %s)"
                .formatted(random.nextInt(4), random.nextInt(7), constant(), constant()))
        .limit(count)
        .collect(
            Collectors.joining(
                ", ", "INSERT INTO " + table + " VALUES ", " ON CONFLICT DO NOTHING"));
  }

  /** A row's new value may not depend on which of several matches it takes. */
  private String write(boolean update) {
    List<String> scope = new ArrayList<>(List.of("t"));
    String joined = "";
    String match = "";
    String value = value(scope, 1);
    if (random.nextBoolean()) {
      joined =
          (update ? " FROM " : " USING ")
              + "(SELECT min(k) AS k, id, max(a) AS a, count(b) AS b FROM %s GROUP BY id) u"
                  .formatted(anyTable());
      match = "u.id = " + column(scope) + " AND ";
      scope.add("u");
      value = value(scope, 1);
    }
    return (update
            ? "UPDATE %s t SET %s = (%s) %% 7".formatted(anyTable(), pick("a", "b"), value)
            : "DELETE FROM %s t".formatted(anyTable()))
        + joined
        + " WHERE "
        + match
        + condition(scope, 1)
        + " RETURNING *";
  }

  /** Returns a query that has the columns of a table. */
  private String rows(List<String> outer, int depth) {
    if (depth > 0 && random.nextInt(8) == 0) {
      return "SELECT * FROM (%s) l %s %s (%s)"
          .formatted(
              rows(outer, depth - 1),
              pick("UNION", "INTERSECT", "EXCEPT"),
              pick("", "ALL"),
              rows(outer, depth - 1));
    }
    List<String> own = new ArrayList<>();
    String from = from(outer, own, depth);
    List<String> all = both(outer, own);
    String key = column(own);
    String other = column(own);
    return switch (random.nextInt(10)) {
      case 0 ->
          "SELECT %s AS k, count(*) AS id, %s(%s) AS a, count(DISTINCT %s) AS b %s GROUP BY %s %s"
              .formatted(
                  key,
                  aggregate(),
                  other,
                  column(own),
                  from,
                  pick("1", "ROLLUP (" + key + ")"),
                  pick("", "HAVING count(*) > 1"));
      case 1 ->
          "SELECT %s AS k, %s AS id, %s AS a, %s AS b %s"
              .formatted(key, other, window(key, other), window(key, other), from);
      case 2 ->
          "SELECT %s %s order by 1 DESC, 2, 3, 4 LIMIT %d OFFSET %d"
              .formatted(outputs(all, 0), from, random.nextInt(6), random.nextInt(2));
      case 3 -> "SELECT DISTINCT %s %s".formatted(outputs(all, 0), from);
      case 4 ->
          "SELECT DISTINCT ON (1) %s %s order by 1, 2 DESC, 3, 4".formatted(outputs(all, 0), from);
      default -> "SELECT %s %s".formatted(outputs(all, depth), from);
    };
  }

  private String outputs(List<String> scope, int depth) {
    return COLUMNS.stream()
        .map(name -> value(scope, depth) + " AS " + name)
        .collect(Collectors.joining(", "));
  }

  /** Rows that sort alike get the same result, so the order among them does not show. */
  private String window(String key, String other) {
    return "%s OVER (%s order by %s %s %s)"
        .formatted(
            pick(
                "rank()",
                "dense_rank()",
                "count(*)",
                aggregate() + "(" + key + ")",
                "last_value(" + other + ")",
                "nth_value(" + other + ", 2)"),
            pick("", "PARTITION BY " + key),
            other,
            pick("", "DESC", "NULLS FIRST"),
            pick("", "", "RANGE CURRENT ROW", "RANGE BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING"));
  }

  private String from(List<String> outer, List<String> own, int depth) {
    var text = new StringBuilder("FROM ").append(item(outer, own, depth));
    for (int joins = random.nextInt(depth + 1); joins > 0; joins--) {
      List<String> left = List.copyOf(own);
      String kind = pick("INNER", "INNER", "LEFT", "LEFT", "RIGHT", "FULL");
      boolean lateral = kind.matches("INNER|LEFT") && random.nextInt(5) == 0;
      text.append(
          " %s JOIN %s ON "
              .formatted(
                  kind,
                  lateral
                      ? "LATERAL (%s) %s".formatted(rows(both(outer, left), 0), alias(own))
                      : item(outer, own, depth)));
      String equal = equality(left, own.getLast());
      if (withinOneKey) {
        text.append("%s.k = %s.k AND ".formatted(left.getFirst(), own.getLast()));
      }
      text.append(
          switch (random.nextInt(kind.equals("FULL") ? 3 : 5)) {
            case 0, 1 -> equal;
            case 2 -> equal + " AND " + equality(left, own.getLast());
            case 3 -> equal + " AND " + condition(both(outer, own), depth - 1);
            default -> condition(own, 0);
          });
    }
    List<String> conditions = new ArrayList<>();
    if (withinOneKey) {
      conditions.add(own.getFirst() + ".k = " + (outer.isEmpty() ? key : outer.getFirst() + ".k"));
    }
    if (!outer.isEmpty() && random.nextInt(3) > 0) {
      conditions.add(equality(outer, own.getFirst()));
    }
    if (random.nextBoolean()) {
      conditions.add(condition(both(outer, own), depth));
    }
    return text + (conditions.isEmpty() ? "" : " WHERE " + String.join(" AND ", conditions));
  }

  private String equality(List<String> left, String right) {
    return column(left) + " = " + column(List.of(right));
  }

  private String item(List<String> outer, List<String> own, int depth) {
    String item =
        depth > 0 && random.nextInt(4) == 0
            ? "(" + rows(outer, depth - 1) + ")"
            : !commons.isEmpty() && random.nextInt(3) == 0 ? commons.getFirst() : anyTable();
    return item + " " + alias(own);
  }

  private String alias(List<String> own) {
    own.add("x" + aliases++);
    return own.getLast();
  }

  private String condition(List<String> scope, int depth) {
    return switch (random.nextInt(depth > 0 ? 13 : 5)) {
      case 0 -> column(scope) + pick(" IS NULL", " IS NOT NULL");
      case 1 -> column(scope) + " = " + random.nextInt(4);
      case 2 -> "%s IN (%s, %s, 1)".formatted(column(scope), constant(), constant());
      case 3, 4 ->
          column(scope)
              + pick(comparison(), comparison(), " IS DISTINCT FROM ")
              + value(scope, depth);
      case 5, 6 -> "%s EXISTS (%s)".formatted(pick("", "NOT"), rows(scope, depth - 1));
      case 7, 8 ->
          column(scope)
              + pick(" IN ", " IN ", " NOT IN ", comparison() + pick("ANY ", "ALL "))
              + list(scope, 1, depth);
      case 9 ->
          "(%s, %s) %s IN %s"
              .formatted(column(scope), column(scope), pick("", "NOT"), list(scope, 2, depth));
      case 10 -> "(%s OR %s)".formatted(condition(scope, depth), condition(scope, 0));
      case 11 -> "(%s) IS %s".formatted(condition(scope, depth), pick("NULL", "NOT TRUE"));
      default -> condition(scope, depth) + " AND " + condition(scope, depth);
    };
  }

  private String list(List<String> scope, int width, int depth) {
    List<String> own = new ArrayList<>();
    String from = from(random.nextInt(3) == 0 ? scope : List.of(), own, depth - 1);
    return Stream.generate(() -> column(own))
        .limit(width)
        .collect(Collectors.joining(", ", "(SELECT ", " " + from + ")"));
  }

  private String value(List<String> scope, int depth) {
    return switch (random.nextInt(depth > 0 ? 10 : 9)) {
      case 0 -> random.nextInt(5) + " + 0";
      case 1 -> "coalesce(%s, 2)".formatted(column(scope));
      case 2 -> column(scope) + " + 1";
      case 9 -> {
        List<String> own = new ArrayList<>();
        String from = from(random.nextBoolean() ? scope : List.of(), own, 0);
        yield "(SELECT %s(%s) %s)".formatted(aggregate(), column(own), from);
      }
      default -> column(scope);
    };
  }

  private String column(List<String> scope) {
    return scope.get(random.nextInt(scope.size()))
        + "."
        + COLUMNS.get(random.nextInt(COLUMNS.size()));
  }

  private String constant() {
    return random.nextInt(4) == 0 ? "NULL" : String.valueOf(random.nextInt(6));
  }

  private String comparison() {
    return pick(" = ", " <> ", " < ", " >= ");
  }

  private String aggregate() {
    return pick("min", "max", "sum", "count");
  }

  private String anyTable() {
    int number = random.nextInt(TABLES);
    return table(withinOneKey && number == 2 ? 0 : number);
  }

  private String table(int number) {
    return "q" + seed + "_" + number;
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static List<String> both(List<String> first, List<String> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
