package io.anabranch.catalog.history;

import io.anabranch.base.Bytes;
import io.anabranch.catalog.history.ToolRows.Held;
import io.anabranch.catalog.state.HistoryScript.Row;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.schema.Column;
import io.anabranch.model.schema.Hidden;
import io.anabranch.model.schema.Schema;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.HistoryRequests.Cargo;
import java.util.Iterator;
import java.util.List;

/** Turns merged history into the rows that each shard of production commits with a swap. */
public final class HistoryCargo {
  /** Draws production's serial values. */
  public interface Serials {
    /** Returns so many rising values of a column, all above one that its table holds. */
    List<Long> draw(Column column, long above, int count);
  }

  private HistoryCargo() {}

  /**
   * Adds them to the cargo of each shard.
   *
   * @param after the schema that the swap leaves, which may lack some of the tables
   */
  public static void add(
      HistoryMerge merge,
      ToolRows production,
      Schema after,
      Serials serials,
      Environment now,
      List<Cargo> cargoes) {
    int shards = cargoes.size();
    for (HistoryMerge.Outcome outcome : merge.outcomes()) {
      TableId id = outcome.table.table().id();
      Held held = production.find(id).orElse(null);
      for (int shard = 0; held != null && shard < shards; shard++) {
        cargoes.get(shard).seen().put(id, held.digests().get(shard));
      }
      ToolTable target = after.findTable(id).map(ToolTable::new).orElse(null);
      if (target == null) {
        continue;
      }
      if (held != null) {
        var stored = new ToolTable(Hidden.strip(held.table()));
        List<Bytes> rows = held.visibleRows();
        for (int place : outcome.deleted) {
          Bytes row = rows.get(place);
          cargoes.get(stored.shardOf(row, shards)).delete(id, row);
        }
      }
      for (Column column : outcome.inserted.isEmpty() ? List.<Column>of() : target.counted()) {
        Iterator<Long> values =
            serials
                .draw(
                    column,
                    HistoryMerge.highest(outcome.present.stream(), column.name()),
                    outcome.inserted.size())
                .iterator();
        outcome.inserted.replaceAll(row -> row.with(column.name(), values.next().toString()));
      }
      for (Row each : merge.finished(outcome)) {
        Bytes row = target.encode(each, now);
        cargoes.get(target.shardOf(row, shards)).insert(id, row);
      }
    }
  }
}
