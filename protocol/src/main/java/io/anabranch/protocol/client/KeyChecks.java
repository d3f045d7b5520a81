package io.anabranch.protocol.client;

import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Plan;
import java.util.List;
import java.util.Map;

/** Has the shards do the work that a transaction's foreign keys have left. */
record KeyChecks(Statements statements, Parts parts, PendingKeys keys) {
  void runDue() {
    run(keys.due());
  }

  void runAll() {
    run(keys.all());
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
