package io.anabranch.model.schema;

import com.google.common.collect.Maps;
import io.anabranch.model.type.Type;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A foreign key with its two tables, as one schema has them. They may be the same table. */
public record Reference(Table child, ForeignKey key, Table parent) {

  /** Returns those of a schema, in the order in which they act. */
  public static List<Reference> allOf(Schema schema) {
    if (schema.tables().stream().allMatch(table -> table.foreignKeys().isEmpty())) {
      return List.of();
    }
    Map<TableId, Table> tables = Maps.uniqueIndex(schema.tables(), Table::id);
    return schema.tables().stream()
        .flatMap(child ->
            child.foreignKeys().stream()
                .map(key ->
                    new Reference(child, key, Objects.requireNonNull(tables.get(key.parent())))))
        .sorted(Comparator.comparingLong(reference -> reference.key().turn()))
        .toList();
  }

  /** Returns whether equal values of two types have equal bytes in a key, and so the same shard. */
  public static boolean canMatch(Type child, Type parent) {
    return (child.isInteger() && parent.isInteger())
        || (isUnpaddedText(child) && isUnpaddedText(parent))
        || child.oid() == parent.oid();
  }

  private static boolean isUnpaddedText(Type type) {
    return type.isText() && type.kind() != Type.Kind.CHAR;
  }

  public List<Column> childColumns() {
    return key.columns().stream().map(child::column).toList();
  }

  public List<Column> parentColumns() {
    return key.referenced().stream().map(parent::column).toList();
  }

  public boolean joins(Predicate<TableId> table) {
    return table.test(child.id()) || table.test(parent.id());
  }

  /** Returns the primary key or unique index by which a parent is found. */
  public IndexId parentKey() {
    return parent.uniqueKeyOn(key.referenced()).orElseThrow();
  }

  /** Returns the place of the first pair of columns whose types cannot match. */
  public OptionalInt mismatch() {
    return IntStream.range(0, key.columns().size())
        .filter(i -> !canMatch(childColumns().get(i).type(), parentColumns().get(i).type()))
        .findFirst();
  }

  /** Says why a key cannot stand in a schema that was put together from several changes, if so. */
  public static Optional<String> flawOf(Table child, ForeignKey key, Schema schema) {
    Table parent = schema.findTable(key.parent()).orElse(null);
    if (parent == null) {
      return Optional.of("the table that it references is gone");
    }
    if (key.columns().stream().anyMatch(column -> child.findColumn(column).isEmpty())
        || key.referenced().stream().anyMatch(column -> parent.findColumn(column).isEmpty())) {
      return Optional.of("one of the columns that it joins is gone");
    }
    if (parent.uniqueKeyOn(key.referenced()).isEmpty()) {
      return Optional.of(
          "the unique key of table \"" + parent.name() + "\" that it references is gone");
    }
    return new Reference(child, key, parent).mismatch().isPresent()
        ? Optional.of("the columns that it joins have incompatible types")
        : Optional.empty();
  }
}
