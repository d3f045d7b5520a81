package io.anabranch.sql.print;

import com.google.common.collect.Streams;
import io.anabranch.model.change.EnumVersions;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.SchemaObject;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.SequenceCalls;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TablePlacement;
import io.anabranch.model.type.EnumType;
import io.anabranch.model.type.Type;
import io.anabranch.sql.bind.Retyping;
import io.anabranch.sql.parse.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes schema objects as SQL that both PostgreSQL and Anabranch read. */
public final class SqlPrinter {
  private SqlPrinter() {}

  /** Returns a script that creates every object, on PostgreSQL as on Anabranch. */
  public static String schema(Schema schema) {
    return schema(schema, _ -> List.of());
  }

  /** Does the same, with further statements after each table. */
  public static String schema(Schema schema, Function<Table, List<String>> afterTable) {
    List<String> comments =
        SchemaObject.allOf(schema)
            .flatMap(object ->
                Stream.ofNullable(schema.comments().get(object.id()))
                    .map(text -> comment(object, text)))
            .toList();
    return Streams.concat(
            Stream.of(
                lines(
                    schema.namespaces().stream()
                        .map(name -> "CREATE SCHEMA " + identifier(name))
                        .toList())),
            Stream.of(lines(schema.types().stream().map(SqlPrinter::createType).toList())),
            Stream.of(lines(DefinitionPrinter.beforeTables(schema))),
            tables(schema, afterTable).stream(),
            Stream.of(lines(DefinitionPrinter.afterTables(schema))),
            Stream.of(lines(Reference.allOf(schema).stream().map(KeyPrinter::add).toList())),
            new ViewPrinter(schema).createAll().stream().map(view -> lines(List.of(view))),
            Stream.of(lines(comments)))
        .filter(part -> !part.isEmpty())
        .collect(Collectors.joining("\n"));
  }

  /** Returns the part of that script which creates one table, with its types and foreign keys. */
  public static String table(Schema schema, Table table) {
    return schema(
            new Schema(0, List.of(table.withForeignKeys(List.of())))
                .withTypes(EnumVersions.usedBy(table).distinct().toList())
                .withDefinitions(usedBy(table, schema)))
        + lines(
            table.foreignKeys().stream()
                .map(key -> KeyPrinter.add(new Reference(table, key, schema.table(key.parent()))))
                .toList());
  }

  private static List<Definition> usedBy(Table table, Schema schema) {
    return table.columns().stream()
        .<Definition>flatMap(column ->
            Stream.concat(
                Stream.ofNullable(column.domain()),
                SequenceCalls.usedBy(column)
                    .flatMap(name -> schema.find(Sequence.class, name).stream())
                    .map(sequence -> sequence.withOwner(null))))
        .distinct()
        .toList();
  }

  public static String createType(EnumType type) {
    return "CREATE TYPE "
        + identifier(type.name())
        + " AS ENUM "
        + type.labels().stream()
            .map(label -> literal(label.text()))
            .collect(Collectors.joining(", ", "(", ")"));
  }

  /** Returns the statement that sets a comment, or with an empty text removes it. */
  public static String comment(SchemaObject object, String text) {
    String name = identifier(object.name());
    String table = object.table() == null ? "" : name(object.table());
    String target =
        switch (object.kind()) {
          case TYPE, TABLE, INDEX, VIEW ->
              object.table() == null ? name : nameBeside(object.table(), object.name());
          case SEQUENCE, DOMAIN -> FullNames.of(object.namespace(), object.name());
          case COLUMN -> table + "." + name;
          case CONSTRAINT -> name + " ON " + table;
        };
    return "COMMENT ON "
        + object.kind()
        + " "
        + target
        + " IS "
        + (text.isEmpty() ? "NULL" : literal(text));
  }

  /** PostgreSQL ignores the setting. A schema whose tables are all sharded does without it. */
  private static List<String> tables(Schema schema, Function<Table, List<String>> afterTable) {
    boolean saysPlacement =
        schema.tables().stream().anyMatch(table -> table.placement() == TablePlacement.SINGLE);
    List<String> parts = new ArrayList<>();
    TablePlacement said = null;
    for (Table table : schema.tables()) {
      if (saysPlacement && table.placement() != said) {
        said = table.placement();
        parts.add("SET anabranch.placement = " + literal(said.label()) + ";\n");
      }
      parts.add(shardKeyRemark(table) + script(table) + lines(afterTable.apply(table)));
    }
    if (saysPlacement) {
      parts.add("RESET anabranch.placement;\n");
    }
    return parts;
  }

  /** Says in a few words where a table's rows live. */
  public static String placement(Table table) {
    return table.placement() == TablePlacement.SINGLE
        ? "single shard"
        : "sharded by " + identifier(table.column(table.shardKey()).name());
  }

  private static String shardKeyRemark(Table table) {
    return table.placement() == TablePlacement.SINGLE
        ? ""
        : "-- " + placement(table).replaceAll("\\R", " ") + "\n";
  }

