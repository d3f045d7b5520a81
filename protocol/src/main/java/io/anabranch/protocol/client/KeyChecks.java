package io.anabranch.protocol.client;

import io.anabranch.model.schema.Reference;
import io.anabranch.model.schema.Schema;
import io.anabranch.protocol.sql.Arguments;
import io.anabranch.protocol.sql.Plan;
import java.util.List;
import java.util.Map;

/** Has the shards do the work that a transaction's foreign keys have left. */
record KeyChecks(DatabaseClient database, Statements statements, Parts parts, PendingKeys keys) {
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
    Schema schema = database.schema();
    List<Integer> overtaken =
        parts.byShard().keySet().stream()
            .filter(shard -> statements.beganBefore(schema) || parts.changedLeader(shard))
            .toList();
    if (!overtaken.isEmpty() && !Reference.allOf(schema).isEmpty()) {
      run(overtaken);
    }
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
