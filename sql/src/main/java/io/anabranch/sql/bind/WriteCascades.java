package io.anabranch.sql.bind;

import io.anabranch.model.schema.Cascades;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.sql.syntax.Write;
import java.util.List;

/** Finds the actions of foreign keys that a statement may set off. */
public final class WriteCascades {
  private WriteCascades() {}

  public static Cascades of(Write.OfTable write, Table table, Schema schema) {
    return switch (write) {
      case Write.Delete _ -> Cascades.ofDelete(schema, table.id());
      case Write.Update update ->
          Cascades.ofUpdate(schema, table, ids(table, update.assignments()));
      case Write.Insert insert ->
          Cascades.ofUpdate(
              schema,
              table,
              insert.onConflict() == null
                  ? List.of()
                  : ids(table, insert.onConflict().assignments()));
    };
  }

  private static List<ColumnId> ids(Table table, List<Write.Assignment> assignments) {
    return assignments.stream()
        .flatMap(set -> table.findColumn(set.column()).stream())
        .map(Column::id)
        .toList();
  }
}
