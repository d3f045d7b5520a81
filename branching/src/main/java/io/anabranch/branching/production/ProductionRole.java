package io.anabranch.branching.production;

import io.anabranch.backup.BackupRequests;
import io.anabranch.base.Bytes;
import io.anabranch.base.Wire;
import io.anabranch.branching.backup.BackupServer;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.placement.ProductionTables;
import io.anabranch.branching.support.Handlers;
import io.anabranch.branching.support.Waiters;
import io.anabranch.model.row.RowChange;
import io.anabranch.model.schema.TableId;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Transport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.SwitchPlan;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.role.Database;
import io.anabranch.shard.role.Origin;
import io.anabranch.shard.role.ReadyCommit;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.store.Batch;
import io.anabranch.store.RootEditor;
import io.anabranch.store.Store;
import io.anabranch.store.TreeId;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A shard of production: its tables, and the change log that its mirror reads. */
public final class ProductionRole implements ShardRole {
  private static final long MOST_TRANSACTION_BYTES = 256L << 30;

  private final ShardHost host;
  private final long logBytes;
  private final AgeLimit logAge;
  private final Waiters waiters;
  private final Handlers handlers;
  private final CheckpointServer checkpoints;
  private final PinServer pins;
  private final BackupServer backups;
  private final MomentServer moments;

  /** Set when the log says to take a restore's tables, which this replica has lost or never had. */
  private volatile boolean lacksRestoredTables;

  private @Nullable ProductionData data;

  /** Set while this replica leads. */
  private @Nullable LogTrimmer trimmer;

  public ProductionRole(ShardHost host, Transport transport, LogRetention retention) {
    this.host = host;
    logBytes = retention.bytes();
    logAge = new AgeLimit(retention.age(), host.scheduler()::epochMillis, host.scheduler()::nanos);
    waiters = new Waiters(host.loop());
    handlers = new Handlers(host, transport);
    new LogServer(host, this::data, waiters, () -> trimmer != null).register(handlers);
    checkpoints = new CheckpointServer(host, transport, this::data, waiters, handlers);
    pins = new PinServer(host, this::data, handlers);
    backups =
        new BackupServer(
            host,
            waiters,
            () -> data().position(),
            () -> data().hasHadTables(),
            ProductionData::export);
    backups.register(handlers);
    moments = new MomentServer(host, this::data, logAge);
    moments.register(handlers);
    handlers.serve(
        BackupRequests.TakeTables.class,
        Set.of(NodeKind.CATALOG),
        take ->
            host.propose(Wire.encode(RoleCommand.class, RoleCommand.taking(take)))
                .thenApply(_ -> Done.DONE));
  }

  private ProductionData data() {
    if (data == null) {
      throw new CallException.NotDelivered("the shard is starting");
    }
    return data;
  }

  @Override
  public void load() {
    data = new ProductionData(host.store());
    lacksRestoredTables = false;
    pins.close();
  }

  @Override
  public @Nullable Database database(DatabaseId id) {
    return id.equals(DatabaseId.PRODUCTION)
        ? new ProductionDatabase(data().tables(), data().pending(), data().kept())
        : null;
  }

  @Override
  public Map<DatabaseId, Database> databases() {
    return Map.of(DatabaseId.PRODUCTION, Objects.requireNonNull(database(DatabaseId.PRODUCTION)));
  }

  @Override
  public long position(DatabaseId id) {
    return data().position();
  }

  @Override
  public long logChecksum() {
    return data().logChecksum();
  }

  @Override
  public CompletableFuture<Boolean> logPasses(long position, long checksum) {
    return moments.passes(position, checksum);
  }

  @Override
  public void admit(DatabaseId id, long bytes) {}

  @Override
  public long mostTransactionBytes() {
    return MOST_TRANSACTION_BYTES;
  }

  @Override
  public void attribute(Origin origin) {
    data().attribute(origin);
  }

