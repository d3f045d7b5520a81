package io.anabranch.gateway.introspect;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.anabranch.gateway.exec.Exchange;
import io.anabranch.gateway.session.ColumnNumbers;
import io.anabranch.gateway.session.Session;
import io.anabranch.model.expr.Expr;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.ForeignKey;
import io.anabranch.model.schema.Index;
import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.View;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import io.anabranch.query.run.Execution;
import io.anabranch.sql.edit.DefaultNames;
import io.anabranch.sql.print.FullNames;
import io.anabranch.sql.print.KeyPrinter;
import io.anabranch.sql.print.SqlPrinter;
import io.anabranch.sql.print.ViewPrinter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The schema as PostgreSQL's catalogs would list it, read once for a statement. */
final class Catalog {
  /** An index, or the primary key seen as one. */
  record Key(Table table, Index index, boolean primary, ColumnNumbers numbers) {
    long oid() {
      return Oids.of(index.id());
    }

    /** Returns each part's column number, or 0 for an expression. */
    List<Integer> columnNumbers() {
      return index.parts().stream().map(part -> columnNumber(part.value())).toList();
    }

    int columnNumber(Expr value) {
      return value instanceof Expr.ColumnRef column ? numbers.of(table, column.column()) : 0;
    }

    /** Returns the parts, and then the columns of INCLUDE. */
    List<Expr> attributes() {
      return Stream.concat(index.parts().stream().map(Index.Part::value), index.included().stream())
          .toList();
    }

    List<Column> asColumns() {
      return attributes().stream()
          .map(part ->
              new Column(
                  new ColumnId(0),
                  part instanceof Expr.ColumnRef column
                      ? table.column(column.column()).name()
                      : "expr",
                  part.type(),
                  false,
                  null,
                  null,
                  null))
          .toList();
    }

    String part(int position) {
      return SqlPrinter.expression(attributes().get(position), table);
    }
  }

  /** A column of a table, or a part of an index. */
  record Attribute(
      long relation,
      Table table,
      int number,
      Column column,
      long typeOid,
      @Nullable String sequenceName,
      Zone zone) {
    /** Returns the default or the generating expression, as pg_attrdef holds both. */
    @Nullable String definition() {
      if (isSerial()) {
        return "nextval(%s::regclass)"
            .formatted(
                SqlPrinter.literal(
                    FullNames.of(table.namespace(), Objects.requireNonNull(sequenceName))));
      }
      if (SqlPrinter.cancelsDefaultOfDomain(column)) {
        return "NULL::" + FullNames.of(column.type().unlimited());
      }
      Expr value = column.generated() != null ? column.generated() : column.defaultValue();
      if (value == null
          || (column.domain() != null && value.equals(column.domain().defaultValue()))) {
        return null;
      }
      String printed =
          column.generated() != null ? SqlPrinter.assigned(value, table) : printDefault(value);
      // Tools tell a literal from an expression by the cast that PostgreSQL prints after it.
      return value instanceof Expr.Constant && printed.endsWith("'")
          ? printed + "::" + FullNames.of(value.type().unlimited())
          : printed;
    }

    /** A client reads an interval here as it does in a row, in the session's style. */
    private String printDefault(Expr value) {
      Object given = value instanceof Expr.Constant constant ? Exprs.value(constant) : null;
      return given != null && value.type().scalar().kind() == Type.Kind.INTERVAL
          ? SqlPrinter.literal(TextFormat.format(value.type(), given, zone))
          : SqlPrinter.defaultValue(value, table);
    }

    /** A column holds a copy of its domain's NOT NULL, which is not its own. */
    boolean notNull() {
      return (column.domain() != null && column.domain().notNull() && column.identity() == null)
          ? table.primaryKey().columns().contains(column.id())
          : column.notNull();
    }

    boolean isSerial() {
      return column.identity() != null && column.identity().kind() == Column.Identity.Kind.SERIAL;
    }

    /** Returns pg_attribute's letter for an identity column, or nothing. */
    String identity() {
      return column.identity() == null || isSerial()
          ? ""
          : column.identity().kind() == Column.Identity.Kind.ALWAYS ? "a" : "d";
    }
  }

