package io.anabranch.shard.txn;

import io.anabranch.base.Failpoints;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Slows a database's large transactions while a swap or a cut waits for a moment in which no shard
 * drains one. They stage one piece after each rest, so drains end much sooner than new ones begin.
 * All shards are asked at once, and so they rest together.
 */
final class StagingRests {
  /** Within the time for which a swap may hold a write. */
  private static final Duration REST = Duration.ofMillis(250);

  /** Enough to last until the catalog asks again. */
  private static final int RESTS_IN_A_ROW = 4;

  private final ShardTerm term;
  private final Map<DatabaseId, CompletableFuture<Void>> resting = new HashMap<>();

  StagingRests(ShardTerm term) {
    this.term = term;
  }

  void begin(DatabaseId database) {
    rest(database, RESTS_IN_A_ROW);
  }

  /** Completes at the end of the database's present rest, or at once if there is none. */
  CompletableFuture<Void> await(DatabaseId database) {
    CompletableFuture<Void> over = resting.get(database);
    return over == null
        ? CompletableFuture.completedFuture(null)
        : over.thenRun(() -> Failpoints.reach("commit.rested"));
  }

  private void rest(DatabaseId database, int left) {
    var over = new CompletableFuture<Void>();
    resting.put(database, over);
    term.schedule(
        REST,
        () -> {
          if (resting.remove(database, over) && left > 1) {
            rest(database, left - 1);
          }
          over.complete(null);
        });
  }
}
