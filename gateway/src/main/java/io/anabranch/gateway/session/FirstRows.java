package io.anabranch.gateway.session;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.exec.RowBatch;
import io.anabranch.model.change.SchemaChange;
import io.anabranch.model.change.TableChange;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.Table;
import io.anabranch.model.schema.TableId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The rows that a transaction puts in the tables that it creates, sorted by shard. */
final class FirstRows {
  /** A shard applies them in one step, so they may be no larger than an ordinary commit. */
  private static final int MOST_ENTRIES_PER_SHARD = 16_000;

  private static final int MOST_BYTES = 8 << 20;

  private final Schema schema;
  private final Set<TableId> created;
  private final int shardCount;
  private final Map<String, RowBatch> batches = new LinkedHashMap<>();
  private long bytes;

  FirstRows(Schema before, SchemaChange change, int shardCount) {
    this.schema = change.applyTo(before);
    this.created =
        change.tables().stream()
            .filter(TableChange.Created.class::isInstance)
            .map(TableChange::id)
            .collect(Collectors.toSet());
    this.shardCount = shardCount;
  }

  void add(Seed seed) {
    RowBatch batch = batches.computeIfAbsent(seed.table(), this::newBatch);
    seed.forEachRow(
        schema,
        row -> {
          bytes -= batch.bytes();
          batch.add(row, 0);
          bytes += batch.bytes();
          if (bytes > MOST_BYTES) {
            throw tooMany((MOST_BYTES >> 20) + " MB");
          }
        });
  }

  Map<Integer, Map<TableId, List<Bytes>>> byShard() {
    var byShard = new HashMap<Integer, Map<TableId, List<Bytes>>>();
    for (int shard = 0; shard < shardCount; shard++) {
      long entries = 0;
      for (RowBatch batch : batches.values()) {
        Table table = batch.target().table();
        List<Bytes> rows = batch.rowsOn(shard);
        entries += rows.size() * (1L + table.indexes().size());
        if (!rows.isEmpty()) {
          byShard.computeIfAbsent(shard, _ -> new HashMap<>()).put(table.id(), rows);
        }
      }
      if (entries > MOST_ENTRIES_PER_SHARD) {
        throw tooMany(MOST_ENTRIES_PER_SHARD + " rows and index entries a shard");
      }
    }
    return byShard;
  }

  private RowBatch newBatch(String name) {
    Table table =
        schema
            .findTable(name)
            .filter(found -> created.contains(found.id()))
            .orElseThrow(PendingDdl::overtaken);
    return new RowBatch(new RowBatch.Target(table), shardCount);
  }

  private static SqlException tooMany(String limit) {
    return new SqlException(
        SqlState.PROGRAM_LIMIT_EXCEEDED,
        "a transaction may put at most " + limit + " in the tables that it creates",
        null,
        "Commit the DDL first, and then load the rows.");
  }
}
