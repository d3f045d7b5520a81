package io.anabranch.gateway.exec;

import io.anabranch.model.schema.IndexId;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.client.ReadPoint;
import io.anabranch.protocol.client.ReadTrees;
import io.anabranch.query.run.Execution;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The reads of a statement that goes to the shards more than once, which must show one instant.
 *
 * @param locks whether it locks the rows that one of them finds
 */
public record ReadSet(long schemaVersion, List<Access> reads, boolean locks) {
  /** Chooses the instant, among the shards that these reads can reach in this run. */
  ReadPoint choose(Execution execution) {
    var needed = new TreeSet<Integer>();
    boolean mayReadAny = false;
    var tables = new HashSet<TableId>();
    var indexes = new HashSet<IndexId>();
    for (Access read : reads) {
      tables.add(read.tableId());
      read.indexId().ifPresent(indexes::add);
      Set<Integer> shards = read.shardsKnownAtStart(execution);
      if (shards == null) {
        mayReadAny = true;
      } else {
        needed.addAll(shards);
      }
    }
    return Exchange.of(execution)
        .session()
        .isolation()
        .readPoint(schemaVersion, needed, mayReadAny, new ReadTrees(tables, indexes), locks);
  }
}
