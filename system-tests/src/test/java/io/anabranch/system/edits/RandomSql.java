package io.anabranch.system.edits;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.type.Casts;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Binder;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.syntax.Term;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Draws tables, edits and writes from a seed. Names come from small pools so that they collide, and
 * some edits are invalid on purpose. A table's first two columns always identify its rows.
 */
final class RandomSql {
  private static final List<String> TYPES =
      List.of(
          "smallint",
          "integer",
          "integer",
          "bigint",
          "numeric(8,2)",
          "numeric",
          "text",
          "text",
          "varchar(12)",
          "varchar(3)",
          "char(4)",
          "boolean",
          "date",
          "timestamp",
          "double precision",
          "jsonb");
  private static final List<String> COLUMN_NAMES =
      List.of("a", "b", "c", "d", "e", "f", "g", "h", "\"Mixed\"", "\"order\"");

  private final SplittableRandom random;
  private final boolean loosens;

  private int lastRowId;

  RandomSql(long seed) {
    this.random = new SplittableRandom(seed);
    this.loosens = seed < 0;
  }

  /** Adds some negative seeds. Those often drop keys, and add checks that are NOT VALID. */
  static IntStream withLoosening(IntStream seeds) {
    return seeds.flatMap(seed -> seed % 3 == 0 ? IntStream.of(seed, ~seed) : IntStream.of(seed));
  }

  int below(int bound) {
    return random.nextInt(bound);
  }

  <T> T oneOf(List<T> choices) {
    return choices.get(below(choices.size()));
  }

  private String oneOf(String... choices) {
    return oneOf(List.of(choices));
  }

  String createTable(String name) {
    String columns =
        COLUMN_NAMES.stream()
            .limit(2 + below(4))
            .map(this::columnDefinition)
            .collect(Collectors.joining(", "));
    return "CREATE TABLE %s (k integer, id integer, %s, PRIMARY KEY (k, id))"
        .formatted(name, columns);
  }

  String edit(Schema schema) {
    return loosens ? editOfRules(schema) : commonEdit(schema);
  }

  private String commonEdit(Schema schema) {
    Table table = oneOf(schema.tables());
    String alter = "ALTER TABLE " + table.name() + " ";
    return switch (below(30)) {
      case 0 ->
          below(3) == 0 && schema.tables().size() > 1
              ? "DROP TABLE " + table.name()
              : createTable(oneOf("t3", "t4"));
      case 1 -> alter + "RENAME TO " + oneOf("t1", "t2", "t3", "i1");
      case 2, 3, 4 ->
          alter
              + "RENAME COLUMN "
              + name(oneOf(table.visibleColumns()))
              + " TO "
              + oneOf(COLUMN_NAMES);
      case 5, 6, 7 -> createIndex(table);
      case 8 -> "DROP INDEX " + oneOf("", "IF EXISTS ") + someIndex(table);
      case 9 -> "ALTER INDEX " + someIndex(table) + " RENAME TO " + indexName();
      case 10 -> alter + (table.hasPrimaryKey() ? dropKey(table) + ", " : "") + addKey(table);
      case 11, 12 -> {
        Column input = oneOf(table.visibleColumns());
        yield alter
            + "ADD COLUMN %s %s USING %s"
                .formatted(oneOf(COLUMN_NAMES), input.type(), computed(input, table));
      }
      case 13, 14 -> alter + action(table) + ", " + action(table);
      default -> alter + action(table);
    };
  }

  /** Draws any edit, but often one that adds or drops the key, or of a check that is NOT VALID. */
  private String editOfRules(Schema schema) {
    Table table = oneOf(schema.tables());
    String alter = "ALTER TABLE " + table.name() + " ";
    return switch (below(10)) {
      case 0, 1 -> alter + (table.hasPrimaryKey() ? dropKey(table) : addKey(table));
      case 2, 3 ->
          alter
              + "ADD CONSTRAINT %s CHECK (%s) NOT VALID"
                  .formatted(oneOf("c1", "c2"), condition(oneOf(table.visibleColumns())));
      case 4 -> alter + "VALIDATE CONSTRAINT " + oneOf("c1", "c2");
      default -> commonEdit(schema);
    };
  }

  private static String dropKey(Table table) {
    return "DROP CONSTRAINT " + table.primaryKey().name();
  }

  private String addKey(Table table) {
    return "ADD PRIMARY KEY (" + newKey(table) + ")";
  }

