package io.anabranch.gateway.session;

import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.ColumnId;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.query.bind.ResultColumn;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The numbers by which one client knows columns. Drivers remember a column's name by its number for
 * as long as they are connected. So once a result has shown a table, no number passes to another of
 * its columns, and a dropped one leaves a gap. The numbers also give the order of {@code *}, so a
 * column that appears among the others moves those after it to new ones.
 */
public final class ColumnNumbers {
  private static final int MOST_DROPPED_TABLES = 1_000;

  /** The numbers of one table's columns, past and present. */
  private static final class Numbering {
    private final Map<ColumnId, Integer> numbers = new HashMap<>();
    private WeakReference<Table> follows = new WeakReference<>(null);
    private int highest;

    Numbering follow(Table table) {
      if (!follows.refersTo(table)) {
        follows = new WeakReference<>(table);
        int previous = 0;
        for (Column column : table.visibleColumns()) {
          if (of(column.id()) <= previous) {
            numbers.put(column.id(), ++highest);
          }
          previous = of(column.id());
        }
      }
      return this;
    }

    int of(ColumnId column) {
      return numbers.getOrDefault(column, 0);
    }

    Numbering copy() {
      var copy = new Numbering();
      copy.numbers.putAll(numbers);
      copy.highest = highest;
      return copy;
    }
  }

  private final Map<TableId, Numbering> shown = new HashMap<>();

  /** Returns the number that a result's description gives for a column. */
  public int show(ResultColumn.Origin origin, Schema schema) {
    if (shown.size() > schema.tables().size() + MOST_DROPPED_TABLES) {
      shown.keySet().retainAll(schema.tables().stream().map(Table::id).collect(Collectors.toSet()));
    }
    Numbering known = shown.get(origin.table());
    if (known == null || known.of(origin.column()) == 0) {
      known =
          schema
              .findTable(origin.table())
              .map(table -> shown.computeIfAbsent(table.id(), _ -> new Numbering()).follow(table))
              .orElse(known);
    }
    return known == null ? origin.number() : known.of(origin.column());
  }

  /** Returns the number that the catalogs give for a column, or 0 for a row id. */
  public int of(Table table, ColumnId column) {
    Numbering known = shown.get(table.id());
    if (known == null) {
      return table.number(column);
    }
    // A column of pending DDL gets another id at the commit.
    boolean provisional =
        table.columns().stream().anyMatch(each -> each.id().value() > PendingDdl.UNISSUED_IDS);
    return (provisional ? known.copy() : known).follow(table).of(column);
  }
}