  /**
   * PostgreSQL refuses {@code WITH (shard_key = ...)}. But a table's shard key is the first column
   * of its first primary key, so an unusual one is given by a key that is then replaced or dropped.
   */
  private static String script(Table table) {
    Column shardKey = unusualShardKey(table).orElse(null);
    if (shardKey == null) {
      return lines(statements(table, declaredKey(table), ""));
    }
    String name = table.hasPrimaryKey() ? table.primaryKey().name() : "anabranch_shard_key";
    String rest =
        table.hasPrimaryKey()
            ? ", ADD " + primaryKey(table)
            : shardKey.notNull()
                ? ""
                : ", ALTER COLUMN " + identifier(shardKey.name()) + " DROP NOT NULL";
    List<String> statements = statements(table, Stream.of(primaryKey(name, List.of(shardKey))), "");
    statements.add(
        1,
        "-- That key chose the shard key, which this one keeps.\nALTER TABLE %s DROP CONSTRAINT %s%s"
            .formatted(name(table), identifier(name), rest));
    return lines(statements);
  }

  private static Stream<String> declaredKey(Table table) {
    return table.hasPrimaryKey() ? Stream.of(primaryKey(table)) : Stream.empty();
  }

  private static String lines(List<String> statements) {
    return statements.stream().map(statement -> statement + ";\n").collect(Collectors.joining());
  }

  /** Returns the statements that create a table and its indexes on Anabranch. */
  public static List<String> createTable(Table table) {
    String options =
        table.placement() == TablePlacement.SINGLE
            ? " WITH (placement = 'single')"
            : unusualShardKey(table)
                .map(key -> " WITH (shard_key = " + literal(key.name()) + ")")
                .orElse("");
    return statements(table, declaredKey(table), options);
  }

  private static List<String> statements(Table table, Stream<String> key, String options) {
    String name = name(table);
    Stream<String> elements =
        Stream.of(
                table.visibleColumns().stream().map(column -> column(table, column)),
                key,
                table.validChecks().stream()
                    .filter(Check::isOfTable)
                    .map(check -> check(table, check)))
            .flatMap(part -> part);
    List<String> statements = new ArrayList<>();
    statements.add(
        "CREATE TABLE "
            + name
            + elements.collect(Collectors.joining(",\n  ", " (\n  ", "\n)"))
            + options);
    table.columns().stream()
        .filter(column -> column.identity() != null && !column.notNull())
        .forEach(column ->
            statements.add(
                "ALTER TABLE %s ALTER COLUMN %s DROP NOT NULL"
                    .formatted(name, identifier(column.name()))));
    table.checks().stream()
        .filter(check -> !check.isValid())
        .forEach(check -> statements.add("ALTER TABLE " + name + " ADD " + check(table, check)));
    table
        .indexes()
        .forEach(index ->
            statements.add(
                (index.constraint() ? "ALTER TABLE " + name + " ADD " : "") + index(table, index)));
    return statements;
  }

  /** Returns the shard key, unless CREATE TABLE would choose it anyway. */
  private static Optional<Column> unusualShardKey(Table table) {
    Column key = table.column(table.shardKey());
    List<Column> candidates = table.hasPrimaryKey() ? table.keyColumns() : table.visibleColumns();
    return table.placement() == TablePlacement.SHARDED && candidates.indexOf(key) > 0
        ? Optional.of(key)
        : Optional.empty();
  }

  /** Returns a column's definition, as in CREATE TABLE. */
  public static String column(Table table, Column column) {
    String name = identifier(column.name());
    Column.Identity identity = column.identity();
    if (identity != null) {
      return name + " " + counter(column.type(), identity);
    }
    return name
        + " "
        + type(column)
        + (column.notNull() ? " NOT NULL" : "")
        + (column.defaultValue() == null
            ? (cancelsDefaultOfDomain(column) ? " DEFAULT NULL" : "")
            : " DEFAULT " + defaultValue(column.defaultValue(), table))
        + (column.generated() == null
            ? ""
            : " GENERATED ALWAYS AS (" + assigned(column.generated(), table) + ") STORED");
  }

  /** Returns whether it has no default, and would get its domain's if none were written. */
  public static boolean cancelsDefaultOfDomain(Column column) {
    return column.defaultValue() == null
        && column.generated() == null
        && column.domain() != null
        && column.domain().defaultValue() != null;
  }

  /** Returns a column's domain, or else its type. */
  public static String type(Column column) {
    return column.domain() == null
        ? column.type().sqlName()
        : DefinitionPrinter.name(column.domain());
  }

  /** A bare DEFAULT ends at a keyword, so a condition needs parentheses. */
  public static String defaultValue(Expr value, Table table) {
    return ExpressionPrinter.isClosed(Retyping.writtenAssigned(value))
        ? assigned(value, table)
        : "(" + assigned(value, table) + ")";
  }