  /** Draws an edit that needs no copy. It often gives a new column the name of a dropped one. */
  String editInPlace(Table table) {
    String alter = "ALTER TABLE " + table.name() + " ";
    int count = table.visibleColumns().size();
    Column column = oneOf(table.visibleColumns());
    int choice = below(5);
    if (choice < 2 && count > 3) {
      String name = name(table.visibleColumns().get(2 + below(count - 2)));
      return alter + "DROP COLUMN " + name + oneOf("", ", ADD COLUMN " + columnDefinition(name));
    }
    return choice == 2 && (column.type().isInteger() || column.type().kind() == Type.Kind.VARCHAR)
        ? alter
            + "ALTER COLUMN %s TYPE %s"
                .formatted(name(column), column.type().isText() ? "text" : "bigint")
        : alter + "ADD COLUMN IF NOT EXISTS " + columnDefinition(oneOf(COLUMN_NAMES));
  }

  private String action(Table table) {
    Column column =
        table.visibleColumns().size() > 2
            ? oneOf(table.visibleColumns().subList(2, table.visibleColumns().size()))
            : null;
    if (column == null) {
      return "ADD COLUMN " + columnDefinition(oneOf(COLUMN_NAMES));
    }
    String alter = "ALTER COLUMN " + name(column) + " ";
    String type = oneOf(TYPES);
    return switch (below(19)) {
      case 0, 1, 2 ->
          "ADD COLUMN " + oneOf("", "IF NOT EXISTS ") + columnDefinition(oneOf(COLUMN_NAMES));
      case 3 ->
          "ADD COLUMN %s %s GENERATED ALWAYS AS (%s) STORED"
              .formatted(oneOf(COLUMN_NAMES), column.type(), computed(column, table));
      case 4, 5 -> "DROP COLUMN " + name(column) + oneOf("", " CASCADE");
      case 6, 7 ->
          alter
              + "TYPE "
              + (column.type().isInteger() ? "bigint" : column.type().isText() ? "text" : type);
      case 8 -> alter + "TYPE " + type + oneOf("", " USING " + name(column) + "::" + type);
      case 9, 10 -> alter + "TYPE " + column.type() + " USING " + computed(column, table);
      case 11 -> "ALTER COLUMN " + name(table.visibleColumns().get(below(2))) + " TYPE bigint";
      case 12 -> alter + oneOf("SET", "DROP") + " NOT NULL";
      case 13, 14 -> alter + oneOf("DROP DEFAULT", "SET DEFAULT " + value(column.type()));
      case 15 ->
          "ADD "
              + oneOf("", "CONSTRAINT " + oneOf("c1", "c2") + " ")
              + "CHECK ("
              + condition(column)
              + ")";
      case 16 ->
          "ADD UNIQUE (%s, %s)"
              .formatted(
                  oneOf(name(table.visibleColumns().getFirst()), rowKey(table)), name(column));
      case 17 -> alter + "DROP EXPRESSION IF EXISTS";
      default ->
          "DROP CONSTRAINT "
              + (table.checks().isEmpty()
                  ? "IF EXISTS c1"
                  : SqlPrinter.identifier(oneOf(table.checks()).name()));
    };
  }

  private String newKey(Table table) {
    String extra = below(2) == 0 ? "" : ", " + name(table.visibleColumns().getLast());
    return name(table.visibleColumns().get(1))
        + ", "
        + name(table.visibleColumns().getFirst())
        + extra;
  }

  private String createIndex(Table table) {
    Column column = oneOf(table.visibleColumns());
    String part =
        oneOf(name(column), name(column), "(" + computed(column, table) + ")")
            + oneOf("", "", " DESC", " NULLS FIRST");
    boolean unique = below(4) == 0;
    return "CREATE %sINDEX %s ON %s (%s)%s"
        .formatted(
            unique ? "UNIQUE " : "",
            oneOf("", indexName()),
            table.name(),
            unique ? name(table.visibleColumns().getFirst()) + ", " + part : part,
            oneOf("", "", " WHERE " + condition(oneOf(table.visibleColumns()))));
  }

  private String indexName() {
    return oneOf("i1", "i2", "i3");
  }

  private String someIndex(Table table) {
    return table.indexes().isEmpty()
        ? indexName()
        : SqlPrinter.identifier(oneOf(table.indexes()).name());
  }

  private String columnDefinition(String name) {
    String type = oneOf(TYPES);
    String value = value(Binder.type(((Term.Cast) Parser.parseTerm("0::" + type)).type()));
    return name + " " + type + oneOf("", "", " DEFAULT " + value, " NOT NULL DEFAULT " + value);
  }

  /** Returns an expression that can be stored in a column of the input's type. */
  private String computed(Column input, Table table) {
    String name = name(input);
    String other =
        name(
            oneOf(
                table.visibleColumns().stream()
                    .filter(column -> column.type().equals(input.type()))
                    .toList()));
    String either = "coalesce(%s, %s)".formatted(name, oneOf(other, value(input.type())));
    if (Casts.Category.of(input.type().kind()) == Casts.Category.NUMBER) {
      return oneOf(either, name + " * 3", name + " / 2", "abs(" + name + ") + " + other);
    }
    if (input.type().isText()) {
      return oneOf(either, "upper(" + name + ")", "left(" + name + " || " + other + ", 3)");
    }
    return oneOf(either, "CASE WHEN " + condition(input) + " THEN " + other + " END");
  }

