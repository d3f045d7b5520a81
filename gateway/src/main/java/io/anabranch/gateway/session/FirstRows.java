package io.anabranch.gateway.session;

import io.anabranch.base.Bytes;
import io.anabranch.gateway.exec.RowBatch;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import io.anabranch.model.type.TextFormat;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** The rows that a transaction puts in the tables that it creates, sorted by shard. */
final class FirstRows {
  /** A shard applies them in one step, so they may be no larger than an ordinary commit. */
  private static final int MOST_ENTRIES_PER_SHARD = 16_000;

  private final Schema schema;
  private final Set<TableId> created;
  private final int shardCount;
  private final List<RowBatch> batches = new ArrayList<>();

  FirstRows(Schema before, SchemaChange change, int shardCount) {
    this.schema = change.applyTo(before);
    this.created =
        change.tables().stream()
            .filter(TableChange.Created.class::isInstance)
            .map(TableChange::id)
            .collect(Collectors.toSet());
    this.shardCount = shardCount;
  }

  /** Adds the rows of a table that the transaction has seen only with provisional ids. */
  void add(Table provisional, NewTables rows, Zone zone) {
    Table table = made(provisional).orElseThrow(PendingDdl::overtaken);
    var batch = new RowBatch(new RowBatch.Target(table), shardCount);
    List<Column> columns = table.visibleColumns();
    for (NewTables.Row row : rows.rows(provisional)) {
      List<Object> values = new ArrayList<>(row.values());
      for (int i = 0; i < values.size(); i++) {
        Type held = provisional.columns().get(i).type();
        Type stored = columns.get(i).type();
        // A type that the transaction creates has provisional ids too.
        if (values.get(i) != null && !held.equals(stored)) {
          values.set(
              i, TextFormat.parse(stored, TextFormat.format(held, values.get(i), zone), zone));
        }
      }
      if (!table.hasPrimaryKey()) {
        values.addFirst(row.id());
      }
      batch.add(values, 0);
    }
    batches.add(batch);
  }

  /** Returns a table with its ids, if the change creates it. */
  Optional<Table> made(Table provisional) {
    return schema.findTable(provisional.name()).filter(found -> created.contains(found.id()));
  }

  /** Returns the schema that the transaction leaves. */
  Schema schema() {
    return schema;
  }

  Set<TableId> tables() {
    return batches.stream().map(batch -> batch.target().table().id()).collect(Collectors.toSet());
  }

  /** Takes the tables of seed rows, which have limits of their own. */
  Map<Integer, Map<TableId, List<Bytes>>> byShard(Set<TableId> seeded) {
    var byShard = new HashMap<Integer, Map<TableId, List<Bytes>>>();
    for (int shard = 0; shard < shardCount; shard++) {
      long entries = 0;
      for (RowBatch batch : batches) {
        Table table = batch.target().table();
        List<Bytes> rows = batch.rowsOn(shard);
        entries += seeded.contains(table.id()) ? 0 : rows.size() * (1L + table.indexes().size());
        if (!rows.isEmpty()) {
          byShard.computeIfAbsent(shard, _ -> new HashMap<>()).put(table.id(), rows);
        }
      }
      if (entries > MOST_ENTRIES_PER_SHARD) {
        throw NewTables.tooMany(MOST_ENTRIES_PER_SHARD + " rows and index entries a shard");
      }
    }
    return byShard;
  }
}
