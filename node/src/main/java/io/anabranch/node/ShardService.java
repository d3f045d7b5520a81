package io.anabranch.node;

import com.google.common.base.Suppliers;
import com.google.common.collect.Collections2;
import com.google.common.collect.Lists;
import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.base.worker.WorkerSetup;
import io.anabranch.branching.BranchRole;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.node.warm.WarmUp;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftTuning;
import io.anabranch.raft.ReadSharing;
import io.anabranch.shard.HeldReplicas;
import io.anabranch.shard.ShardConfig;
import io.anabranch.shard.ShardServer;
import io.anabranch.shard.query.MemoryAccount;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.shard.term.StagingLimits;
import io.anabranch.store.Storage;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.rocksdb.NativeLibraryLoader;

/** The shard replicas of one node, which share its storage. */
record ShardService(
    NodeId self, HeldReplicas held, WarmUp warmUp, Storage storage, Scheduler scheduler)
    implements Service {
  private static final Duration LONGEST_LOG_AGE = Duration.ofDays(1);

  /** The fault checker has followers share reads under its light load. */
  private static final ReadSharing READ_SHARING =
      ReadSharing.valueOf(System.getProperty("anabranch.readSharing", "UNDER_LOAD"));

  private static final Duration PREFERENCE_LIFE = Duration.ofSeconds(1);

  static Service start(NodeRuntime node) throws IOException {
    Memory.lowerOptimizer();
    Scheduler scheduler = node.scheduler();
    Storage storage =
        startStorage(node.config(), node.folder(), scheduler, SharedMachine.hasProduction(node));
    Preloader.load("model", "protocol", "raft", "store", "shard", "branching");
    SharedMachine.connect(node);
    scheduler.budget().buffers().takeFrom(MemoryAccount::countBuffers, MemoryAccount::spareBytes);
    List<Integer> shards = Placement.shardsOn(node.config(), node.topology());
    scheduler.budget().shareAmongShards(Math.max(1, shards.size()));
    Metrics.gauge("anabranch.background.processors", scheduler.budget(), Budget::processorsGranted);
    Metrics.gauge("anabranch.background.pace", scheduler.budget(), Budget::pace);
    var starting =
        Opening.of(shards, scheduler.budget().processors(), shard -> start(node, shard, storage));
    var warmUp = new WarmUp(node.folder().scratch().resolve("rehearsal"), scheduler);
    boolean followers = node.cluster().replicas() > 1;
    if (followers) {
      warmUp.link();
    }
    Path home = node.config().dataDir();
    var held =
        new HeldReplicas(
            node.layout(),
            node.transport(),
            scheduler,
            new HeldReplicas.Disk(
                home,
                node.folder().scratch(),
                home.toFile()::getUsableSpace,
                (_, folder) -> ShardServer.lastEntryIn(folder, storage)),
            starting.stream().map(scheduler::await).toList(),
            shard -> start(node, shard, storage));
    if (followers && node.config().cluster() == Cluster.PRODUCTION) {
      warmUp.compileOnceBusy(Collections2.transform(held.servers(), ShardServer::raft));
      // A new leader would otherwise shake hands with every other leader at once, for seconds.
      node.keepConnectedToShards(Lane.FOREGROUND);
    }
    if (!SharedMachine.hasProduction(node) && Memory.workerBytes(node.config()) > 0) {
      warmUp.rehearseFirstBranch();
    }
    node.keepConnectedToGateways();
    return new ShardService(node.transport().self(), held, warmUp, storage, scheduler);
  }

  @Override
  public Map<Integer, RaftGroup<?>> replicas() {
    var replicas = new TreeMap<Integer, RaftGroup<?>>();
    held.servers().forEach(server -> replicas.put(server.shard(), server.raft()));
    return replicas;
  }

  @Override
  public boolean settled(int shard) {
    return held.servers().stream()
        .filter(server -> server.shard() == shard)
        .allMatch(ShardServer::settled);
  }

  @Override
  public Optional<String> refusal() {
    return held.servers().stream().flatMap(server -> server.refusal().stream()).findFirst();
  }

  @Override
  public boolean counts(RaftGroup<?> replica) {
    return replica.membership().voters().contains(self);
  }

  @Override
  public Optional<String> bystander() {
    return held.servers().stream()
        .filter(server -> !counts(server.raft()) && server.missesARead())
        .map(server ->
            "shard %d: is being moved, and has no vote here; it waits for a transaction that began before its copy, which pg_stat_activity shows"
                .formatted(server.shard()))
        .findFirst()
        .or(Service.super::bystander);
  }

  @Override
  public boolean warming() {
    return warmUp.underWay();
  }

  @Override
  public void close() {
    held.close();
    warmUp.close();
    storage.close();
  }

  private static ShardServer start(NodeRuntime node, int shard, Storage storage) {
    NodeKind kind = Placement.kindOf(node.config());
    var config =
        new ShardConfig(
            node.folder().resolve(HeldReplicas.folderName(shard)),
            shard,
            kind,
            Placement.clusterOf(node.config(), node.topology()),
            node.layout().get().shardsOf(kind).get(shard).settled(),
            Suppliers.memoizeWithExpiration(() -> preferredLeader(node, shard), PREFERENCE_LIFE),
            () -> node.layout().get().mustHaveData(kind, shard),
            () -> node.layout().get().catalog(),
            RaftTuning.DEFAULT.with(READ_SHARING),
            StagingLimits.DEFAULT);
    return HeldReplicas.refuseForgotten(
        ShardServer.start(
            config, node.transport(), node.scheduler(), storage, host -> role(node, host)),
        node.layout(),
        kind);
  }

  private static Optional<NodeId> preferredLeader(NodeRuntime node, int shard) {
    List<ShardLayout> shards = node.layout().get().shardsOf(node.transport().kind());
    return Optional.ofNullable(
        Placement.preferredLeader(
            Lists.transform(shards, ShardLayout::planned), shard, node.transport().self()));
  }

  private static ShardRole role(NodeRuntime node, ShardHost host) {
    if (node.config().cluster() == Cluster.PRODUCTION) {
      LogMetrics.start(host, node.cluster().logRetention());
    }
    return role(node.cluster(), host, node.transport(), node.topology());
  }

  static ShardRole role(
      ClusterConfig cluster, ShardHost host, Transport transport, Topology topology) {
    return transport.kind() == NodeKind.BRANCH_SHARD
        ? new BranchRole(host, transport, topology)
        : new ProductionRole(
            host, transport, new LogRetention(cluster.logRetention().bytes(), LONGEST_LOG_AGE));
  }

  static Storage startStorage(
      NodeConfig node, DataFolder folder, Scheduler scheduler, boolean besideWrites)
      throws IOException {
    // By default each start would leave a copy of the library in /tmp whenever it is killed.
    NativeLibraryLoader.getInstance().loadLibrary(folder.scratch().toString());
    long workerBytes = Memory.workerBytes(node);
    if (workerBytes == 0) {
      return Storage.start(Memory.storageBytes(node), scheduler);
    }
    var worker =
        new WorkerSetup(
            folder.scratch().resolve("worker"),
            workerBytes,
            scheduler.budget().processors(),
            besideWrites);
    return Storage.start(Memory.storageBytes(node), scheduler, worker);
  }
}
