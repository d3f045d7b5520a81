package io.anabranch.protocol.client;

import io.anabranch.base.SqlException;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Begun;
import io.anabranch.protocol.sql.Plan;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.ReadSeen;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Runs an update, a delete or a locking select on the rows that its shards had at one instant. */
record RowSearch(Statements statements, Steps steps, ShardSession session) {
  private static final int TRIES_AT_ONE_INSTANT = 3;

  Result findAndLock(Plan plan, Map<Integer, Arguments> shards) {
    for (int tries = 0; tries < TRIES_AT_ONE_INSTANT; tries++) {
      try {
        return atOneInstant(plan, shards);
      } catch (SqlException e) {
        if (!StatementRequests.isRowLeft(e)) {
          throw e;
        }
      }
    }

    // Rows leave their shards faster than an instant is chosen. Taking each shard as it is found
    // catches them, but may meet part of a transaction, so it serves only to hold them still.
    int before = steps.last();
    try {
      statements.lockInTurn(plan.lockingOnly(), shardByShard(shards));
      return atOneInstant(plan, shards);
    } catch (RuntimeException e) {
      steps.rollbackTo(before);
      throw e;
    }
  }

  private Result atOneInstant(Plan plan, Map<Integer, Arguments> shards) {
    try (ReadPoint point = session.readPoint(plan, shards)) {
      return atPoint(plan, shards, point);
    }
  }

  Result atPoint(Plan plan, Map<Integer, Arguments> shards, ReadPoint point) {
    return statements.lockInTurn(plan, point.findingRows(shards));
  }

  /** Notes where each later shard stands now, so that it can tell if a row leaves it meanwhile. */
  private Map<Integer, Arguments> shardByShard(Map<Integer, Arguments> shards) {
    var started = new TreeMap<>(shards);
    var calls = new TreeMap<Integer, CompletableFuture<Seen>>();
    for (int shard : started.tailMap(started.firstKey(), false).keySet()) {
      calls.put(shard, session.cluster().router().call(shard, new ReadSeen()));
    }
    calls.forEach((shard, call) -> {
      var begun = new Begun.OnLowerShards(session.cancellation().await(call).logIndex());
      started.computeIfPresent(shard, (_, arguments) -> arguments.begun(begun));
    });
    return started;
  }
}
