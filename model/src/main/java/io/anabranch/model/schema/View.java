package io.anabranch.model.schema;

import com.google.common.collect.Streams;
import io.anabranch.base.Shared;
import io.anabranch.base.WireTag;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A named query. Its text has no star, and knows each object of the schema by its id, so it means
 * the same whatever is added or renamed later.
 *
 * @param keys the primary keys by which it groups while it reads other columns of their tables
 */
@Shared
@WireTag(0x71e301)
public record View(
    long id,
    @Nullable String namespace,
    String name,
    List<Output> columns,
    List<ViewPart> text,
    List<Key> keys)
    implements Definition {
  /** One of its columns. */
  public record Output(ColumnId id, String name, ViewType type) {}

  /** A table's primary key. */
  public record Key(TableId table, List<ColumnId> columns) {}

  public View {
    columns = List.copyOf(columns);
    text = List.copyOf(text);
    keys = List.copyOf(keys);
  }

  @Override
  public String kind() {
    return "view";
  }

  @Override
  public boolean isRelation() {
    return true;
  }

  @Override
  public View withId(long newId) {
    return new View(newId, namespace, name, columns, text, keys);
  }

  @Override
  public View withName(String newName) {
    return new View(id, namespace, newName, columns, text, keys);
  }

  public View withColumns(List<Output> others) {
    return new View(id, namespace, name, others, text, keys);
  }

  public <T extends ViewPart> Stream<T> parts(Class<T> kind) {
    return text.stream().filter(kind::isInstance).map(kind::cast);
  }

  /** Returns the ids of the tables and views that it names. */
  public List<Long> sources() {
    return parts(ViewPart.Source.class).map(ViewPart.Source::id).distinct().toList();
  }

  /** Returns the ids of the tables, views and types that it needs. */
  public Stream<Long> needs() {
    return Streams.concat(
        sources().stream(),
        parts(ViewPart.NamedType.class).map(ViewPart.NamedType::id),
        parts(ViewPart.EnumValue.class).map(ViewPart.EnumValue::type));
  }

  /** Returns a table of its id, name and columns, which has no key and is stored nowhere. */
  public Table asTable(Schema schema) {
    return new Table(
        new TableId(id),
        name,
        columns.stream()
            .map(column ->
                new Column(
                    column.id(), column.name(), column.type().in(schema), false, null, null, null))
            .toList(),
        new Table.PrimaryKey(new IndexId(0), "", List.of()),
        columns.getFirst().id(),
        List.of(),
        List.of(),
        namespace,
        null,
        List.of());
  }

  /** Gives other ids to itself, to its columns and to all that it names. */
  public View renumbered(LongUnaryOperator ids) {
    UnaryOperator<ColumnId> columnIds = column -> new ColumnId(ids.applyAsLong(column.value()));
    UnaryOperator<ViewType> types =
        type ->
            type.enumId() == null
                ? type
                : new ViewType(type.plain(), ids.applyAsLong(type.enumId()));
    return new View(
        ids.applyAsLong(id),
        namespace,
        name,
        columns.stream()
            .map(column ->
                new Output(columnIds.apply(column.id()), column.name(), types.apply(column.type())))
            .toList(),
        text.stream()
            .map(part ->
                switch (part) {
                  case ViewPart.Words _, ViewPart.Alias _, ViewPart.OwnColumn _ -> part;
                  case ViewPart.Source source -> new ViewPart.Source(ids.applyAsLong(source.id()));
                  case ViewPart.SourceColumn column ->
                      new ViewPart.SourceColumn(
                          ids.applyAsLong(column.source()),
                          columnIds.apply(column.id()),
                          types.apply(column.type()));
                  case ViewPart.NamedType type ->
                      new ViewPart.NamedType(ids.applyAsLong(type.id()));
                  case ViewPart.EnumValue value ->
                      new ViewPart.EnumValue(ids.applyAsLong(value.type()), value.label());
                })
            .toList(),
        keys.stream()
            .map(key ->
                new Key(
                    new TableId(ids.applyAsLong(key.table().value())),
                    key.columns().stream().map(columnIds).toList()))
            .toList());
  }
}
