package io.anabranch.query.bind;

import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One column of a result.
 *
 * @param origin the table column that it shows unchanged, if any
 * @param place null until it is part of a select list or a FROM item
 */
public record ResultColumn(String name, Type type, @Nullable Origin origin, @Nullable Place place) {
  /** A column of a table, and its number there from 1. */
  public record Origin(TableId table, ColumnId column, int number) {}

  /**
   * Where in the statement's text a column comes from. Unlike its name and its position, this is
   * the same on every schema.
   *
   * @param items the item of the select list and, under each {@code *}, those that it expands
   * @param column set if the innermost {@code *} expands a table
   */
  public record Place(List<Integer> items, @Nullable ColumnId column) {
    public static Place of(int item) {
      return new Place(List.of(item), null);
    }
  }

  public ResultColumn(String name, Type type) {
    this(name, type, null);
  }

  public ResultColumn(String name, Type type, @Nullable Origin origin) {
    this(name, type, origin, null);
  }

  public ResultColumn withName(String newName) {
    return new ResultColumn(newName, type, origin, place);
  }

  /** Gives a column that has no place yet that of this item. */
  public ResultColumn placedAt(int item) {
    return place == null ? new ResultColumn(name, type, origin, Place.of(item)) : this;
  }

  /** Returns the column as one of those that an item of a select list, or of FROM, stands for. */
  public ResultColumn within(int item) {
    Place inner = Objects.requireNonNull(place);
    var outer =
        new Place(Stream.concat(Stream.of(item), inner.items().stream()).toList(), inner.column());
    return new ResultColumn(name, type, origin, outer);
  }

  public static List<Type> types(List<ResultColumn> columns) {
    return columns.stream().map(ResultColumn::type).toList();
  }
}
