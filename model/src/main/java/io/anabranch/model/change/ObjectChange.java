package io.anabranch.model.change;

import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.anabranch.model.schema.Table;
import java.lang.reflect.RecordComponent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table, column, index, constraint, type or definition that a change creates, drops or alters.
 * The guards of merges and reverts read this list, and find what differs by the components of the
 * objects' records. So none passes a kind or an attribute that it has not heard of.
 *
 * @param table the change of the table that it is or belongs to, if any
 */
public record ObjectChange(
    long id, @Nullable Record before, @Nullable Record after, @Nullable TableChange table) {
  /** The components of a table whose elements are objects of their own. */
  private static final Set<String> PARTS = Set.of("columns", "indexes", "checks", "foreignKeys");

  public static Stream<ObjectChange> allOf(SchemaChange change) {
    return Streams.concat(
        change.tables().stream().flatMap(ObjectChange::allOf),
        change.types().stream()
            .map(type -> new ObjectChange(type.id(), type.before(), type.after(), null)),
        change.definitions().stream()
            .map(each ->
                new ObjectChange(each.id(), (Record) each.before(), (Record) each.after(), null)));
  }

  private static Stream<ObjectChange> allOf(TableChange change) {
    Map<Long, Record> before =
        switch (change) {
          case TableChange.Created _ -> Map.of();
          case TableChange.Dropped(Table old) -> objectsOf(old);
          case TableChange.Altered altered -> objectsOf(altered.before());
        };
    Map<Long, Record> after =
        switch (change) {
          case TableChange.Created(Table made) -> objectsOf(made);
          case TableChange.Dropped _ -> Map.of();
          case TableChange.Altered altered -> objectsOf(altered.after());
        };
    return Sets.union(before.keySet(), after.keySet()).stream()
        .filter(id -> !Objects.equals(before.get(id), after.get(id)))
        .map(id -> new ObjectChange(id, before.get(id), after.get(id), change));
  }

  private static Map<Long, Record> objectsOf(Table table) {
    Map<Long, Record> objects = new LinkedHashMap<>();
    objects.put(table.id().value(), table);
    table.columns().forEach(column -> objects.put(column.id().value(), column));
    table.indexes().forEach(index -> objects.put(index.id().value(), index));
    table.checks().forEach(check -> objects.put(check.id(), check));
    table.foreignKeys().forEach(key -> objects.put(key.id(), key));
    return objects;
  }

  /** Returns the objects of one kind that a change creates, also with their tables. */
  public static <T> Stream<T> created(SchemaChange change, Class<T> kind) {
    return allOf(change)
        .filter(each -> each.before() == null && kind.isInstance(each.after()))
        .map(each -> kind.cast(each.newest()));
  }

  /** Returns those that it drops. */
  public static <T> Stream<T> dropped(SchemaChange change, Class<T> kind) {
    return allOf(change)
        .filter(each -> each.after() == null && kind.isInstance(each.before()))
        .map(each -> kind.cast(each.newest()));
  }

  public Record newest() {
    return Objects.requireNonNull(after == null ? before : after);
  }

  /** Names the components in which two versions of an object differ, apart from a table's parts. */
  public static List<String> differences(Record one, Record other) {
    return Stream.of(one.getClass().getRecordComponents())
        .filter(component -> !(one instanceof Table && PARTS.contains(component.getName())))
        .filter(component -> !Objects.equals(read(component, one), read(component, other)))
        .map(RecordComponent::getName)
        .toList();
  }

  private static @Nullable Object read(RecordComponent component, Record object) {
    try {
      return component.getAccessor().invoke(object);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot read " + component, e);
    }
  }
}
