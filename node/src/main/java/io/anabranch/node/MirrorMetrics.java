package io.anabranch.node;

import io.anabranch.base.Loop;
import io.anabranch.protocol.BranchRequests.BranchReport;
import io.anabranch.protocol.BranchRequests.Feeding;
import io.anabranch.protocol.BranchRequests.Inspect;
import io.anabranch.protocol.BranchRequests.ShardReport;
import io.anabranch.protocol.Router;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Lag and misfits of each branch shard, as the catalog's leader sees them. Elsewhere they are NaN.
 */
final class MirrorMetrics implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final Router branches;
  private final RaftGroup<?> catalog;
  private final int shardCount;
  private final Loop loop;
  private final Map<Integer, ShardReport> reports = new ConcurrentHashMap<>();

  MirrorMetrics(NodeRuntime node, RaftGroup<?> catalog) {
    this.catalog = catalog;
    branches = new Router(node.transport(), node.scheduler(), node.topology().branch());
    shardCount = node.topology().shardCount();
    gauge(
        "mirror.position",
        report -> report.mirror().seeded() ? report.mirror().appliedPosition() : Double.NaN);
    gauge("mirror.disk.bytes", ShardReport::diskBytes);
    gauge(
        "branch.lag.seconds",
        report ->
            report.branches().stream()
                    .filter(MirrorMetrics::isFed)
                    .mapToLong(BranchReport::lagMillis)
                    .max()
                    .orElse(0)
                / 1000.0);
    gauge(
        "branch.misfits",
        report -> report.branches().stream().mapToLong(BranchReport::misfitRows).sum());
    loop = node.scheduler().loop("mirror-metrics");
    loop.schedule(INTERVAL, this::sample);
  }

  @Override
  public void close() {
    loop.close();
  }

  private static boolean isFed(BranchReport branch) {
    return branch.feeding() == Feeding.LIVE || branch.feeding() == Feeding.CATCHING_UP;
  }

  private void gauge(String name, ToDoubleFunction<ShardReport> value) {
    IntStream.range(0, shardCount)
        .forEach(shard ->
            Gauge.builder(
                    "anabranch." + name,
                    () ->
                        Optional.ofNullable(reports.get(shard))
                            .map(value::applyAsDouble)
                            .orElse(Double.NaN))
                .tag("shard", Integer.toString(shard))
                .register(Metrics.globalRegistry));
  }

  private void sample() {
    if (catalog.status().role() == RaftStatus.Role.LEADER) {
      // A shard that does not answer has no figures, rather than old ones.
      IntStream.range(0, shardCount)
          .forEach(shard ->
              branches
                  .call(shard, new Inspect(), INTERVAL)
                  .whenComplete((report, _) -> reports.compute(shard, (_, _) -> report)));
    } else {
      reports.clear();
    }
    loop.schedule(INTERVAL, this::sample);
  }
}
