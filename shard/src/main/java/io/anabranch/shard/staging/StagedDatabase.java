package io.anabranch.shard.staging;

import com.google.common.base.Suppliers;
import io.anabranch.model.schema.TableId;
import io.anabranch.shard.query.TableRules;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.ForwardingDatabase;
import io.anabranch.shard.role.TableReader;
import io.anabranch.store.StoreReader;

/** A database with one transaction's staged writes on top. */
public record StagedDatabase(Database below, StagedWrites staged) implements ForwardingDatabase {
  @Override
  public TableReader table(TableId table, StoreReader store) {
    TableReader rows = below.table(table, store);
    return staged.touches(table)
        ? new StagedTable(
            rows,
            table,
            new StagedRows(staged, store),
            Suppliers.memoize(() -> new TableRules(schema().table(table))))
        : rows;
  }
}
