package io.anabranch.model.schema;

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
 */
@DecodedOnce
@EncodedOnce
public record Schema(
    long version,
    List<Table> tables,
    @Nullable List<EnumType> types,
    @Nullable Map<Long, String> comments,
    @Nullable List<String> namespaces) {
  public static final Schema EMPTY = new Schema(0, List.of());

  public Schema {
    tables = List.copyOf(tables);
    types =
        (types == null || types.isEmpty())
            ? null
            : types.stream().sorted(Comparator.comparingLong(EnumType::id)).toList();
    comments = (comments == null || comments.isEmpty()) ? null : Map.copyOf(comments);
    List<String> all =
        Stream.concat(
                Stream.ofNullable(namespaces).flatMap(List::stream),
                tables.stream().flatMap(table -> Stream.ofNullable(table.namespace())))
            .distinct()
            .sorted()
            .toList();
    namespaces = all.isEmpty() ? null : all;
  }

  public Schema(long version, List<Table> tables) {
    this(version, tables, null, null, null);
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

  public Optional<Table> findTable(TableId id) {
    return tables.stream().filter(table -> table.id().equals(id)).findFirst();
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
    return new Schema(newVersion, tables, types, comments, namespaces);
  }

  public Schema withTypes(List<EnumType> newTypes) {
    return new Schema(version, tables, newTypes, comments, namespaces);
  }
}
