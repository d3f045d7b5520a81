package io.anabranch.model.schema;

import com.google.common.collect.Streams;
import io.anabranch.base.DecodedOnce;
import io.anabranch.base.EncodedOnce;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.type.EnumType;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The tables and types of one database. The version rises by one with each schema switch.
 *
 * @param comments by the id of their {@link SchemaObject}
 * @param namespaces what SQL calls schemas, apart from public. One that holds a table is always
 *     among them
 * @param definitions oldest first
 */
@DecodedOnce
@EncodedOnce
public record Schema(
    long version,
    List<Table> tables,
    @Nullable List<EnumType> types,
    @Nullable Map<Long, String> comments,
    @Nullable List<String> namespaces,
    @Nullable List<Definition> definitions) {
  public static final Schema EMPTY = new Schema(0, List.of());

  public Schema {
    tables = List.copyOf(tables);
    types =
        (types == null || types.isEmpty())
            ? null
            : types.stream().sorted(Comparator.comparingLong(EnumType::id)).toList();
    comments = (comments == null || comments.isEmpty()) ? null : Map.copyOf(comments);
    List<String> all =
        Streams.concat(
                Stream.ofNullable(definitions)
                    .flatMap(List::stream)
                    .flatMap(each -> Stream.ofNullable(each.namespace())),
                Stream.ofNullable(namespaces).flatMap(List::stream),
                tables.stream().flatMap(table -> Stream.ofNullable(table.namespace())))
            .distinct()
            .sorted()
            .toList();
    namespaces = all.isEmpty() ? null : all;
    definitions =
        (definitions == null || definitions.isEmpty())
            ? null
            : definitions.stream().sorted(Comparator.comparingLong(Definition::id)).toList();
  }

  public Schema(long version, List<Table> tables) {
    this(version, tables, null, null, null, null);
  }

  @Override
  public List<Definition> definitions() {
    return definitions == null ? List.of() : definitions;
  }

  /** Returns the definitions of one kind. */
  public <T extends Definition> List<T> all(Class<T> kind) {
    return definitions().stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public <T extends Definition> Optional<T> find(Class<T> kind, String name) {
    return all(kind).stream().filter(each -> each.name().equals(name)).findFirst();
  }

  public Optional<Definition> findDefinition(long id) {
    return definitions().stream().filter(each -> each.id() == id).findFirst();
  }

  @Override
  public List<String> namespaces() {
    return namespaces == null ? List.of() : namespaces;
  }

  @Override
  public List<EnumType> types() {
    return types == null ? List.of() : types;
  }

  @Override
  public Map<Long, String> comments() {
    return comments == null ? Map.of() : comments;
  }

  public Optional<EnumType> findType(String name) {
    return types().stream().filter(type -> type.name().equals(name)).findFirst();
  }

  public Optional<EnumType> findType(long id) {
    return types().stream().filter(type -> type.id() == id).findFirst();
  }

  public Optional<Table> findTable(String name) {
    return tables.stream().filter(table -> table.name().equals(name)).findFirst();
  }

  /** Finds the table that a statement names, which during an overlap may be by its old name. */
  public Optional<Table> findAnswering(String name) {
    return tables.stream().filter(table -> table.answersTo(name)).findFirst();
  }

  /** Returns the names that its tables, indexes, views and sequences take. */
  public Stream<String> relationNames() {
    return Stream.concat(
        tables.stream().flatMap(Table::relationNames),
        definitions().stream().filter(Definition::isRelation).map(Definition::name));
  }

  public Optional<Table> findTable(TableId id) {
    for (Table table : tables) {
      if (table.id().equals(id)) {
        return Optional.of(table);
      }
    }
    return Optional.empty();
  }

  /** Returns the table that a statement names, or fails as PostgreSQL does. */
  public Table table(String name) {
    return findTable(name)
        .orElseThrow(() ->
            new SqlException(SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
  }

  /** Returns a table that is known to be here. */
  public Table table(TableId id) {
    return findTable(id).orElseThrow();
  }

  public Schema withVersion(long newVersion) {
    return new Schema(newVersion, tables, types, comments, namespaces, definitions);
  }

  public Schema withTables(List<Table> newTables) {
    return new Schema(version, newTables, types, comments, namespaces, definitions);
  }

  public Schema withNamespaces(List<String> newNamespaces) {
    return new Schema(version, tables, types, comments, newNamespaces, definitions);
  }

  public Schema withDefinitions(List<Definition> newDefinitions) {
    return new Schema(version, tables, types, comments, namespaces, newDefinitions);
  }

  public Schema withTypes(List<EnumType> newTypes) {
    return new Schema(version, tables, newTypes, comments, namespaces, definitions);
  }

  public Optional<Table> tableOf(ColumnId column) {
    return tables.stream().filter(table -> table.findColumn(column).isPresent()).findFirst();
  }
}