  String condition(Column column) {
    String name = name(column);
    return oneOf(
        name + " IS NOT NULL",
        name + " <> " + value(column.type()),
        name + " >= " + value(column.type()),
        "%s NOT IN (%s, %s)".formatted(name, value(column.type()), value(column.type())));
  }

  String value(Type type) {
    return switch (type.kind()) {
      case SMALLINT, INTEGER, BIGINT -> Integer.toString(random.nextInt(-20, 400));
      case NUMERIC, DOUBLE, REAL -> random.nextInt(-20, 400) + oneOf(".25", ".50", ".75");
      case BOOLEAN -> oneOf("true", "false");
      case DATE -> "'2031-0" + (1 + below(9)) + "-1" + below(10) + "'";
      case TIMESTAMP -> "'2031-0" + (1 + below(9)) + "-10 1" + below(10) + ":30:00'";
      case JSONB -> oneOf("'" + below(50) + "'", "'{\"n\": " + below(50) + "}'");
      default -> "'" + oneOf("", "", "", "x", "é", "''") + below(100) + "'";
    };
  }

  private String valueOrNull(Column column) {
    return !column.notNull() && below(12) == 0 ? "NULL" : value(column.type());
  }

  /** One statement, and the id of the one row that it can touch. */
  record RowWrite(int id, String sql) {}

  RowWrite insert(Table table) {
    return insert(table, ++lastRowId);
  }

  RowWrite insert(Table table, int id) {
    List<Column> columns = writable(table);
    return new RowWrite(
        id,
        "INSERT INTO %s (%s%s) VALUES (%d, %d%s)"
            .formatted(
                table.name(),
                rowKey(table),
                columns.stream().map(column -> ", " + name(column)).collect(Collectors.joining()),
                id % 7,
                id,
                columns.stream()
                    .map(column -> ", " + valueOrNull(column))
                    .collect(Collectors.joining())));
  }

  RowWrite write(Table table) {
    int id = 1 + below(lastRowId + 1);
    int kind = below(6);
    if (kind == 0) {
      return new RowWrite(id, "DELETE FROM " + table.name() + whereRow(table, id));
    }
    if (kind < 3 || writable(table).isEmpty()) {
      return insert(table);
    }
    return update(table, id);
  }

  private RowWrite update(Table table, int id) {
    Column column = oneOf(writable(table));
    return new RowWrite(
        id,
        "UPDATE %s SET %s = %s%s"
            .formatted(table.name(), name(column), valueOrNull(column), whereRow(table, id)));
  }

  /** Returns a write to one row, whether or not it exists. */
  String write(Table table, int id, boolean mayInsert) {
    int kind = below(6);
    if (kind < 2 && mayInsert) {
      return insert(table, id).sql();
    }
    return kind == 2 || writable(table).isEmpty()
        ? "DELETE FROM " + table.name() + whereRow(table, id)
        : update(table, id).sql();
  }

  static String whereRow(Table table, int id) {
    return " WHERE " + name(table.visibleColumns().get(1)) + " = " + id;
  }

  static String rowKey(Table table) {
    return name(table.visibleColumns().getFirst()) + ", " + name(table.visibleColumns().get(1));
  }

  static List<Column> writable(Table table) {
    return table.visibleColumns().stream()
        .skip(2)
        .filter(column -> column.generated() == null)
        .toList();
  }

  static String name(Column column) {
    return SqlPrinter.identifier(column.name());
  }

  /** Of two wrong actions in one statement, either may be reported. */
  static boolean mayFailEitherWay(String sql, String state, String otherState) {
    return sql.matches(".*, (ADD|DROP|ALTER) .*")
        && !state.equals(Session.SUCCESS)
        && !otherState.equals(Session.SUCCESS);
  }

  /** Draws up to so many statements, each a template with one choice for each of its markers. */
  static List<String> fromTemplates(
      SplittableRandom random,
      List<String> templates,
      Map<String, List<String>> choices,
      int most) {
    return Stream.generate(
            () -> {
              String sql = templates.get(random.nextInt(templates.size()));
              for (var choice : choices.entrySet()) {
                sql =
                    sql.replace(
                        choice.getKey(),
                        choice.getValue().get(random.nextInt(choice.getValue().size())));
              }
              return sql;
            })
        .limit(random.nextInt(most + 1))
        .toList();
  }
}