  private static String counter(Type type, Column.Identity identity) {
    if (identity.kind() == Column.Identity.Kind.SERIAL) {
      return switch (type.kind()) {
        case SMALLINT -> "smallserial";
        case INTEGER -> "serial";
        default -> "bigserial";
      };
    }
    return type.sqlName() + " " + identity(identity);
  }

  /** Returns GENERATED ... AS IDENTITY. */
  public static String identity(Column.Identity identity) {
    var options = new StringJoiner(" ", " (", ")").setEmptyValue("");
    if (identity.sequence() != null) {
      options.add("SEQUENCE NAME " + identifier(identity.sequence()));
    }
    if (identity.start() != 1 || identity.increment() != 1) {
      options.add("START WITH " + identity.start() + " INCREMENT BY " + identity.increment());
    }
    return "GENERATED " + identity.kind().name().replace('_', ' ') + " AS IDENTITY" + options;
  }

  public static String primaryKey(Table table) {
    return primaryKey(table.primaryKey().name(), table.keyColumns());
  }

  private static String primaryKey(String name, List<Column> columns) {
    return constraint(
        name,
        "PRIMARY KEY "
            + columns.stream()
                .map(column -> identifier(column.name()))
                .collect(Collectors.joining(", ", "(", ")")));
  }

  public static String check(Table table, Check check) {
    return constraint(
        check.name(),
        "CHECK (" + condition(check, table) + ")" + (check.isValid() ? "" : " NOT VALID"));
  }

  /** Returns a check's condition, such that it means the same in any time zone. */
  public static String condition(Check check, Table table) {
    return expression(Unpinning.withZonesNamed(check.condition()), table);
  }

  /** Returns a unique constraint's clause, or the CREATE INDEX of any other index. */
  public static String index(Table table, Index index) {
    return index.constraint()
        ? constraint(index.name(), "UNIQUE" + nulls(index) + " " + parts(table, index))
        : createIndex(table, index, name(table));
  }

  /** Returns CREATE INDEX, as pg_indexes shows it. */
  public static String createIndex(Table table, Index index) {
    return createIndex(table, index, qualified(table, table.name()) + " USING btree");
  }

  private static String createIndex(Table table, Index index, String target) {
    String predicate =
        index.predicate() == null
            ? ""
            : " WHERE " + new ExpressionPrinter(table).operand(index.predicate());
    return "CREATE %sINDEX %s ON %s %s%s"
        .formatted(
            index.unique() ? "UNIQUE " : "",
            identifier(index.name()),
            target,
            parts(table, index) + nulls(index),
            predicate);
  }

  private static String parts(Table table, Index index) {
    return index.parts().stream()
            .map(part -> {
              boolean bare =
                  part.value() instanceof Expr.ColumnRef
                      || (part.value() instanceof Expr.Call call
                          && ExpressionPrinter.isWrittenAsCall(call));
              String value = expression(part.value(), table);
              String nulls =
                  part.nullsFirst() == part.descending()
                      ? ""
                      : part.nullsFirst() ? " NULLS FIRST" : " NULLS LAST";
              return (bare ? value : "(" + value + ")")
                  + (part.descending() ? " DESC" : "")
                  + nulls;
            })
            .collect(Collectors.joining(", ", "(", ")"))
        + included(table, index);
  }

  /** Returns an index's NULLS NOT DISTINCT with a space before it, or nothing. */
  public static String nulls(Index index) {
    return index.nullsDistinct() ? "" : " NULLS NOT DISTINCT";
  }

  /** Returns an index's INCLUDE with a space before it, or nothing. */
  public static String included(Table table, Index index) {
    return index.included().isEmpty()
        ? ""
        : index.included().stream()
            .map(column -> expression(column, table))
            .collect(Collectors.joining(", ", " INCLUDE (", ")"));
  }

  private static String constraint(String name, String definition) {
    return "CONSTRAINT " + identifier(name) + " " + definition;
  }

  /** Returns an expression over the table's columns. */
  public static String expression(Expr expr, Table table) {
    return new ExpressionPrinter(table).print(expr);
  }

  /**
   * Returns a default, a generation expression or a USING, without the cast to its column's type.
   */
  public static String assigned(Expr value, Table table) {
    return new ExpressionPrinter(table).assigned(value);
  }

  /** Returns a table's name, with its schema unless that is public. */
  public static String name(Table table) {
    return nameBeside(table, table.name());
  }

  /** Returns the name of an object in a table's schema, with that schema unless it is public. */
  public static String nameBeside(Table table, String name) {
    return FullNames.of(table.namespace(), name);
  }

  /** Returns the name of an object in a table's schema, with that schema. */
  public static String qualified(Table table, String name) {
    return identifier(table.schemaName()) + "." + identifier(name);
  }

  /** Returns a name, quoted if it needs to be. */
  public static String identifier(String name) {
    return Names.quote(name);
  }

  public static String literal(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Writes a constant so that no operator beside it can take it apart. */
  public static String operand(Expr.Constant constant) {
    String text = ExpressionPrinter.constant(constant);
    return text.startsWith("-") ? "(" + text + ")" : text;
  }
}
