package io.anabranch.system.edits;

import io.anabranch.system.edits.Migration.Kind;
import io.anabranch.system.edits.Timeline.Field;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;

/**
 * Draws migrations whose results depend on their order and on the values in between, and writes
 * that use up each type's digits and length.
 */
final class RandomMigrations {
  private static final String VARCHAR_3 = "character varying(3)";
  private static final String VARCHAR_10 = "character varying(10)";
  private static final String TIMESTAMP = "timestamp without time zone";
  private static final String TIMESTAMPTZ = "timestamp with time zone";

  /** Each type widens to the next of its list. */
  private static final List<List<String>> LADDERS =
      List.of(
          List.of("integer", "bigint"),
          List.of("numeric(8,2)", "numeric(10,4)", "numeric"),
          List.of(VARCHAR_3, VARCHAR_10, "text"),
          List.of("timestamp(0) without time zone", TIMESTAMP));

  private static final List<String> NUMBERS =
      List.of("integer", "integer", "bigint", "numeric(8,2)", "numeric(10,4)", "double precision");
  private static final List<String> TEXTS = List.of(VARCHAR_3, VARCHAR_10, "text", "character(4)");
  private static final List<String> TIMES =
      List.of("timestamp(0) without time zone", TIMESTAMP, TIMESTAMPTZ, "date");

  private final RandomSql random;
  private int lastNumber;

  RandomMigrations(RandomSql random) {
    this.random = random;
  }

  /** Returns the migrations that give the table its first columns. */
  List<Migration> setUp() {
    List<Migration> columns = new ArrayList<>();
    for (int count = 3 + random.below(2); count > 0; count--) {
      columns.add(add(random.below(4) == 0 ? anyType() : random.oneOf(LADDERS).getFirst()));
    }
    return columns;
  }

  /** Draws an edit, which may be invalid. */
  Migration edit(List<Field> fields) {
    if (fields.isEmpty()) {
      return add(anyType());
    }
    // New columns are the likeliest to be built on.
    Field field = random.below(3) == 0 ? fields.getLast() : random.oneOf(fields);
    String alter = "ALTER COLUMN " + ref(field);
    return switch (random.below(24)) {
      case 0, 1, 2 -> add(anyType());
      case 3, 4, 5, 6 -> fill(field, fields);
      case 7, 8, 9, 10 -> widen(field);
      case 11, 12, 13 -> retype(field, field.type(), " USING " + computed(field.type(), fields));
      case 14, 15 -> convert(field);
      case 16 -> generate(field, fields);
      case 17, 18 ->
          fields.stream()
              .filter(Field::generated)
              .findFirst()
              .map(RandomMigrations::dropExpression)
              .orElseGet(() -> generate(field, fields));
      case 19 ->
          new Migration(
              Kind.DEFAULT,
              field.column(),
              "",
              alter
                  + (random.below(4) == 0
                      ? " DROP DEFAULT"
                      : " SET DEFAULT " + constant(field.type())));
      case 20 -> {
        String name = newName();
        yield new Migration(
            Kind.RENAME, field.column(), name, "RENAME COLUMN " + ref(field) + " TO " + name);
      }
      case 21 -> new Migration(Kind.DROP, field.column(), "", "DROP COLUMN " + ref(field));
      case 22 -> throughTemporary(field, fields);
      default -> random.below(2) == 0 ? rekey() : addRandom();
    };
  }

  Migration generate(Field input, List<Field> fields) {
    String name = newName();
    String type = random.oneOf(family(input.type()));
    String value = computed(type, fields.stream().filter(field -> !field.generated()).toList());
    return new Migration(
        Kind.GENERATE,
        name,
        value,
        "ADD COLUMN %s %s GENERATED ALWAYS AS (%s) STORED".formatted(name, type, value));
  }

  static Migration rekey() {
    return new Migration(Kind.REKEY, "n", "", "DROP CONSTRAINT t_pkey, ADD PRIMARY KEY (k, n)");
  }

  Migration addRandom() {
    String name = newName();
    return new Migration(
        Kind.ADD, name, "", "ADD COLUMN " + name + " uuid DEFAULT gen_random_uuid()");
  }

  private Migration add(String type) {
    String name = newName();
    String rest = random.below(3) == 0 ? "" : " DEFAULT " + constant(type);
    return new Migration(Kind.ADD, name, "", "ADD COLUMN " + name + " " + type + rest);
  }

  private Migration fill(Field like, List<Field> fields) {
    String name = newName();
    String type = random.oneOf(family(like.type()));
    return new Migration(
        Kind.ADD,
        name,
        "",
        "ADD COLUMN %s %s USING %s".formatted(name, type, computed(type, fields)));
  }

  private static Migration dropExpression(Field field) {
    return new Migration(
        Kind.DROP_EXPRESSION,
        field.column(),
        "",
        "ALTER COLUMN " + ref(field) + " DROP EXPRESSION");
  }

  private Migration widen(Field field) {
    return LADDERS.stream()
        .filter(ladder -> ladder.contains(field.type()) && !ladder.getLast().equals(field.type()))
        .map(ladder -> retype(field, ladder.get(ladder.indexOf(field.type()) + 1), ""))
        .findFirst()
        .orElseGet(() -> convert(field));
  }

