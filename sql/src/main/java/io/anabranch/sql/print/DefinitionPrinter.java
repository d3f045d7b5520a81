package io.anabranch.sql.print;

import io.anabranch.model.expr.Expr;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Sequence;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.View;
import io.anabranch.sql.parse.Names;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the objects of a schema that store no rows. */
public final class DefinitionPrinter {
  private DefinitionPrinter() {}

  /** Returns the statements that make a definition. */
  public static String describe(Definition definition, Schema schema) {
    return switch (definition) {
      case Domain domain -> create(domain);
      case View view -> new ViewPrinter(schema).create(view);
      case Sequence sequence ->
          Stream.concat(
                  create(sequence).stream(),
                  Stream.ofNullable(sequence.owner()).map(_ -> ownership(sequence, schema)))
              .collect(Collectors.joining(";\n"));
    };
  }

  /** Returns its name, with its schema unless that is public. */
  public static String name(Definition definition) {
    return FullNames.of(definition.namespace(), definition.name());
  }

  /** Returns the statements that make what a schema's tables may use. */
  static List<String> beforeTables(Schema schema) {
    return Stream.concat(
            schema.all(Domain.class).stream().map(DefinitionPrinter::create),
            schema.all(Sequence.class).stream().flatMap(sequence -> create(sequence).stream()))
        .toList();
  }

  static List<String> afterTables(Schema schema) {
    return schema.all(Sequence.class).stream()
        .filter(sequence -> sequence.owner() != null)
        .map(sequence -> ownership(sequence, schema))
        .toList();
  }

  /** Leaves out the owner, whose table may need the sequence first. */
  public static List<String> create(Sequence sequence) {
    String create = "CREATE SEQUENCE " + name(sequence) + options(sequence.range());
    return sequence.floor() == sequence.range().start()
        ? List.of(create)
        : List.of(create, "ALTER SEQUENCE " + name(sequence) + " RESTART WITH " + sequence.floor());
  }

  public static String options(Sequence.Range range) {
    return " AS %s START WITH %d INCREMENT BY %d %s %s"
        .formatted(
            range.type().sqlName(),
            range.start(),
            range.increment(),
            range.minimum() == 1 ? "NO MINVALUE" : "MINVALUE " + range.minimum(),
            range.maximum() == Sequence.largest(range.type())
                ? "NO MAXVALUE"
                : "MAXVALUE " + range.maximum());
  }

  public static String ownership(Sequence sequence, Schema schema) {
    String start = "ALTER SEQUENCE " + name(sequence) + " OWNED BY ";
    ColumnId owner = sequence.owner();
    if (owner == null) {
      return start + "NONE";
    }
    Table table = schema.tableOf(owner).orElseThrow();
    return start + SqlPrinter.name(table) + "." + Names.quote(table.column(owner).name());
  }

  public static String create(Domain domain) {
    Expr value = domain.defaultValue();
    return "CREATE DOMAIN "
        + name(domain)
        + " AS "
        + domain.base().sqlName()
        + (domain.notNull() ? " NOT NULL" : "")
        + (value == null ? "" : " DEFAULT " + SqlPrinter.defaultValue(value, scope(domain)))
        + domain.checks().stream()
            .map(check -> " " + SqlPrinter.check(scope(domain), check))
            .collect(Collectors.joining());
  }

  /** Returns a table over which a domain's expressions can be printed. */
  public static Table scope(Domain domain) {
    return new Table(
        new TableId(domain.id()),
        domain.name(),
        List.of(domain.value()),
        new Table.PrimaryKey(new IndexId(0), "", List.of()),
        Domain.VALUE,
        List.of(),
        List.of(),
        null,
        null);
  }
}
