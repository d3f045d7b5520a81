package io.anabranch.branching.backup;

import io.anabranch.backup.BackupRequests;
import io.anabranch.base.Folders;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.support.Waiters;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** Takes the catalog's orders on one replica of production, whether it leads or not. */
public final class BackupServer implements AutoCloseable {
  private static final Set<NodeKind> CATALOG = Set.of(NodeKind.CATALOG);
  private static final Duration CATCH_UP = Duration.ofSeconds(1);

  private final ShardHost host;
  private final Path restoring;
  private final Waiters applied;
  private final LongSupplier position;
  private final BooleanSupplier hasHadTables;
  private final Job<BackupRequests.SendLog> logs;
  private final Job<BackupRequests.SendBase> bases;
  private final Job<BackupRequests.Rebuild> rebuilds;
  private boolean inUse;
  private long latestRestore;

  /**
   * Prepares to take orders.
   *
   * @param applied is checked whenever the position changes
   * @param export copies a store's trees into a folder
   */
  public BackupServer(
      ShardHost host,
      Waiters applied,
      LongSupplier position,
      BooleanSupplier hasHadTables,
      BiFunction<Store, Path, Exported> export) {
    this.host = host;
    this.applied = applied;
    this.position = position;
    this.hasHadTables = hasHadTables;
    Path sending = host.folder().resolve("backup");
    Folders.delete(sending);
    logs = new Job<>(host, new LogSender(host.shard(), host.scheduler().budget().buffers()));
    bases = new Job<>(host, new BaseSender(host, sending, export));
    restoring = host.folder().resolve("restore");
    rebuilds = new Job<>(host, new Rebuilder(host, restoring));
  }

  public void register(Handlers handlers) {
    handlers.serve(
        BackupRequests.SendLog.class,
        CATALOG,
        order -> reach(order.through()).thenCompose(_ -> logs.ask(order)));
    handlers.serve(
        BackupRequests.SendBase.class,
        CATALOG,
        order -> reach(order.leastPosition()).thenCompose(_ -> bases.ask(order)));
    handlers.serve(
        BackupRequests.Rebuild.class, CATALOG, order -> reach(0).thenCompose(_ -> rebuild(order)));
  }

  /** Frees what a failed restore has left, once the shard has tables and so can take no other. */
  public void applied() {
    if (inUse || !hasHadTables.getAsBoolean()) {
      return;
    }
    inUse = true;
    if (!host.store().staged().isEmpty()) {
      host.store().discardStaged();
    }
    host.scheduler()
        .offload(() -> {
          Folders.delete(restoring);
          return Done.DONE;
        });
  }

  private CompletableFuture<BackupRequests.Report> rebuild(BackupRequests.Rebuild order) {
    if (hasHadTables.getAsBoolean()) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, "shard " + host.shard() + " is not empty");
    }
    // A leader of the catalog that was paused may still ask for one that has been given up.
    if (order.restoreId() < latestRestore) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "it has begun a later restore than the catalog knows; restart this node");
    }
    latestRestore = order.restoreId();
    return rebuilds.ask(order);
  }

  private CompletableFuture<Void> reach(long least) {
    BooleanSupplier current = () -> host.inGroup() && position.getAsLong() >= least;
    return applied
        .until(current, CATCH_UP)
        .thenRun(() -> {
          if (!current.getAsBoolean() || host.damage() != null) {
            throw new CallException.NotDelivered("its replica is behind or damaged");
          }
        });
  }

  @Override
  public void close() {
    List.of(logs, bases, rebuilds).forEach(Job::close);
  }
}
