package io.anabranch.model.schema;

import com.google.common.collect.Streams;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Anything that can have a comment. Ids of all kinds come from one counter, so they never collide.
 *
 * @param table the table that it is or is part of, or null if there is none
 * @param namespace its schema, or null for public
 */
public record SchemaObject(
    Kind kind, long id, @Nullable Table table, String name, @Nullable String namespace) {
  private SchemaObject(Kind kind, long id, @Nullable Table table, String name) {
    this(kind, id, table, name, table == null ? null : table.namespace());
  }

  /** What an object is, by its word in COMMENT ON. */
  public enum Kind {
    TYPE,
    TABLE,
    COLUMN,
    INDEX,
    CONSTRAINT,
    SEQUENCE,
    DOMAIN,
    VIEW;

    public static Kind of(Definition definition) {
      return valueOf(definition.kind().toUpperCase(Locale.ROOT));
    }
  }

  /** A primary key or unique constraint shares its index's id, but has a comment of its own. */
  public static long constraintOf(IndexId index) {
    return -index.value();
  }

  public static Stream<SchemaObject> allOf(Schema schema) {
    return Streams.concat(
        schema.definitions().stream()
            .filter(each -> !(each instanceof View))
            .map(each ->
                new SchemaObject(Kind.of(each), each.id(), null, each.name(), each.namespace())),
        schema.types().stream()
            .map(type -> new SchemaObject(Kind.TYPE, type.id(), null, type.name())),
        schema.tables().stream().flatMap(SchemaObject::allOf),
        schema.all(View.class).stream().flatMap(view -> allOf(view.asTable(schema), Kind.VIEW)));
  }

  public static Stream<SchemaObject> allOf(Table table) {
    return allOf(table, Kind.TABLE);
  }

  private static Stream<SchemaObject> allOf(Table table, Kind kind) {
    Table.PrimaryKey key = table.primaryKey();
    return Streams.concat(
        Stream.of(new SchemaObject(kind, table.id().value(), table, table.name())),
        table.visibleColumns().stream()
            .map(
                column -> new SchemaObject(Kind.COLUMN, column.id().value(), table, column.name())),
        Stream.of(
                new SchemaObject(Kind.INDEX, key.id().value(), table, key.name()),
                new SchemaObject(Kind.CONSTRAINT, constraintOf(key.id()), table, key.name()))
            .filter(_ -> table.hasPrimaryKey()),
        table.indexes().stream()
            .map(index -> new SchemaObject(Kind.INDEX, index.id().value(), table, index.name())),
        table.indexes().stream()
            .filter(Index::constraint)
            .map(index ->
                new SchemaObject(Kind.CONSTRAINT, constraintOf(index.id()), table, index.name())),
        table.checks().stream()
            .filter(Check::isOfTable)
            .map(check -> new SchemaObject(Kind.CONSTRAINT, check.id(), table, check.name())),
        table.foreignKeys().stream()
            .map(
                foreign -> new SchemaObject(Kind.CONSTRAINT, foreign.id(), table, foreign.name())));
  }
}