  /**
   * A primary key, a unique constraint, a check or a foreign key.
   *
   * @param link null unless it is a foreign key
   */
  record Constraint(
      Table table,
      long oid,
      String name,
      String kind,
      List<ColumnId> columns,
      List<Integer> columnNumbers,
      String definition,
      boolean valid,
      @Nullable Link link) {
    static final String OF_DOMAIN = "CHECK OF A DOMAIN";

    Optional<Reference> foreign() {
      return Optional.ofNullable(link).map(Link::reference);
    }

    boolean is(Predicate<ForeignKey> test) {
      return link != null && test.test(link.reference().key());
    }

    boolean isCheck() {
      return kind.startsWith("CHECK");
    }

    /**
     * Unless it is to be pretty, a condition of several words has parentheses of its own. Tools
     * look for them.
     */
    String printed(boolean pretty) {
      return pretty || !isCheck() ? definition : definition.replaceFirst("(?s)\\(.* .*\\)", "($0)");
    }

    /** Its table then has the domain's id, and the one column VALUE. */
    boolean isOfDomain() {
      return kind.equals(OF_DOMAIN);
    }
  }

  /** A foreign key, with the numbers of the columns that it references and that a delete sets. */
  record Link(Reference reference, List<Integer> referenced, List<Integer> setOnDelete) {}

  final Session session;
  private final Supplier<Schema> schema;
  private final Supplier<Map<ColumnId, String>> sequenceNames =
      Suppliers.memoize(() -> DefaultNames.sequences(schema()));
  private final Supplier<Set<TableId>> referenced =
      Suppliers.memoize(() ->
          tables().stream()
              .flatMap(table -> table.foreignKeys().stream())
              .map(ForeignKey::parent)
              .collect(Collectors.toSet()));
  private final Supplier<Map<Long, Rel>> relations =
      Suppliers.memoize(() ->
          byOid(
              Streams.<Rel>concat(
                  tables().stream().map(this::placed),
                  keys().stream().map(Rel.OfIndex::new),
                  sequences().stream(),
                  views().stream()),
              Rel::oid));
  private final Supplier<Map<Long, Constraint>> constraints =
      Suppliers.memoize(() ->
          byOid(
              Streams.concat(
                  keyConstraints(),
                  checks(),
                  foreignKeys(),
                  Placements.marks(this),
                  TypeCatalog.checks(schema())),
              Constraint::oid));

  private Catalog(Session session) {
    this.session = session;
    this.schema = Suppliers.memoize(() -> session.work().visibleSchema());
  }

  static Catalog of(Execution execution) {
    return execution.once(
        Catalog.class, Catalog.class, () -> new Catalog(Exchange.of(execution).session()));
  }

  /** Runs a task that prints names as the session's search path needs them. */
  static <T> T printing(Execution execution, Supplier<T> task) {
    return FullNames.when(Exchange.of(execution).session().settings().hasEmptySearchPath(), task);
  }

  boolean isDumped() {
    return session.settings().areOfDump();
  }

  private Rel placed(Table table) {
    return new Rel.OfTable(
        table,
        Placements.showsAsTablespace(this) ? Oids.of(table.id()) : 0,
        !table.foreignKeys().isEmpty() || referenced.get().contains(table.id()),
        table.checks().stream().filter(Check::isOfTable).count()
            + (Placements.mark(this, table).isPresent() ? 1 : 0));
  }

  Schema schema() {
    return schema.get();
  }

  int number(Table table, ColumnId column) {
    return session.columnNumbers().of(table, column);
  }

  List<Table> tables() {
    return schema().tables();
  }

  List<String> namespaces() {
    return Stream.concat(
            Stream.of("pg_catalog", "public", "information_schema"), schema().namespaces().stream())
        .toList();
  }

  List<Rel> relations() {
    return List.copyOf(relations.get().values());
  }

  Optional<Rel> relation(long oid) {
    return Optional.ofNullable(relations.get().get(oid));
  }

  List<Constraint> constraints() {
    return allConstraints().stream().filter(constraint -> !constraint.isOfDomain()).toList();
  }

  /** Returns the constraints of domains too. */
  List<Constraint> allConstraints() {
    return List.copyOf(constraints.get().values());
  }

  Optional<Constraint> constraint(long oid) {
    return Optional.ofNullable(constraints.get().get(oid));
  }

