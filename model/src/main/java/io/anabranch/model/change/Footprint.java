package io.anabranch.model.change;

import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * What some schema changes touch: their tables, and the names that those tables and their indexes
 * have before and after. Changes whose footprints do not overlap give the same schema in any order.
 */
public final class Footprint {
  private final Set<TableId> tables = new HashSet<>();
  private final Set<String> names = new HashSet<>();

  private Footprint() {}

  public static Footprint of(SchemaChange... changes) {
    var footprint = new Footprint();
    for (SchemaChange change : changes) {
      footprint.add(change);
    }
    return footprint;
  }

  public boolean overlaps(Footprint other) {
    return !Collections.disjoint(tables, other.tables) || !Collections.disjoint(names, other.names);
  }

  private void add(SchemaChange change) {
    for (TableChange table : change.tables()) {
      List<Table> versions =
          switch (table) {
            case TableChange.Created created -> List.of(created.after());
            case TableChange.Dropped dropped -> List.of(dropped.before());
            case TableChange.Altered altered -> List.of(altered.before(), altered.after());
          };
      versions.forEach(this::add);
    }
  }

  private void add(Table table) {
    tables.add(table.id());
    names.add(table.name());
    names.add(table.primaryKey().name());
    table.indexes().forEach(index -> names.add(index.name()));
  }
}
