package io.anabranch.system.edits;

import java.util.List;
import java.util.Random;
import java.util.function.Supplier;

/** Draws DDL and updates for one table. Some are not valid, which PostgreSQL then says. */
final class RandomUpdates {
  static final String TABLE =
      """
      CREATE TYPE @_kind AS ENUM ('x', 'y');
      CREATE TABLE @ (id int PRIMARY KEY, a int NOT NULL, b int CONSTRAINT k0 CHECK (b < 500), c int,
        s varchar(8), e @_kind, g int GENERATED ALWAYS AS (c * 2) STORED)
      """;

  private final Random random;

  RandomUpdates(Random random) {
    this.random = random;
  }

  /**
   * Returns a row, which only if it is wild has the values that the constraints and divisions mind.
   */
  String insert(int id, boolean wild) {
    Supplier<String> number =
        () -> wild && random.nextInt(3) == 0 ? pick("NULL", "0", "-4", "450") : digit();
    return "INSERT INTO @ VALUES (%d, coalesce(%s, 0), %s, %s, %s, %s)"
        .formatted(
            id,
            number.get(),
            number.get(),
            number.get(),
            wild ? pick("NULL", "'longest'", "'p'") : pick("'p'", "'q'"),
            pick("'x'", "'y'", "NULL"));
  }

  /** Returns statements that belong together. */
  List<String> next() {
    String column = number();
    String check = "k" + random.nextInt(3);
    return switch (random.nextInt(24)) {
      case 0 ->
          alter("ADD " + pick("d", "f") + " int " + pick("", "DEFAULT 3", "NOT NULL DEFAULT 0"));
      case 1 -> alter(pick("DROP g", "ALTER g DROP EXPRESSION", "DROP " + column + " CASCADE"));
      case 2 -> alter("RENAME " + column + " TO " + number());
      case 3 ->
          alter(
              "ALTER "
                  + column
                  + " TYPE "
                  + pick("bigint", "numeric(8, 1)", "int USING " + column + " + 1"));
      case 4 -> alter("ALTER " + column + pick(" SET DEFAULT 6", " DROP DEFAULT"));
      case 5 -> List.of("CREATE INDEX ON @ (" + column + ")");
      case 6 -> alter("ADD CHECK (%s < 400) NOT VALID".formatted(column));
      case 7 -> alter("ADD CHECK (%s + %s > -3)".formatted(column, pick(number(), "g")));
      case 8 ->
          List.of(
              "ALTER TABLE @ ALTER " + column + " SET NOT NULL",
              "UPDATE @ SET %1$s = 1 WHERE %1$s IS NULL".formatted(column));
      case 9 ->
          List.of(
              "UPDATE @ SET %1$s = 1 WHERE %1$s IS NULL".formatted(column),
              "ALTER TABLE @ ALTER " + column + " SET NOT NULL");
      case 10 ->
          List.of(
              "UPDATE @ SET %1$s = %1$s + 100".formatted(column),
              "UPDATE @ SET %1$s = %1$s - 100".formatted(column));
      case 11 -> List.of("UPDATE @ SET b = b + 100", "ALTER TABLE @ DROP CONSTRAINT " + check);
      case 12 ->
          List.of(
              "ALTER TABLE @ ALTER a DROP NOT NULL",
              "UPDATE @ SET a = " + value(),
              "UPDATE @ SET a = coalesce(a, 2)",
              "ALTER TABLE @ ALTER a SET NOT NULL");
      case 13 ->
          List.of(
              "ALTER TABLE @ ADD spare text",
              "UPDATE @ SET spare = s || " + value() + where(),
              "ALTER TABLE @ DROP s",
              "ALTER TABLE @ RENAME spare TO s");
      case 14 ->
          List.of("UPDATE @ SET s = " + pick("s || 'ab'", "upper(s)", "e", column) + where());
      case 15 -> List.of("UPDATE @ SET e = " + pick("'x'", "'y'", "NULL") + where());
      case 16 -> List.of("ALTER TYPE @_kind ADD VALUE 'z'");
      case 17 -> List.of("UPDATE @ SET " + column + " = DEFAULT" + where());
      case 20 ->
          List.of(
              "ALTER TABLE @ ADD CONSTRAINT %s CHECK (%s <> 0)".formatted(check, column),
              "UPDATE @ SET " + number() + " = " + value() + where(),
              "ALTER TABLE @ DROP CONSTRAINT " + check);
      case 18, 19 ->
          List.of(
              "UPDATE @ AS t SET %s = t.%s, %s = %s%s"
                  .formatted(column, number(), number(), value(), where()));
      default -> List.of("UPDATE @ SET " + column + " = " + value() + where());
    };
  }

  private static List<String> alter(String action) {
    return List.of("ALTER TABLE @ " + action);
  }

  private String value() {
    return pick(
        digit(),
        number(),
        "g",
        "length(s)",
        "(%s + %s)".formatted(number(), number()),
        "(60 / %s)".formatted(number()),
        "coalesce(%s, id)".formatted(number()));
  }

  private String where() {
    return pick(
        "",
        "",
        " WHERE %s > %s".formatted(number(), digit()),
        " WHERE %s IS NULL OR s = 'p'".formatted(number()),
        " WHERE id % 2 = 0 AND e = 'x'");
  }

  private String number() {
    return pick("a", "a", "b", "b", "c", "c", "d", "f");
  }

  private String digit() {
    return String.valueOf(1 + random.nextInt(9));
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