  /** Converts a column to a type that it does not widen to. */
  private Migration convert(Field field) {
    // A random value could no longer be recognised once it was text.
    String type =
        random.below(5) == 0 && !field.type().equals("uuid")
            ? "text"
            : random.oneOf(family(field.type()));
    boolean skipsRungs =
        LADDERS.stream()
            .anyMatch(ladder ->
                ladder.contains(field.type())
                    && ladder.indexOf(type) > ladder.indexOf(field.type()));
    if (skipsRungs) {
      return widen(field);
    }
    String using =
        TEXTS.contains(type) && random.below(2) == 0 ? " USING " + ref(field) + "::" + type : "";
    Migration conversion = retype(field, type, using);
    return List.of(type, field.type()).contains(TIMESTAMPTZ)
        ? conversion.inZone(random.oneOf(List.of("UTC", "America/New_York", "Etc/GMT-9")))
        : conversion;
  }

  private static Migration retype(Field field, String type, String using) {
    return new Migration(
        Kind.RETYPE, field.column(), type, "ALTER COLUMN " + ref(field) + " TYPE " + type + using);
  }

  private Migration throughTemporary(Field field, List<Field> fields) {
    String name = "tmp_" + newName();
    String type = random.oneOf(family(field.type()));
    return new Migration(
        Kind.RETYPE,
        field.column(),
        field.type(),
        "ADD COLUMN %s %s USING %s".formatted(name, type, computed(type, fields)),
        "ALTER COLUMN %s TYPE %s USING %s::%2$s".formatted(ref(field), field.type(), name),
        "DROP COLUMN " + name);
  }

  /** Returns an expression that can be stored in a type. */
  private String computed(String type, List<Field> fields) {
    List<String> family = family(type);
    List<Field> alike =
        fields.stream().filter(field -> family(field.type()).equals(family)).toList();
    if (alike.isEmpty()) {
      return constant(type);
    }
    Field input = random.below(3) == 0 ? alike.getLast() : random.oneOf(alike);
    String first = ref(input) + (random.below(3) == 0 ? "::" + input.type() : "");
    String second = ref(random.oneOf(alike));
    String either = "coalesce(" + first + "," + second + ")";
    if (family.equals(NUMBERS)) {
      return random.oneOf(
          List.of(first, either, first + " * 3", first + " / 2", first + " + " + second));
    }
    if (family.equals(TEXTS)) {
      String any =
          ref(random.oneOf(fields.stream().filter(field -> !field.type().equals("uuid")).toList()));
      String text =
          random.oneOf(
              List.of(
                  first, either, "upper(" + first + ")", first + " || " + second, any + "::text"));
      return type.equals("text") ? text : "(" + text + ")::" + type;
    }
    return family.equals(TIMES)
        ? random.oneOf(List.of(first, either, first + " + interval '90 minutes'"))
        : either;
  }

  private static List<String> family(String type) {
    return Stream.of(NUMBERS, TEXTS, TIMES)
        .filter(family -> family.contains(type.equals("numeric") ? "integer" : type))
        .findFirst()
        .orElse(List.of(type));
  }

  /** Draws a write that gives values to some of a row's columns. */
  Timeline.RowWrite write(List<Field> fields, int row, boolean isInsert, int id) {
    SequencedMap<String, String> values = new LinkedHashMap<>();
    values.put("z", "0");
    if (isInsert) {
      values.putAll(Map.of("k", "" + id % 3, "id", "" + id, "n", "" + row));
    }
    for (Field field : fields) {
      if (!field.generated() && !field.type().equals("uuid") && random.below(3) > 0) {
        values.put(field.name(), random.below(10) == 0 ? "NULL" : value(field.type()));
      }
    }
    return new Timeline.RowWrite(row, isInsert, values);
  }

  /** Returns a constant that may have more digits than its type keeps. */
  private String constant(String type) {
    return family(type).equals(NUMBERS) && random.below(2) == 0 ? value("numeric") : value(type);
  }

  private String value(String type) {
    if (type.equals("uuid")) {
      return "NULL";
    }
    if (TEXTS.contains(type)) {
      int limit = type.equals(VARCHAR_3) ? 3 : type.equals("character(4)") ? 4 : 8;
      String text = "abcdefgh".substring(random.below(3)) + "xy";
      return "'"
          + text.substring(0, 1 + random.below(limit - 1))
          + (random.below(4) == 0 ? " " : random.below(10))
          + "'";
    }
    if (TIMES.contains(type)) {
      // New York's clocks skipped an hour on the first of these days, and repeated one on the
      // second.
      return "'%s 0%d:30:00.%d'"
          .formatted(
              random.oneOf(List.of("2024-03-10", "2024-11-03")),
              random.below(8),
              random.below(999));
    }
    return (random.below(420) - 20)
        + (type.endsWith("int") || type.equals("integer")
            ? ""
            : "." + (10_000 + random.below(89_999)));
  }

  private String anyType() {
    return random.oneOf(random.oneOf(List.of(NUMBERS, NUMBERS, TEXTS, TEXTS, TIMES)));
  }

  private String newName() {
    return "c" + ++lastNumber;
  }

  private static String ref(Field field) {
    return "{" + field.column() + "}";
  }
}
