package io.anabranch.shard.switching;

import io.anabranch.base.Bytes;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.Check;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.query.TableRules.UniqueValue;
import io.anabranch.shard.query.Violations;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks the rows of tables that a switch creates or alters, by themselves and against each other.
 */
final class FirstRows {
  private FirstRows() {}

  /** Returns the rows as inserts, or throws the rule that one of them breaks. Any thread. */
  static List<RowChange> checked(SchemaChange change, Map<TableId, List<Bytes>> rows) {
    var inserts = new ArrayList<RowChange>();
    var taken = new HashSet<UniqueValue>();
    for (TableChange created : change.tables()) {
      Table table =
          switch (created) {
            case TableChange.Created(Table after) -> after;
            case TableChange.Altered altered -> altered.after();
            case TableChange.Dropped _ -> null;
          };
      if (table != null && rows.containsKey(table.id())) {
        var rules = new TableRules(withValidChecks(table));
        for (Bytes given : rows.get(table.id())) {
          Bytes row = rules.complete(given);
          Bytes key = rules.key(row);
          take(taken, new UniqueValue(table.primaryKey().id(), key), rules, row);
          rules.uniqueValues(row).forEach(value -> take(taken, value, rules, row));
          inserts.add(new RowChange(table.id(), key, null, row));
        }
      }
    }
    return inserts;
  }

  /** Only the gateway knows which rows came after a NOT VALID check, and it has tested those. */
  private static Table withValidChecks(Table table) {
    return table.with(
        table.id(),
        table.name(),
        table.columns(),
        table.primaryKey(),
        table.shardKey(),
        table.indexes(),
        table.checks().stream().filter(Check::isValid).toList());
  }

  private static void take(Set<UniqueValue> taken, UniqueValue value, TableRules rules, Bytes row) {
    if (!taken.add(value)) {
      throw Violations.unique(rules, value.index(), row);
    }
  }
}
