package io.anabranch.shard.txn;

import io.anabranch.protocol.DatabaseId;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes a branch rest for the own rows whose stored expressions hold the loop for longer than a
 * turn. Nothing can interrupt a row, so such rows must be too rare to show in another branch's p99.
 */
public final class SlowRows {
  private static final long FREE_NANOS = Duration.ofMillis(5).toNanos();
  private static final int RESTS_TIMES_AS_LONG = 100;
  private static final long OWED_WITHOUT_RESTING = Duration.ofSeconds(10).toNanos();
  private static final long MOST_FOR_A_ROW = Duration.ofSeconds(10).toNanos();

  private final ShardTerm term;
  private final Map<DatabaseId, Long> restedAt = new HashMap<>();

  SlowRows(ShardTerm term) {
    this.term = term;
  }

  public void charge(DatabaseId database, long countedNanos) {
    if (countedNanos > FREE_NANOS && !database.equals(DatabaseId.PRODUCTION)) {
      long now = term.nanos();
      restedAt.values().removeIf(at -> at - now <= 0);
      long rest = Math.min((countedNanos - FREE_NANOS) * RESTS_TIMES_AS_LONG, MOST_FOR_A_ROW);
      restedAt.put(database, restedAt.getOrDefault(database, now) + rest);
    }
  }

  /** Returns how long a database must wait before it writes another row. */
  public Duration rest(DatabaseId database) {
    Long at = restedAt.isEmpty() ? null : restedAt.get(database);
    return at == null
        ? Duration.ZERO
        : Duration.ofNanos(Math.max(0, at - term.nanos() - OWED_WITHOUT_RESTING));
  }
}
