package io.anabranch.model.schema;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.anabranch.model.type.EnumType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the views of one schema stand on. */
public final class Views {

  private final Schema schema;
  private final Map<Long, View> views = new LinkedHashMap<>();
  private final Map<Long, Optional<Table>> sources = new HashMap<>();

  public Views(Schema schema) {
    this.schema = schema;
    schema.all(View.class).forEach(view -> views.put(view.id(), view));
  }

  /** Finds a table, or a view as a table. */
  public Optional<Table> source(long id) {
    return sources.computeIfAbsent(
        id,
        _ ->
            Optional.ofNullable(views.get(id))
                .map(view -> view.asTable(schema))
                .or(() -> schema.findTable(new TableId(id))));
  }

  /** Finds a column, if it has the type that the view knows. */
  public Optional<Column> column(ViewPart.SourceColumn part) {
    return source(part.source())
        .flatMap(table -> table.findColumn(part.id()))
        .filter(column -> ViewType.of(column.type()).equals(part.type()));
  }

  public Optional<String> typeName(long id) {
    return schema
        .findType(id)
        .map(EnumType::name)
        .or(() -> schema.findDefinition(id).map(Definition::name));
  }

  public Optional<String> label(ViewPart.EnumValue value) {
    return schema
        .findType(value.type())
        .flatMap(type -> type.findLabel(value.label()))
        .map(EnumType.Label::text);
  }

  /**
   * Finds the first thing that a view needs and this schema lacks, in words such as {@code column a
   * of table t}.
   *
   * @param earlier schemas of which one has it, and so can name it
   */
  public Optional<String> lack(View view, Views... earlier) {
    return Stream.concat(view.parts(ViewPart.Source.class), view.text().stream())
        .filter(part -> describe(part).isEmpty())
        .findFirst()
        .map(part ->
            Stream.of(earlier)
                .flatMap(each -> each.describe(part).stream())
                .findFirst()
                .orElse("something"))
        .or(() ->
            view.keys().stream()
                .filter(key -> !has(key))
                .findFirst()
                .flatMap(key -> describeSource(key.table().value()))
                .map(table -> "the primary key of " + table));
  }

  /**
   * Returns the views so that each follows those that it reads. Any in or behind a circle is left
   * out.
   */
  public List<View> inOrder() {
    ListMultimap<Long, View> readers = ArrayListMultimap.create();
    Multiset<Long> awaited = HashMultiset.create();
    for (View view : views.values()) {
      view.sources().stream()
          .filter(views::containsKey)
          .forEach(source -> {
            readers.put(source, view);
            awaited.add(view.id());
          });
    }
    List<View> order =
        views.values().stream()
            .filter(view -> !awaited.contains(view.id()))
            .collect(Collectors.toCollection(ArrayList::new));
    for (int i = 0; i < order.size(); i++) {
      for (View reader : readers.get(order.get(i).id())) {
        if (awaited.remove(reader.id(), 1) == 1) {
          order.add(reader);
        }
      }
    }
    return order;
  }

  /** Returns the views that read themselves, or one that does. */
  public Stream<View> circular() {
    Set<Long> sound = inOrder().stream().map(View::id).collect(Collectors.toSet());
    return views.values().stream().filter(view -> !sound.contains(view.id()));
  }

  private boolean has(View.Key key) {
    return source(key.table().value())
        .filter(table -> table.primaryKey().columns().equals(key.columns()))
        .isPresent();
  }

  private Optional<String> describe(ViewPart part) {
    return switch (part) {
      case ViewPart.Words _, ViewPart.Alias _, ViewPart.OwnColumn _ -> Optional.of("");
      case ViewPart.Source source -> describeSource(source.id());
      case ViewPart.SourceColumn used ->
          column(used)
              .map(column ->
                  "column " + column.name() + " of " + describeSource(used.source()).orElseThrow());
      case ViewPart.NamedType type -> typeName(type.id()).map(name -> "type " + name);
      case ViewPart.EnumValue value ->
          label(value)
              .map(text -> "value " + text + " of type " + typeName(value.type()).orElseThrow());
    };
  }

  private Optional<String> describeSource(long id) {
    return source(id).map(table -> (views.containsKey(id) ? "view " : "table ") + table.name());
  }
}
