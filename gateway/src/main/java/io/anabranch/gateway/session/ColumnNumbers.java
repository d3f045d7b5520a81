package io.anabranch.gateway.session;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.query.bind.ResultColumn;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The numbers by which one client knows columns. Drivers remember a column's name by its number for
 * as long as they are connected. So once a result has shown a table, its columns keep their
 * numbers, and a dropped one leaves a gap.
 */
public final class ColumnNumbers {
  private static final int MOST_DROPPED_TABLES = 1_000;

  private final Map<TableId, List<ColumnId>> shown = new HashMap<>();

  /** Returns the number that a result's description gives for a column. */
  public int show(ResultColumn.Origin origin, Schema schema) {
    if (!shown.containsKey(origin.table())) {
      if (shown.size() > schema.tables().size() + MOST_DROPPED_TABLES) {
        shown
            .keySet()
            .retainAll(schema.tables().stream().map(Table::id).collect(Collectors.toSet()));
      }
      schema
          .findTable(origin.table())
          .ifPresent(table -> shown.put(table.id(), new ArrayList<>(ids(table))));
    }
    List<ColumnId> known = shown.get(origin.table());
    if (known == null) {
      return origin.number();
    }
    if (!known.contains(origin.column())) {
      schema.findTable(origin.table()).ifPresent(table -> addNew(known, ids(table)));
      addNew(known, List.of(origin.column()));
    }
    return known.indexOf(origin.column()) + 1;
  }

  /** Returns the number that the catalogs give for a column, or 0 for a row id. */
  public int of(Table table, ColumnId column) {
    List<ColumnId> known = shown.get(table.id());
    if (known == null) {
      return table.number(column);
    }
    if (!known.contains(column)) {
      addNew(known, ids(table));
    }
    return known.indexOf(column) + 1;
  }

  private static List<ColumnId> ids(Table table) {
    return table.visibleColumns().stream().map(Column::id).toList();
  }

  private static void addNew(List<ColumnId> known, List<ColumnId> columns) {
    known.addAll(columns.stream().filter(column -> !known.contains(column)).toList());
  }
}
