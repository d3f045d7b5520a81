package io.anabranch.node;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Json;
import io.anabranch.raft.RaftGroup;
import io.anabranch.raft.RaftStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Metrics;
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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@code /health} to anyone, and {@code /status} and {@code /metrics} to the monitor token.
 */
final class Monitor implements java.io.Closeable {
  private static final String TEXT = "text/plain; version=0.0.4; charset=utf-8";

  private final HttpServer server;
  private final byte[] authorization;
  private final Supplier<ClusterStatus.Node> status;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  Monitor(NodeRuntime node, Supplier<ClusterStatus.Node> status) throws IOException {
    this.status = status;
    authorization =
        ("Bearer " + node.secret(ClusterCredentials.MONITOR_TOKEN))
            .getBytes(StandardCharsets.UTF_8);
    registry
        .config()
        .commonTags(
            "node",
            node.config().id(),
            "cluster",
            node.config().cluster().name().toLowerCase(Locale.ROOT));
    Metrics.addRegistry(registry);
    Gauge.builder("anabranch.node.up", () -> status.get().up() ? 1 : 0).register(registry);
    List.of(
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics(),
            new DiskSpaceMetrics(node.config().dataDir().toFile()))
        .forEach(binder -> binder.bindTo(registry));
    server = create(node.clientTls());
    server.bind(node.config().listenAddress(node.config().monitorPort()), 0);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::answer);
  }

  void start(Map<Integer, RaftGroup<?>> replicas) {
    replicas.forEach((shard, replica) -> {
      gauge("leader", shard, () -> replica.status().role() == RaftStatus.Role.LEADER ? 1 : 0);
      gauge("term", shard, () -> replica.status().term());
      gauge("unapplied", shard, () -> unapplied(replica.status()));
    });
    server.start();
  }

  private void gauge(String name, int shard, Supplier<Number> value) {
    Gauge.builder("anabranch.replica." + name, value)
        .tag("shard", Integer.toString(shard))
        .register(registry);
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
      send(exchange, HttpURLConnection.HTTP_OK, TEXT, registry.scrape());
    } else if (path.equals("/status")) {
      send(exchange, HttpURLConnection.HTTP_OK, "application/json", Json.write(status.get()));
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
