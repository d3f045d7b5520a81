package io.anabranch.system.statements;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/** Draws a table with a view, the statements of an application that uses them, and a migration. */
final class RandomTable {
  /**
   * A statement, with a value for each question mark.
   *
   * @param written the columns to which it gives values
   */
  record Use(String mark, String sql, List<Object> values, Set<String> written) {}

  /** A column that the migration computes from another. */
  record Fill(String column, String input, String value) {
    boolean onlyInputHasDefault() {
      return column.equals("c") && (input.equals("b") || input.equals("w"));
    }
  }

  private static final List<String> NUMBERS = List.of("a", "b", "c", "u");
  private static final List<String> TEXTS = List.of("s", "w");
  private static final List<String> ALL = List.of("a", "b", "c", "u", "s", "w", "e");

  private final Random random;
  private final String name;
  private final List<Fill> fills = new ArrayList<>();
  private List<Object> values = new ArrayList<>();
  private int uses;

  RandomTable(String name, Random random) {
    this.name = name;
    this.random = random;
  }

  String name() {
    return name;
  }

  List<Fill> fills() {
    return fills;
  }

  List<String> setUp() {
    return named(
        "CREATE TYPE @_mood AS ENUM ('calm', 'tense')",
        "CREATE SEQUENCE @_seq START 500",
        "CREATE TABLE @ (k int, id int, a int, b int DEFAULT 3, c int, u int, s text, w text DEFAULT 'plain', e @_mood, PRIMARY KEY (k, id))",
        "CREATE UNIQUE INDEX @_by_u ON @ (k, u)",
        "CREATE INDEX @_by_a ON @ (a)",
        "CREATE INDEX @_by_s ON @ (s) WHERE e = 'tense'",
        "CREATE VIEW @_view AS SELECT k, id FROM @",
        "INSERT INTO @ SELECT i % 2, i, i, i, i, i, 'row', 'row', 'calm' FROM generate_series(1, 6) i");
  }

