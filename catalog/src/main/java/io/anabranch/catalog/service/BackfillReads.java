package io.anabranch.catalog.service;

import com.google.common.hash.Hashing;
import io.anabranch.model.expr.Exprs;
import io.anabranch.model.schema.Cascades;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.schema.View;
import io.anabranch.model.schema.ViewPart;
import io.anabranch.sql.parse.Parser;
import io.anabranch.sql.print.ViewPrinter;
import io.anabranch.sql.syntax.Parsed;
import io.anabranch.sql.syntax.Query;
import io.anabranch.sql.syntax.Statement;
import io.anabranch.sql.syntax.Syntax;
import io.anabranch.sql.syntax.Term;
import io.anabranch.sql.syntax.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * What a backfill's statement may read. It errs towards more: a name without a qualifier counts for
 * every table of the statement that has such a column.
 */
final class BackfillReads {
  private record Read(Table table, List<Column> columns) {
    static Read of(Table table, Predicate<Column> which) {
      return new Read(table, table.columns().stream().filter(which).toList());
    }
  }

  private static final Set<String> CLOCKS =
      Set.of(
          "now",
          "transaction_timestamp",
          "current_timestamp",
          "statement_timestamp",
          "clock_timestamp",
          "localtimestamp",
          "localtime",
          "current_date");

  private final Schema schema;
  private final Write.OfTable write;
  private final List<Term.Name> names;
  private final List<Term.Star> stars;
  private final List<Query.Join> joins;
  private final List<Column> assigned;

  /** Of the row that is being changed. */
  private final Read own;

  /** Of other rows, through FROM, USING, a subquery or a view. */
  private final List<Read> others = new ArrayList<>();

  private final Set<View> views = new HashSet<>();

  BackfillReads(Schema schema, Table table, Write.OfTable write) {
    this.schema = schema;
    this.write = write;
    names = Syntax.all(write, Term.Name.class);
    stars = Syntax.all(write, Term.Star.class);
    joins = Syntax.all(write, Query.Join.class);
    List<ColumnId> given =
        Syntax.all(write, Write.Assignment.class).stream()
            .flatMap(assignment -> table.findColumn(assignment.column()).stream())
            .map(Column::id)
            .toList();
    assigned =
        Stream.concat(given.stream(), table.overlapping().afterUpdateOf(given).keySet().stream())
            .map(table::column)
            .toList();
    own =
        Read.of(
            table,
            column ->
                isNamed(write.table().alias(), spelling(table, column))
                    || isNamed(write.table().alias(), column.name()));
    Syntax.all(write, Query.FromTable.class).stream().skip(1).forEach(this::add);
  }

  /** Returns a table or column that it reads and writes, so that a batch would see earlier ones. */
  Optional<String> findWritten() {
    Cascades effects =
        write instanceof Write.Delete
            ? Cascades.ofDelete(schema, own.table().id())
            : Cascades.ofUpdate(schema, own.table(), assigned.stream().map(Column::id).toList());
    List<Read> exposed = new ArrayList<>(others);
    if (effects.written().contains(own.table().id())) {
      // A foreign key's action may change a row that a later batch looks at.
      exposed.add(
          Read.of(own.table(), each -> own.columns().contains(each) && !assigned.contains(each)));
    }
    return Stream.concat(
            others.stream()
                .filter(read -> effects.mayDeleteFrom(read.table().id()))
                .map(read -> read.table().name()),
            exposed.stream()
                .flatMap(read ->
                    read.columns().stream()
                        .filter(column -> effects.maySet(column.id()))
                        .map(column -> read.table().name() + "." + column.name())))
        .findFirst();
  }

  /** Returns the columns that it reads or sets, and those that they are generated from. */
  Stream<ColumnId> columns() {
    return Stream.concat(assigned.stream(), reads().flatMap(read -> read.columns().stream()))
        .flatMap(column ->
            Stream.concat(
                Stream.of(column.id()),
                Stream.ofNullable(column.generated())
                    .flatMap(value -> Exprs.columns(value).stream())));
  }

  /** Returns a hash that changes when one of its names comes to stand for something else. */
  String meaning() {
    Set<String> lines = new TreeSet<>();
    for (Read read : reads().toList()) {
      lines.add(spelling(read.table()) + "=" + read.table().id().value());
      read.columns()
          .forEach(column -> lines.add(spelling(read.table(), column) + "=" + column.id().value()));
    }
    views.forEach(view -> lines.add(view.name() + "=" + view.text()));
    return Hashing.sha256().hashUnencodedChars(lines.toString()).toString();
  }

  /** Returns whether it, or a view that it reads, means something else at another time. */
  boolean readsClock() {
    return Stream.<Statement>concat(
            Stream.of(write),
            views.stream()
                .flatMap(view -> Parser.parse(new ViewPrinter(schema).query(view)).stream())
                .map(Parsed::statement))
        .flatMap(statement -> Syntax.all(statement, Term.Call.class).stream())
        .anyMatch(call ->
            CLOCKS.contains(call.name())
                || (call.name().equals("age") && call.arguments().size() == 1));
  }

  private Stream<Read> reads() {
    return Stream.concat(Stream.of(own), others.stream());
  }

  private void add(Query.FromTable item) {
    schema
        .findAnswering(item.name().name())
        .ifPresent(table ->
            others.add(
                Read.of(
                    table,
                    column ->
                        stars.contains(new Term.Star(null))
                            || isNamed(item.alias(), spelling(table, column))
                            || isNamed(item.alias(), column.name()))));
    schema.all(View.class).stream().filter(item.name()::standsFor).forEach(this::add);
  }

  private void add(View view) {
    if (views.add(view)) {
      List<ColumnId> used =
          view.parts(ViewPart.SourceColumn.class).map(ViewPart.SourceColumn::id).toList();
      for (long source : view.sources()) {
        schema
            .findTable(new TableId(source))
            .ifPresent(table -> others.add(Read.of(table, column -> used.contains(column.id()))));
        schema.all(View.class).stream().filter(inner -> inner.id() == source).forEach(this::add);
      }
    }
  }

  /** Returns a table's old name if the statement uses that, and else its name. */
  private String spelling(Table table) {
    return Syntax.all(write, Query.FromTable.class).stream()
        .map(item -> item.name().name())
        .filter(table::answersTo)
        .findFirst()
        .orElse(table.name());
  }

  private String spelling(Table table, Column column) {
    return table
        .overlapping()
        .oldNameOf(column.id())
        .filter(old ->
            Stream.concat(
                    names.stream().map(Term.Name::name),
                    joins.stream().flatMap(join -> join.using().stream()))
                .anyMatch(old::equals))
        .orElse(column.name());
  }

  private boolean isNamed(String alias, String column) {
    return names.contains(new Term.Name(null, column))
        || names.contains(new Term.Name(alias, column))
        || names.contains(new Term.Name(null, alias))
        || stars.contains(new Term.Star(alias))
        || joins.stream().anyMatch(join -> join.natural() || join.using().contains(column));
  }
}
