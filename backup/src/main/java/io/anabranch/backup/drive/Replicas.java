package io.anabranch.backup.drive;

import io.anabranch.backup.BackupRequests.Order;
import io.anabranch.backup.BackupRequests.Report;
import io.anabranch.base.Scheduler;
import io.anabranch.net.NodeId;
import io.anabranch.protocol.Router;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Gives orders to production's replicas.
 *
 * @param members a shard's replicas as they are now
 */
public record Replicas(Router router, Scheduler scheduler, IntFunction<List<NodeId>> members) {
  /** A replica reports within a second, so one that takes this long is frozen or cut off. */
  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Starts an order, or asks how it stands. */
  public Report ask(NodeId replica, int shard, Order order) {
    return scheduler.await(router.transport().call(replica, shard, order, PATIENCE));
  }

  /**
   * Runs blocking work for all shards at once. It ends when all have, with results in shard order.
   */
  public <T> CompletableFuture<List<T>> onEachShard(IntFunction<T> work) {
    List<CompletableFuture<T>> all =
        IntStream.range(0, router.shardCount())
            .mapToObj(shard -> scheduler.spawnVirtual("backup-order", () -> work.apply(shard)))
            .toList();
    return CompletableFuture.allOf(all.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> all.stream().map(CompletableFuture::resultNow).toList());
  }
}
