package io.anabranch.merge;

import com.google.common.collect.Streams;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Definition;
import io.anabranch.model.schema.Domain;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.edit.DefaultNames;
import io.anabranch.sql.edit.SerialNames;
import io.anabranch.sql.print.DefinitionPrinter;
import io.anabranch.sql.print.SqlPrinter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Finds the objects of a merged schema that would share a name. */
final class NameClashes {
  /** An object under its name in one schema. */
  private record Named(String name, Supplier<String> description) {}

  private final Schema base;
  private final Schema production;
  private final Schema branch;
  private final Conflicts conflicts;

  NameClashes(Schema base, Schema production, Schema branch, Conflicts conflicts) {
    this.base = base;
    this.production = production;
    this.branch = branch;
    this.conflicts = conflicts;
  }

  void findIn(Schema merged) {
    find(
        merged,
        "name ",
        schema ->
            Stream.concat(
                schema.tables().stream().flatMap(NameClashes::relations),
                definitions(schema, Definition::isRelation)));
    find(
        merged,
        "type ",
        schema ->
            types(schema)
                .filter(named ->
                    merged.findType(named.name()).isPresent()
                        || merged.find(Domain.class, named.name()).isPresent()));
    findAmongCounters(merged);
    for (Table table : merged.tables()) {
      findIn(table, "column ", NameClashes::columns);
      findIn(
          table,
          "constraint ",
          each -> Stream.concat(rules(each, Rule::isConstraint), foreignKeys(each)));
    }
  }

  /**
   * A counter that only wants a name gives way by itself, and its callers would draw from another.
   */
  private void findAmongCounters(Schema merged) {
    Map<ColumnId, String> names = DefaultNames.sequences(merged);
    List<Named> claims = new ArrayList<>();
    Map<ColumnId, String> old = DefaultNames.sequences(base);
    Map<ColumnId, String> ours = DefaultNames.sequences(production);
    Map<ColumnId, String> theirs = DefaultNames.sequences(branch);
    for (Table table : merged.tables()) {
      for (Column column : table.columns()) {
        ColumnId id = column.id();
        if (names.containsKey(id)) {
          Stream.of(ours.get(id), theirs.get(id))
              .filter(name -> name != null && !name.equals(old.get(id)))
              .findFirst()
              .or(() -> Optional.ofNullable(names.get(id)))
              .ifPresent(name -> claims.add(counter(table, column, name)));
        }
      }
    }
    find(claims.stream(), "sequence ", NameClashes::counters);
  }

  private static Stream<Named> counters(Schema schema) {
    Map<ColumnId, String> names = DefaultNames.sequences(schema);
    return schema.tables().stream()
        .flatMap(table ->
            table.columns().stream()
                .flatMap(column ->
                    Stream.ofNullable(names.get(column.id()))
                        .map(name -> counter(table, column, name))));
  }

  private static Named counter(Table table, Column column, String name) {
    return new Named(
        SerialNames.qualified(table, name),
        () -> "the counter of " + table.name() + "." + column.name());
  }

  /** Looking a table up reads all the others, so that is done only to describe a clash. */
  private void findIn(Table merged, String kind, Function<Table, Stream<Named>> namespace) {
    find(
        namespace.apply(merged),
        kind + merged.name() + ".",
        schema -> schema.findTable(merged.id()).stream().flatMap(namespace));
  }

  private void find(Schema merged, String prefix, Function<Schema, Stream<Named>> namespace) {
    find(namespace.apply(merged), prefix, namespace);
  }

  private void find(
      Stream<Named> merged, String prefix, Function<Schema, Stream<Named>> namespace) {
    Set<String> seen = new HashSet<>();
    merged
        .map(Named::name)
        .filter(name -> !seen.add(name))
        .distinct()
        .forEach(name -> {
          Function<Schema, String> holder =
              schema ->
                  namespace
                      .apply(schema)
                      .filter(named -> named.name().equals(name))
                      .findFirst()
                      .map(named -> named.description().get())
                      .orElse(Conflicts.ABSENT);
          conflicts.add(
              new Conflicts.Subject(
                  prefix + name,
                  holder.apply(base),
                  holder.apply(production),
                  holder.apply(branch)),
              new Clash(
                  "Production and the branch each gave this name to something different.",
                  "Rename it on the branch."));
        });
  }

  private static Stream<Named> relations(Table table) {
    return Stream.concat(
        Stream.of(new Named(table.name(), () -> Conflicts.describe(Optional.of(table)))),
        rules(table, Rule.OfIndex.class::isInstance));
  }

  /** In PostgreSQL each table is a type too. */
  private static Stream<Named> types(Schema schema) {
    return Streams.concat(
        definitions(schema, each -> !each.isRelation()),
        schema.types().stream()
            .map(type -> new Named(type.name(), () -> SqlPrinter.createType(type))),
        schema.tables().stream()
            .map(table -> new Named(table.name(), () -> Conflicts.describe(Optional.of(table)))));
  }

  private static Stream<Named> columns(Table table) {
    return table.columns().stream()
        .map(column -> new Named(column.name(), () -> SqlPrinter.column(table, column)));
  }

  private static Stream<Named> rules(Table table, Predicate<Rule> wanted) {
    return Stream.concat(
        Stream.of(new Named(table.primaryKey().name(), () -> SqlPrinter.primaryKey(table)))
            .filter(_ -> table.hasPrimaryKey()),
        Rule.declaredIn(table).stream()
            .filter(wanted)
            .map(rule -> new Named(rule.name(), () -> rule.sql(table))));
  }

  private static Stream<Named> foreignKeys(Table table) {
    return table.foreignKeys().stream()
        .map(key ->
            new Named(
                key.name(),
                () -> "CONSTRAINT " + SqlPrinter.identifier(key.name()) + " FOREIGN KEY"));
  }

  private static Stream<Named> definitions(Schema schema, Predicate<Definition> wanted) {
    return schema.definitions().stream()
        .filter(wanted)
        .map(each -> new Named(each.name(), () -> DefinitionPrinter.describe(each, schema)));
  }
}
