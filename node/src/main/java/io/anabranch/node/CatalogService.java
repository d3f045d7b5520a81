package io.anabranch.node;

import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.branching.backup.SavedLog;
import io.anabranch.catalog.Catalog;
import io.anabranch.catalog.CatalogSettings;
import io.anabranch.catalog.MergeRehearsal;
import io.anabranch.catalog.http.HttpApi;
import io.anabranch.catalog.service.Member;
import io.anabranch.catalog.service.Token;
import io.anabranch.net.NodeId;
import io.anabranch.raft.RaftGroup;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A replica of the catalog, and the HTTP API in front of it. */
record CatalogService(Catalog catalog, HttpApi api, MirrorMetrics metrics) implements Service {
  static Service start(NodeRuntime node) throws IOException {
    MergeRehearsal.run();
    List<Member> members = node.cluster().nodes().stream().map(CatalogService::member).toList();
    var settings =
        new CatalogSettings(
            node.folder().resolve("catalog"),
            node.layout(),
            node.cluster().rebuildAfter(),
            members,
            new Token(node.secret(ClusterCredentials.ADMIN_TOKEN)),
            Memory.heapShares(node.cluster(), node.topology()),
            Memory.cautiousShares(node.cluster(), node.topology()),
            Memory::heapShares,
            SavedLog::at,
            CatalogSettings.HEAD_START_ROWS);
    Catalog catalog = Catalog.start(settings, node.transport(), node.scheduler());
    return new CatalogService(
        catalog,
        HttpApi.start(
            catalog::answer,
            node.config().listenAddress(node.config().clientPort()),
            node.clientTls()),
        new MirrorMetrics(node, catalog.raft()));
  }

  @Override
  public Map<Integer, RaftGroup<?>> replicas() {
    return Map.of(0, catalog.raft());
  }

  @Override
  public Optional<String> problem() {
    return catalog.problem().or(Service.super::problem);
  }

  @Override
  public boolean settled(int shard) {
    return Service.super.problem().isEmpty();
  }

  @Override
  public void close() {
    metrics.close();
    api.close();
    catalog.close();
  }

  private static Member member(NodeConfig node) {
    String sqlAddress = node.role() == NodeRole.GATEWAY ? GatewayService.sqlAddress(node) : null;
    return new Member(
        new NodeId(node.id()),
        Placement.kindOf(node),
        SharedMachine.nameOf(node.host()),
        node.dataDir().toString(),
        sqlAddress,
        node.needsTls());
  }
}
