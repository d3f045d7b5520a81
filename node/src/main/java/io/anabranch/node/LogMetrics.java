package io.anabranch.node;

import io.anabranch.api.config.Size;
import io.anabranch.shard.role.ShardHost;
import io.anabranch.store.LogExtent;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.function.Supplier;

/** What a production replica's change log holds, sampled on the loop that owns its store. */
final class LogMetrics {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  private final ShardHost host;
  private volatile LogExtent extent = new LogExtent(1, 0, 0);

  private LogMetrics(ShardHost host) {
    this.host = host;
  }

  static void start(ShardHost host, Size retention) {
    var metrics = new LogMetrics(host);
    metrics.gauge("oldest.position", () -> metrics.extent.first());
    metrics.gauge("newest.position", () -> metrics.extent.last());
    metrics.gauge("bytes", () -> metrics.extent.bytes());
    metrics.gauge("retention.bytes", retention::bytes);
    host.loop().schedule(INTERVAL, metrics::sample);
  }

  private void gauge(String name, Supplier<Number> value) {
    Gauge.builder("anabranch.log." + name, value)
        .tag("shard", Integer.toString(host.shard()))
        .register(Metrics.globalRegistry);
  }

  private void sample() {
    extent = host.store().logExtent();
    host.loop().schedule(INTERVAL, this::sample);
  }
}
