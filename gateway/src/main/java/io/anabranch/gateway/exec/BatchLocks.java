package io.anabranch.gateway.exec;

import io.anabranch.base.Bytes;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.gateway.session.Work;
import io.anabranch.query.run.Execution;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Locks a batch of found rows on several shards. Some writers go by the key and others shard by
 * shard, and both orders agree within a shard. So it waits on one shard only while it holds none of
 * the batch on another.
 *
 * @param impatient the same step without waits, or null if that one has none
 */
record BatchLocks(ShardStep step, @Nullable ShardStep impatient) {
  /** Rows that are always busy on some shard are in the end taken shard by shard. */
  private static final int TRIES = 8;

  /** Returns the rows that it has locked. */
  List<List<Object>> take(Execution execution, Map<Integer, List<Bytes>> keys) {
    List<List<Object>> rows = new ArrayList<>();
    if (impatient != null && keys.size() > 1) {
      Work work = Exchange.of(execution).session().work();
      int mark = work.transaction().mark();
      Integer busy = keys.keySet().iterator().next();
      for (int tries = 0; tries < TRIES; tries++) {
        step.runOnFound(execution, busy, keys.getOrDefault(busy, List.of())).drain(rows::add);
        busy = takeOthers(impatient, execution, keys, busy, rows);
        if (busy == null) {
          return rows;
        }
        rows.clear();
        work.undoTo(mark);
      }
    }
    keys.forEach((shard, its) -> step.runOnFound(execution, shard, its).drain(rows::add));
    return rows;
  }

  /** Returns the first shard on which it would have to wait, or null if it has got all. */
  private static @Nullable Integer takeOthers(
      ShardStep impatient,
      Execution execution,
      Map<Integer, List<Bytes>> keys,
      int taken,
      List<List<Object>> rows) {
    for (var shard : keys.entrySet()) {
      try {
        if (shard.getKey() != taken) {
          impatient.runOnFound(execution, shard.getKey(), shard.getValue()).drain(rows::add);
        }
      } catch (SqlException e) {
        if (e.state() != SqlState.LOCK_NOT_AVAILABLE) {
          throw e;
        }
        return shard.getKey();
      }
    }
    return null;
  }
}