  @Override
  public long commit(Batch batch, DatabaseId id, List<RowChange> changes, long epochMillis) {
    return data().record(batch, new LogEvent.Commit(changes), epochMillis);
  }

  @Override
  public void rehearseCommit(RootEditor rows, DatabaseId id, List<RowChange> changes) {
    data().tables().write(rows, changes);
  }

  @Override
  public Function<List<RowChange>, ReadyCommit> commitPreparer(DatabaseId id) {
    ProductionTables tables = data().tables();
    Store store = host.store();
    return changes -> {
      var commit = ProductionData.Drafted.of(store, tables, changes);
      return (batch, epochMillis) -> data().record(batch, commit, epochMillis);
    };
  }

  @Override
  public long beginLargeCommit(Batch batch, DatabaseId id, long epochMillis) {
    return data().record(batch, new LogEvent.LargeBegun(), epochMillis);
  }

  @Override
  public void endLargeCommit(Batch batch, DatabaseId id, long epochMillis) {
    data().record(batch, new LogEvent.LargeEnded(), epochMillis);
  }

  @Override
  public long mark(Batch batch, long cutId, long epochMillis) {
    return data().record(batch, new LogEvent.Marker(cutId), epochMillis);
  }

  @Override
  public @Nullable Long savedKeyMark(TableId table) {
    return data().keyMark(table);
  }

  @Override
  public void saveKeyMark(Batch batch, TableId table, @Nullable Long mark, long epochMillis) {
    if (!Objects.equals(mark, savedKeyMark(table))) {
      data().record(batch, new LogEvent.KeyMarked(table, mark), epochMillis);
    }
  }

  @Override
  public BuildQuorum switchQuorum() {
    return BuildQuorum.MAJORITY;
  }

  @Override
  public Runnable prepareSwitch(SwitchPlan plan) {
    ProductionTables tables = data().tables();
    if (tables.findPending(plan.loggedId()).isPresent()) {
      return data().prepare(ProductionData.Step.swap(plan));
    }
    Runnable begin = data().prepare(ProductionData.Step.begin(plan));
    return () -> {
      if (plan.change().startsFrom(tables.current().schema())) {
        begin.run();
      }
    };
  }

  @Override
  public void beginSwitch(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {
    data().record(batch, ProductionData.Step.begin(plan), epochMillis);
  }

  @Override
  public void cancelSwitch(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {
    data().record(batch, new LogEvent.BuildCancelled(plan.loggedId()), epochMillis);
  }

  @Override
  public long swap(Batch batch, DatabaseId id, SwitchPlan plan, long epochMillis) {
    return data().record(batch, ProductionData.Step.swap(plan), epochMillis);
  }

  @Override
  public Set<TreeId> requires(Bytes command) {
    Set<TreeId> trees =
        data()
            .tablesOf(Wire.decode(RoleCommand.class, command))
            .map(restored -> restored.tables().trees())
            .orElse(Set.of());
    lacksRestoredTables = !host.store().staged().containsAll(trees);
    return trees;
  }

  @Override
  public boolean wantsSnapshot() {
    return lacksRestoredTables;
  }

  @Override
  public void apply(Batch batch, Bytes command) {
    RoleCommand decoded = Wire.decode(RoleCommand.class, command);
    if (decoded.note() != null) {
      decoded.note().apply(batch);
    } else if (decoded.restored() == null) {
      batch.trimLog(decoded.trimThrough());
    } else {
      data().take(batch, decoded);
    }
  }

  @Override
  public void applied() {
    waiters.check();
    backups.applied();
  }

  @Override
  public void startLeading() {
    trimmer = new LogTrimmer(host, logBytes, logAge);
    trimmer.start();
  }

  @Override
  public void stopLeading() {
    if (trimmer != null) {
      trimmer.stop();
      trimmer = null;
    }
  }

  @Override
  public boolean settled() {
    return checkpoints.isEmpty();
  }

  @Override
  public void close() {
    stopLeading();
    handlers.close();
    checkpoints.close();
    backups.close();
    pins.close();
  }
}