  List<Key> keys() {
    return tables().stream()
        .flatMap(table -> {
          List<Index.Part> parts =
              table.keyColumns().stream()
                  .map(column -> new Index.Part(column.reference(), false, false))
                  .toList();
          Key primary =
              new Key(
                  table,
                  new Index(
                      table.primaryKey().id(), table.primaryKey().name(), parts, null, true, true),
                  true,
                  session.columnNumbers());
          return Stream.concat(
              table.hasPrimaryKey() ? Stream.of(primary) : Stream.empty(),
              table.indexes().stream()
                  .map(index -> new Key(table, index, false, session.columnNumbers())));
        })
        .toList();
  }

  List<Rel.OfSequence> sequences() {
    return SequenceCatalogs.all(schema());
  }

  List<Rel.OfView> views() {
    var printer = new ViewPrinter(schema());
    return schema().all(View.class).stream()
        .map(view -> new Rel.OfView(view, view.asTable(schema()), printer))
        .toList();
  }

  /** Returns the columns of all tables and views. */
  List<Attribute> columns() {
    return Stream.concat(tables().stream(), views().stream().map(Rel.OfView::shape))
        .flatMap(table -> numbered(Oids.of(table.id()), table, table.visibleColumns()))
        .toList();
  }

  /** Returns those, and the parts of all indexes. */
  List<Attribute> attributes() {
    return Stream.concat(
            columns().stream(),
            keys().stream().flatMap(key -> numbered(key.oid(), key.table(), key.asColumns())))
        .toList();
  }

  private Stream<Attribute> numbered(long relation, Table table, List<Column> columns) {
    return IntStream.range(0, columns.size())
        .mapToObj(i ->
            new Attribute(
                relation,
                table,
                relation == Oids.of(table.id()) ? number(table, columns.get(i).id()) : i + 1,
                columns.get(i),
                typeOid(columns.get(i)),
                sequenceNames.get().get(columns.get(i).id()),
                session.settings().zone()));
  }

  private long typeOid(Column column) {
    return Optional.ofNullable(column.domain())
        .flatMap(domain -> schema().find(Domain.class, domain.name()))
        .map(domain -> Oids.ofId(domain.id()))
        .orElse((long) Oids.of(column.type()));
  }

  private Stream<Constraint> keyConstraints() {
    return keys().stream()
        .filter(key -> key.index().constraint())
        .map(key -> {
          String kind = key.primary() ? "PRIMARY KEY" : "UNIQUE";
          return new Constraint(
              key.table(),
              key.oid(),
              key.index().name(),
              kind,
              key.index().parts().stream()
                  .flatMap(part -> Exprs.columns(part.value()).stream())
                  .toList(),
              key.columnNumbers(),
              IntStream.range(0, key.index().parts().size())
                      .mapToObj(key::part)
                      .collect(
                          Collectors.joining(
                              ", ", kind + SqlPrinter.nulls(key.index()) + " (", ")"))
                  + SqlPrinter.included(key.table(), key.index()),
              true,
              null);
        });
  }

  private Stream<Constraint> checks() {
    return tables().stream()
        .flatMap(table ->
            table.checks().stream()
                .filter(Check::isOfTable)
                .map(check ->
                    new Constraint(
                        table,
                        Oids.of(check),
                        check.name(),
                        "CHECK",
                        table.visibleColumns().stream()
                            .map(Column::id)
                            .filter(Exprs.columns(check.condition())::contains)
                            .toList(),
                        Exprs.columns(check.condition()).stream()
                            .map(column -> number(table, column))
                            .sorted()
                            .toList(),
                        "CHECK ("
                            + SqlPrinter.condition(check, table)
                            + ")"
                            + (check.isValid() ? "" : " NOT VALID"),
                        check.isValid(),
                        null)));
  }

  private Stream<Constraint> foreignKeys() {
    return Reference.allOf(schema()).stream()
        .map(reference ->
            new Constraint(
                reference.child(),
                Oids.of(reference.key()),
                reference.key().name(),
                "FOREIGN KEY",
                reference.key().columns(),
                numbers(reference.child(), reference.key().columns()),
                KeyPrinter.definition(reference),
                reference.key().valid(),
                new Link(
                    reference,
                    numbers(reference.parent(), reference.key().referenced()),
                    numbers(reference.child(), reference.key().setOnDelete()))));
  }

  private List<Integer> numbers(Table table, List<ColumnId> columns) {
    return Lists.transform(columns, column -> number(table, column));
  }

  private static <T> Map<Long, T> byOid(
      Stream<T> objects, java.util.function.Function<T, Long> oid) {
    return objects.collect(
        Collectors.toMap(oid, object -> object, (first, _) -> first, TreeMap::new));
  }
}
