package io.anabranch.shard.leader;

import io.anabranch.model.change.RowMapping;
import io.anabranch.model.schema.TableId;
import io.anabranch.protocol.SwitchRequests.TableSize;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.store.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Measures tables, and converts a sample of their rows to see how much more disk a copy takes.
 * Nobody has approved those conversions, so a shard runs one sample at a time, and bounds its work.
 */
final class RowGrowth {
  private static final int MOST_WAITING = 8;

  private final LocalShard shard;
  private CompletableFuture<?> latest = CompletableFuture.completedFuture(null);
  private int waiting;

  RowGrowth(LocalShard shard) {
    this.shard = shard;
  }

  /** Completes on the loop. Behind too many others, it gives the sizes without their growth. */
  CompletableFuture<List<TableSize>> measure(Database database, Map<TableId, RowMapping> copies) {
    List<TableSize> sizes = database.sizes(shard.store());
    if (copies.isEmpty() || waiting == MOST_WAITING) {
      return CompletableFuture.completedFuture(sizes);
    }
    Snapshot snapshot = shard.store().snapshot();
    waiting++;
    CompletableFuture<List<TableSize>> measured =
        latest
            .thenCompose(_ ->
                shard
                    .scheduler()
                    .offload(() -> {
                      var sample = new GrowthSample(shard.scheduler()::nanos);
                      return sizes.stream()
                          .map(size -> sample.of(size, copies, database, snapshot))
                          .toList();
                    }))
            .whenCompleteAsync(
                (_, _) -> {
                  waiting--;
                  snapshot.close();
                },
                shard.loop());
    latest = measured.exceptionally(_ -> sizes);
    return measured;
  }
}
