package io.anabranch.branching.production;

import io.anabranch.base.Failpoints;
import io.anabranch.base.Folders;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.base.budget.Priority;
import io.anabranch.branching.backup.Exported;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.support.CheckpointTrash;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.support.Leases;
import io.anabranch.branching.support.Waiters;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.net.files.FileManifest;
import io.anabranch.net.files.FileTransfer;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import io.anabranch.store.StoreException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Lends this replica's files to a mirror that is being seeded. */
final class CheckpointServer implements AutoCloseable {
  /** A checkpoint pins files that compaction would free, so few may exist at once. */
  private static final int MAX_CHECKPOINTS = 2;

  private static final Duration CATCH_UP = Duration.ofSeconds(1);

  /** Every shard is asked at the same moment. The mirror waits half as long again. */
  private static final Duration TURN_PATIENCE = Duration.ofSeconds(20);

  /** Each checkpoint flushes the store, so a branch node gets a few at once and then must wait. */
  private static final int CHECKPOINT_BURST = 5;

  private static final Duration CHECKPOINT_PERIOD = Duration.ofSeconds(5);

  /** An inspection reads the whole store, so complaints get no more than this, on average. */
  private static final long INSPECTED_BYTES_PER_SECOND = 8 << 20;

  private static final Duration LEAST_INSPECTION_PERIOD = Duration.ofSeconds(10);

  private final NodeId self;
  private final Path root;
  private final CheckpointTrash trash;
  private final Leases<String, Path> leases;
  private final Transport.Registration files;

  /** The size of the last checkpoint, or 0 if a complaint has been heard since it was made. */
  private final AtomicLong lentBytes = new AtomicLong();

  CheckpointServer(
      ShardHost host,
      Transport transport,
      Supplier<ProductionData> data,
      Waiters waiters,
      Handlers handlers) {
    self = transport.self();
    root = host.folder().resolve("lent");
    Folders.delete(root);
    trash = new CheckpointTrash(host.scheduler());
    leases = new Leases<>(host, MAX_CHECKPOINTS, trash::retire);
    files =
        new FileTransfer(transport, host.scheduler(), FileTransfer.Purpose.SEED, host.shard())
            .serve(
                LogServer.READERS,
                id -> leases.use(FeedRequests.Checkpoint.idOfWhole(id)),
                host::inspect);
    var checkpoints = new Allowance(host.scheduler()::nanos, CHECKPOINT_BURST);
    var inspections = new Allowance(host.scheduler()::nanos, 1);
    handlers.serve(
        FeedRequests.LeaseCheckpoint.class,
        LogServer.READERS,
        lease -> {
          String damage = host.damage();
          if (damage != null) {
            throw new SqlException(SqlState.DATA_CORRUPTED, self + " has damaged files: " + damage);
          }
          BooleanSupplier current =
              () -> host.inGroup() && data.get().position() >= lease.leastPosition();
          return waiters
              .until(current, CATCH_UP)
              .thenCompose(_ -> {
                if (!current.getAsBoolean()) {
                  throw new CallException.NotDelivered(self + " is behind");
                }
                if (!checkpoints.take(CHECKPOINT_PERIOD)) {
                  throw new CallException.NotDelivered(self + " has just made several seeds");
                }
                Store store = data.get().store();
                String id = Long.toHexString(host.scheduler().random().nextLong());
                return host.scheduler()
                    .budget()
                    .turns()
                    .take(
                        () -> Priority.AWAITED,
                        TURN_PATIENCE,
                        () -> host.scheduler().offload(() -> checkpoint(store, id)));
              })
              .whenComplete((_, failure) -> {
                if (failure != null && StoreException.isDamage(failure)) {
                  host.inspect();
                }
              });
        });
    handlers.serve(
        FeedRequests.InspectFiles.class,
        LogServer.READERS,
        _ -> {
          long bytes = lentBytes.getAndSet(0);
          Duration period = LEAST_INSPECTION_PERIOD.plusSeconds(bytes / INSPECTED_BYTES_PER_SECOND);
          if (bytes > 0 && inspections.take(period)) {
            host.inspect();
          }
          return CompletableFuture.completedFuture(Done.DONE);
        });
    handlers.serve(
        FeedRequests.RenewCheckpoint.class,
        LogServer.READERS,
        renew -> {
          leases.use(renew.id());
          return CompletableFuture.completedFuture(Done.DONE);
        });
    handlers.serve(
        FeedRequests.ReleaseCheckpoint.class,
        LogServer.READERS,
        release -> CompletableFuture.completedFuture(leases.release(release.id())));
  }

  /** Returns whether no checkpoint is lent or being deleted. Any thread. */
  boolean isEmpty() {
    return leases.isEmpty() && trash.isEmpty();
  }

  private FeedRequests.Checkpoint checkpoint(Store store, String id) {
    Path folder = root.resolve(id);
    Folders.create(root);
    Store.Exported files = ProductionData.exportInParts(store, folder);
    Exported exported = ProductionData.exported(files.meta());
    leases.grant(id, folder);
    FileManifest manifest = FileManifest.of(id, folder);
    lentBytes.set(manifest.totalBytes());
    Failpoints.reach("seed.checkpointed");
    return new FeedRequests.Checkpoint(
        self,
        manifest,
        exported.tail(),
        exported.tables(),
        files.parts().isEmpty() ? null : files.parts());
  }

  @Override
  public void close() {
    files.close();
  }
}