  /** No column is touched twice, so that each step is valid. */
  List<String> migration() {
    List<String> free = new ArrayList<>(ALL);
    Collections.shuffle(free, random);
    List<String> steps = new ArrayList<>();
    if (random.nextBoolean()) {
      steps.add("DROP INDEX @_by_" + oneOf("a", "s", "u"));
    }
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      steps.addAll(step(free.removeLast(), free));
    }
    if (fills.isEmpty() && random.nextInt(10) == 0) {
      steps.add(
          oneOf(
              "ALTER TABLE @ RENAME TO @_new",
              "DROP VIEW @_view",
              "ALTER SEQUENCE @_seq RENAME TO @_next"));
    }
    return named(steps.toArray(String[]::new));
  }

  private List<String> step(String column, List<String> free) {
    String alter = "ALTER TABLE @ ";
    String added = "new_" + column;
    boolean number = NUMBERS.contains(column);
    String other =
        free.stream().filter(each -> each.equals("b") || each.equals("c")).findFirst().orElse(null);
    String value = number ? column + " * 2" : "length(" + column + "::text)";
    return switch (random.nextInt(14)) {
      case 0 -> List.of(alter + "RENAME " + column + " TO " + added);
      case 1 -> List.of(alter + "DROP " + column);
      case 2 ->
          List.of(
              alter
                  + "ADD "
                  + added
                  + oneOf(" int", " int NOT NULL DEFAULT 1", " uuid DEFAULT gen_random_uuid()"));
      case 3 ->
          List.of(
              alter + "ADD " + added + " int NOT NULL DEFAULT 1",
              alter + "ALTER " + added + " DROP DEFAULT");
      case 4 -> List.of(alter + "ALTER " + column + " SET NOT NULL");
      case 5 ->
          List.of(alter + "ALTER " + column + " SET NOT NULL, ALTER " + column + " DROP DEFAULT");
      case 6, 7 -> {
        if (!column.equals("e")) {
          fills.add(new Fill(added, column, value));
          yield List.of(alter + "ADD " + added + " bigint DEFAULT -1 USING " + value);
        }
        yield List.of("ALTER TYPE @_mood RENAME VALUE 'calm' TO 'still'");
      }
      case 8 -> {
        if (other != null && !column.equals("e")) {
          free.remove(other);
          fills.add(new Fill(other, column, value));
          yield List.of("UPDATE @ SET " + other + " = " + value);
        }
        yield List.of("ALTER TYPE @_mood ADD VALUE IF NOT EXISTS 'glad'");
      }
      case 9, 10 -> {
        if (column.equals("e")) {
          yield List.of("COMMENT ON COLUMN @.e IS 'mood'");
        }
        yield List.of(
            alter + "ALTER " + column + " DROP DEFAULT",
            alter
                + "ALTER "
                + column
                + " TYPE "
                + (number
                    ? oneOf("bigint", "numeric", "text")
                    : oneOf("varchar(200)", "int USING " + value)));
      }
      case 11 ->
          List.of(
              alter
                  + "ADD "
                  + added
                  + " text GENERATED ALWAYS AS (CASE WHEN "
                  + column
                  + " IS NULL THEN 'none' END) STORED");
      default -> {
        String drop = "DROP INDEX IF EXISTS @_by_" + column;
        yield column.equals("a") && random.nextBoolean()
            ? List.of(drop, "CREATE INDEX @_by_a_too ON @ (a, id)")
            : List.of(drop);
      }
    };
  }

  /** Each statement hits a row or adds one, and names itself by an alias. */
  Use use() {
    values = new ArrayList<>();
    String mark = name + "_use" + uses++ + "x";
    String from = "@ AS " + mark;
    String column = oneOf(ALL);
    String number = oneOf(NUMBERS);
    String text = oneOf(TEXTS);
    List<String> some = ALL.stream().filter(_ -> random.nextInt(3) > 0).toList();
    String output =
        oneOf("*", "id", column, number + " + 1 AS more", "upper(" + text + ") AS loud");
    String returning = oneOf("", "", " RETURNING " + oneOf("*", column));
    String row = " WHERE k = 1 AND id = 1";
    Set<String> written = Set.of();
    String sql;
    switch (random.nextInt(17)) {
      case 0 -> sql = "SELECT " + output + " FROM " + from + row;
      case 1 ->
          sql =
              "SELECT "
                  + output
                  + " FROM "
                  + from
                  + " WHERE "
                  + oneOf("", "k = 1 AND ")
                  + column
                  + " = "
                  + value(column);
      case 2 ->
          sql =
              "SELECT id FROM "
                  + from
                  + " WHERE "
                  + oneOf(
                      "a IN (%s, %s)".formatted(whole(), whole()),
                      "e = 'tense' AND s = 'words'",
                      "k = 1 AND u = " + whole(),
                      text + " LIKE 'wor%'");
      case 3 ->
          sql =
              "SELECT %1$s || 'tail' AS g, sum(%2$s) AS total FROM %3$s GROUP BY %1$s || 'tail' ORDER BY 2 LIMIT 7"
                  .formatted(text, number, from);
      case 4 ->
          sql = "SELECT %s.%s FROM %s JOIN @_view v USING (k, id)".formatted(mark, column, from);
      case 5 ->
          sql =
              "SELECT id AS %s, now() - interval '3 days' AS since, concat('n', id) AS label FROM @_view"
                  .formatted(mark);
      case 6 -> sql = "SELECT nextval('@_seq') AS " + mark;
      case 7 ->
          sql = "DELETE FROM " + from + " WHERE " + number + " = " + value(number) + returning;
      case 8, 9, 10 -> {
        written = Set.of(column);
        String set = column + " = " + (random.nextInt(5) == 0 ? "NULL" : value(column));
        sql = "UPDATE " + from + " SET " + set + row;
        sql =
            random.nextInt(4) == 0
                ? "WITH done AS (" + sql + " RETURNING id) SELECT count(*) FROM done"
                : sql + returning;
      }
      case 11, 12 -> {
        written = Set.copyOf(some);
        sql =
            insert(from, some)
                + " VALUES (1, 100"
                + valuesOf(some)
                + ")"
                + oneOf("", " ON CONFLICT (k, u) DO NOTHING")
                + returning;
      }
      case 13 -> {
        written = Set.of(number);
        sql = insert(from, List.of(number)) + " SELECT k, id + 100, id + 4000 FROM @";
      }
      case 14 -> {
        written = Set.copyOf(ALL);
        sql = "INSERT INTO " + from + " VALUES (1, 100" + valuesOf(ALL) + ")";
      }
      case 15 -> {
        written = Set.copyOf(some);
        sql =
            insert(from, some)
                + " VALUES (1, 100"
                + valuesOf(some)
                + "), (0, 101"
                + valuesOf(some)
                + ")";
      }
      default ->
          sql =
              "SELECT id FROM "
                  + from
                  + " WHERE EXISTS (SELECT FROM @ o WHERE o.k = 1 AND o.id = 1 AND o.%s IS NOT NULL)"
                      .formatted(column);
    }
    return new Use(mark, named(sql).getFirst(), values, written);
  }

  private static String insert(String into, List<String> columns) {
    return "INSERT INTO "
        + into
        + " (k, id"
        + columns.stream().map(each -> ", " + each).collect(Collectors.joining())
        + ")";
  }

  private String valuesOf(List<String> columns) {
    return columns.stream().map(column -> ", " + value(column)).collect(Collectors.joining());
  }

  private String value(String column) {
    if (column.equals("e")) {
      return oneOf("'calm'", "'tense'");
    }
    Object value = NUMBERS.contains(column) ? (Object) whole() : "secret" + whole();
    if (random.nextInt(3) == 0) {
      values.add(value);
      return "?";
    }
    return value instanceof String ? "'" + value + "'" : value.toString();
  }

  private int whole() {
    return 7_770_000 + random.nextInt(10_000);
  }

  private List<String> named(String... statements) {
    return List.of(statements).stream().map(sql -> sql.replace("@", name)).toList();
  }

  private String oneOf(String... choices) {
    return oneOf(List.of(choices));
  }

  private String oneOf(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
