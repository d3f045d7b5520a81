package io.anabranch.node;

import io.anabranch.api.ClusterStatus.Cluster;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Budget;
import io.anabranch.branching.BranchRole;
import io.anabranch.branching.production.LogRetention;
import io.anabranch.branching.production.ProductionRole;
import io.anabranch.net.Done;
import io.anabranch.net.Lane;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.Transport;
import io.anabranch.node.warm.WarmUp;
import io.anabranch.raft.RaftGroup;
import io.anabranch.shard.ShardConfig;
import io.anabranch.shard.ShardServer;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.shard.role.ShardRole;
import io.anabranch.store.Storage;
import io.micrometer.core.instrument.Metrics;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.rocksdb.NativeLibraryLoader;

/** The shard replicas of one node, which share its storage. */
record ShardService(List<ShardServer> servers, WarmUp warmUp, Storage storage, Scheduler scheduler)
    implements Service {
  private static final Duration LONGEST_LOG_AGE = Duration.ofDays(1);

  static Service start(NodeRuntime node) throws IOException {

    Scheduler scheduler = node.scheduler();
    Storage storage = startStorage(node.config(), node.folder(), scheduler);
    Preloader.load("model", "protocol", "raft", "store", "shard", "branching");
    SharedMachine.connect(node);
    List<Integer> shards = Placement.shardsOn(node.config(), node.topology());
    scheduler.budget().turns().shareAmong(shards.size());
    Metrics.gauge("anabranch.background.processors", scheduler.budget(), Budget::processorsGranted);
    var starting =
        Opening.of(shards, scheduler.budget().processors(), shard -> start(node, shard, storage));
    var warmUp = new WarmUp(node.folder().scratch().resolve("rehearsal"), scheduler);
    boolean followers = Placement.clusterOf(node.config(), node.topology()).getFirst().size() > 1;
    if (followers) {
      warmUp.link();
    }
    List<ShardServer> servers = starting.stream().map(scheduler::await).toList();
    if (followers && node.config().cluster() == Cluster.PRODUCTION) {
      warmUp.compileOnceBusy(servers.stream().<RaftGroup<?>>map(ShardServer::raft).toList());
      // A new leader would otherwise shake hands with every other leader at once, for seconds.
      node.keepConnectedToShards(Lane.FOREGROUND);
    }
    node.keepConnectedToGateways();
    return new ShardService(servers, warmUp, storage, scheduler);
  }

  @Override
  public Map<Integer, RaftGroup<?>> replicas() {
    var replicas = new TreeMap<Integer, RaftGroup<?>>();
    servers.forEach(server -> replicas.put(server.shard(), server.raft()));
    return replicas;
  }

  @Override
  public boolean settled(int shard) {
    return servers.stream()
        .filter(server -> server.shard() == shard)
        .allMatch(ShardServer::settled);
  }

  @Override
  public Optional<String> refusal() {
    return servers.stream().flatMap(server -> server.refusal().stream()).findFirst();
  }

  @Override
  public boolean warming() {
    return warmUp.underWay();
  }

  @Override
  public void close() {
    servers.stream()
        .map(server ->
            scheduler.spawn(
                "stop-shard",
                () -> {
                  server.close();
                  return Done.DONE;
                }))
        .toList()
        .forEach(scheduler::await);
    warmUp.close();
    storage.close();
  }

  private static ShardServer start(NodeRuntime node, int shard, Storage storage) {
    List<List<NodeId>> replicas = Placement.clusterOf(node.config(), node.topology());
    var config =
        new ShardConfig(
            node.folder().resolve(folderName(shard)),
            shard,
            Placement.kindOf(node.config()),
            replicas,
            Placement.preferredLeader(replicas, shard, new NodeId(node.config().id())));
    return ShardServer.start(
        config, node.transport(), node.scheduler(), storage, host -> role(node, host));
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

  static String folderName(int shard) {
    return "shard-" + shard;
  }

  static Storage startStorage(NodeConfig node, DataFolder folder, Scheduler scheduler)
      throws IOException {
    // By default each start would leave a copy of the library in /tmp whenever it is killed.
    NativeLibraryLoader.getInstance().loadLibrary(folder.scratch().toString());
    return Storage.start(Memory.storageBytes(node), scheduler);
  }
}
