package io.anabranch.gateway.exec;

import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.Type;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One column of a result.
 *
 * @param origin the table column that it shows unchanged, if any
 * @param catalogType what clients are told in place of its type, if anything
 */
public record ResultColumn(
    String name, Type type, @Nullable Origin origin, @Nullable CatalogType catalogType) {
  /** A column of a table, and its number there from 1. */
  public record Origin(TableId table, ColumnId column, int number) {}

  public ResultColumn(String name, Type type) {
    this(name, type, null, null);
  }

  public ResultColumn withName(String newName) {
    return new ResultColumn(newName, type, origin, catalogType);
  }

  public static List<Type> types(List<ResultColumn> columns) {
    return columns.stream().map(ResultColumn::type).toList();
  }
}
