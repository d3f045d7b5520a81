package io.anabranch.protocol.client;

import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.ShardRequests.ReadSchema;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Plan;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Has the shards do the work that a transaction's foreign keys have left. */
record KeyChecks(ShardSession session, Statements statements, Parts parts, PendingKeys keys) {
  /** A transaction that has left a shard alone for so long can afford to ask it for the schema. */
  private static final Duration LONG_PAUSE = Duration.ofSeconds(1);

  void runDue() {
    run(keys.due());
  }

  void runAll() {
    run(keys.all());
  }

  void runOn(int shard) {
    run(List.of(shard));
  }

  /**
   * A swap or a new leader may have left checks that no step has reported. Within a vote, they can
   * wait only briefly for a lock.
   */
  void runOnOvertaken() {
    if (parts.byShard().size() < 2) {
      return;
    }
    hearOfSwaps();
    Schema schema = session.database().schema();
    List<Integer> overtaken =
        parts.byShard().keySet().stream()
            .filter(shard -> statements.beganBefore(schema) || parts.changedLeader(shard))
            .toList();
    if (!overtaken.isEmpty() && !Reference.allOf(schema).isEmpty()) {
      run(overtaken);
    }
  }

  /** On an idle gateway nothing else would. A silent shard is left to the commit. */
  private void hearOfSwaps() {
    ClusterClient cluster = session.cluster();
    DatabaseClient database = session.database();
    long since = cluster.scheduler().nanos() - LONG_PAUSE.toNanos();
    parts.byShard().entrySet().stream()
        .filter(part -> part.getValue().hasEffects() && part.getValue().answeredAtNanos - since < 0)
        .findFirst()
        .map(part -> cluster.router().call(part.getKey(), new ReadSchema(database.id())))
        .ifPresent(
            call -> cluster.awaitAtMost(LONG_PAUSE, List.of(call.thenApply(database::learn))));
  }

  private void run(List<Integer> shards) {
    keys.startWrite(false);
    for (int shard : shards) {
      try {
        if (parts.join(shard).hasEffects()) {
          Arguments arguments = Plan.CHECK_KEYS.arguments(List.of(), keys.environment());
          statements.start(Plan.CHECK_KEYS, Map.of(shard, arguments), null, null).await().close();
        }
      } catch (StaleSchemaException e) {
        run(List.of(shard));
      }
    }
  }
}
