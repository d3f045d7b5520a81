package io.anabranch.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Json;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.Secrets;
import io.anabranch.net.Topology;
import io.anabranch.net.tls.Credentials;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /health} to anyone, and {@code /status}, {@code /layout} and {@code /metrics} to
 * the monitor token.
 */
final class Monitor implements java.io.Closeable {
  private static final String TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final HttpServer server;
  private final byte[] authorization;
  private final Supplier<ClusterStatus.Node> status;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final Map<String, MultiGauge> gauges = new HashMap<>();
  private volatile Supplier<Map<Integer, RaftGroup<?>>> replicas = Map::of;
  private volatile @Nullable Topology topology;
  private boolean started;

  Monitor(
      ClusterConfig cluster,
      NodeConfig node,
      Credentials credentials,
      Supplier<ClusterStatus.Node> status)
      throws IOException {
    this.status = status;
    authorization =
        ("Bearer "
                + Secrets.read(cluster.credentials(node).resolve(ClusterCredentials.MONITOR_TOKEN)))
            .getBytes(StandardCharsets.UTF_8);
    registry
        .config()
        .commonTags("node", node.id(), "cluster", node.cluster().name().toLowerCase(Locale.ROOT));
    Metrics.addRegistry(registry);
    Gauge.builder("anabranch.node.up", () -> status.get().up() ? 1 : 0).register(registry);
    List.of(
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics(),
            new DiskSpaceMetrics(node.dataDir().toFile()))
        .forEach(binder -> binder.bindTo(registry));
    server = create(node.needsTls() ? credentials.tls() : null);
    server.bind(node.listenAddress(node.monitorPort()), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::answer);
  }

  /** Starts to answer, unless it does already, and reports on these replicas from now on. */
  void start(Supplier<Map<Integer, RaftGroup<?>>> present) {
    replicas = present;
    if (!started) {
      started = true;
      server.start();
    }
  }

  void show(Topology view) {
    topology = view;
  }

  private synchronized String scrape() {
    gauge("leader", status -> status.role() == RaftStatus.Role.LEADER ? 1 : 0);
    gauge("term", RaftStatus::term);
    gauge("unapplied", Monitor::unapplied);
    return registry.scrape();
  }

  private void gauge(String name, ToLongFunction<RaftStatus> value) {
    gauges
        .computeIfAbsent(
            name, _ -> MultiGauge.builder("anabranch.replica." + name).register(registry))
        .register(
            replicas.get().entrySet().stream()
                .<MultiGauge.Row<?>>map(replica ->
                    MultiGauge.Row.of(
                        Tags.of("shard", replica.getKey().toString()),
                        value.applyAsLong(replica.getValue().status())))
                .toList(),
            true);
  }

  private static long unapplied(RaftStatus status) {
    return Math.max(0, status.commitIndex() - status.appliedIndex());
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static HttpServer create(@Nullable SSLContext tls) throws IOException {
    if (tls == null) {
      return HttpServer.create();
    }
    var secure = HttpsServer.create();
    secure.setHttpsConfigurator(new HttpsConfigurator(tls));
    return secure;
  }

  private void answer(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    String offered =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    if (path.equals("/health")) {
      boolean up = status.get().up();
      send(
          exchange,
          up ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE,
          TEXT,
          up ? "up\n" : "not ready\n");
    } else if (!MessageDigest.isEqual(offered.getBytes(StandardCharsets.UTF_8), authorization)) {
      send(
          exchange,
          HttpURLConnection.HTTP_UNAUTHORIZED,
          TEXT,
          "send the monitor token as a bearer token\n");
    } else if (path.equals("/metrics")) {
      send(exchange, HttpURLConnection.HTTP_OK, TEXT, scrape());
    } else if (path.equals("/status")) {
      send(exchange, HttpURLConnection.HTTP_OK, "application/json", Json.write(status.get()));
    } else if (path.equals("/layout") && topology != null) {
      send(
          exchange,
          HttpURLConnection.HTTP_OK,
          "application/json",
          Json.write(Holdings.of(topology)));
    } else {
      send(exchange, HttpURLConnection.HTTP_NOT_FOUND, TEXT, "try /health, /status or /metrics\n");
    }
  }

  private static void send(HttpExchange exchange, int code, String type, String text)
      throws IOException {
    try (exchange) {
      byte[] body = text.getBytes(StandardCharsets.UTF_8);
      exchange.getResponseHeaders().set("Content-Type", type);
      exchange.sendResponseHeaders(code, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
