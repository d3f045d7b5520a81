package io.anabranch.catalog.http;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Problem;
import io.anabranch.catalog.service.ApiCall;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Serves the API and the console's files over HTTP. */
public final class HttpApi implements AutoCloseable {
  private static final int MAX_BODY_BYTES = 64 << 10;
  private static final int MAX_CLUSTER_FILE_BYTES = 4 << 20;
  private static final int MAX_REQUESTS = 1_024;
  private static final int WRITE_BYTES = 16 << 10;
  private static final Duration ROOM_WAIT = Duration.ofSeconds(5);
  private static final int ROOM_BYTES =
      (int) Math.min(Runtime.getRuntime().maxMemory() / 12, 1 << 30);
  private static final String BEARER = "Bearer ";
  private static final ApiCall.Answer BUSY =
      ApiCall.Answer.of(new Problem(Problem.Kind.UNAVAILABLE, "too many requests are in progress"));
  private final Function<ApiCall, ApiCall.Answer> catalog;
  private final HttpServer server;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Semaphore permits = new Semaphore(MAX_REQUESTS);

  /** Bytes for large answers. The leader also holds those of the other replicas' callers. */
  private final Semaphore room = new Semaphore(ROOM_BYTES, true);

  /** A body is read before its token is known to be good, so large ones take turns. */
  private final Semaphore largeBodies = new Semaphore(1, true);

  static {
    // The JDK's server is configured only by properties, which it reads once.
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "10");
    System.setProperty("sun.net.httpserver.maxRspTime", "60");
    System.setProperty("jdk.httpserver.maxConnections", Integer.toString(4 * MAX_REQUESTS));
  }

  private HttpApi(Function<ApiCall, ApiCall.Answer> catalog, HttpServer server) {
    this.catalog = catalog;
    this.server = server;
  }

  /**
   * Starts to serve {@code Catalog::answer}. Tokens cross the wire, so only a loopback address may
   * go without TLS.
   */
  public static HttpApi start(
      Function<ApiCall, ApiCall.Answer> catalog,
      InetSocketAddress address,
      @Nullable SSLContext tls)
      throws IOException {
    if (tls == null && !address.getAddress().isLoopbackAddress()) {
      throw new IllegalArgumentException("the API needs TLS on " + address);
    }
    var api = new HttpApi(catalog, bind(address, tls));
    api.server.createContext("/api/", api::serveApi);
    api.server.createContext("/", ConsoleFiles::serve);
    api.server.setExecutor(api.threads);
    api.server.start();
    return api;
  }

  private static HttpServer bind(InetSocketAddress address, @Nullable SSLContext tls)
      throws IOException {
    if (tls == null) {
      return HttpServer.create(address, MAX_REQUESTS);
    }
    HttpsServer server = HttpsServer.create(address, MAX_REQUESTS);
    server.setHttpsConfigurator(new HttpsConfigurator(tls));
    return server;
  }

  public InetSocketAddress address() {
    return server.getAddress();
  }

  private void serveApi(HttpExchange exchange) throws IOException {
    byte[] start = exchange.getRequestBody().readNBytes(MAX_BODY_BYTES + 1);
    if (start.length <= MAX_BODY_BYTES
        || !exchange
            .getRequestURI()
            .getRawPath()
            .equals(Endpoint.PREFIX + Endpoint.CONFIG_APPLY.path())) {
      serveApi(exchange, start, MAX_BODY_BYTES);
    } else if (Uninterruptibles.tryAcquireUninterruptibly(largeBodies, ROOM_WAIT)) {
      try {
        byte[] rest =
            exchange.getRequestBody().readNBytes(MAX_CLUSTER_FILE_BYTES + 1 - start.length);
        serveApi(exchange, Bytes.concat(start, rest), MAX_CLUSTER_FILE_BYTES);
      } finally {
        largeBodies.release();
      }
    } else {
      send(exchange, BUSY);
    }
  }

  private void serveApi(HttpExchange exchange, byte[] body, int mostBytes) throws IOException {
    ApiCall call;
    try {
      call = read(exchange, body, mostBytes);
    } catch (ApiException refusal) {
      send(exchange, ApiCall.Answer.of(refusal.problem()));
      return;
    }
    // A command has had its effect by the time that its answer is measured.
    ApiCall.Answer answer =
        answer(call.withRoom(!call.method().equals(Endpoint.Method.GET.name())));
    int bytes = (int) Math.min(answer.wantedBytes(), ROOM_BYTES);
    if (bytes > 0 && Uninterruptibles.tryAcquireUninterruptibly(room, bytes, ROOM_WAIT)) {
      try {
        send(exchange, answer(call.withRoom(true)));
      } finally {
        room.release(bytes);
      }
    } else {
      send(exchange, answer);
    }
  }

  private static void send(HttpExchange exchange, ApiCall.Answer answer) throws IOException {
    send(exchange, answer.status(), "application/json", answer.json().array());
  }

  private static ApiCall read(HttpExchange exchange, byte[] body, int mostBytes) {
    if (body.length > mostBytes) {
      throw new ApiException(
          Problem.Kind.BAD_REQUEST, "a request body may hold at most " + mostBytes + " bytes");
    }
    if (exchange.getRequestURI().getRawQuery() != null) {
      throw new ApiException(
          Problem.Kind.BAD_REQUEST, "options go in the JSON body, not in the query string");
    }
    String authorization =
        Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Authorization"), "");
    String requestId =
        Objects.requireNonNullElseGet(
            exchange.getRequestHeaders().getFirst(Endpoint.REQUEST_ID),
            () -> UUID.randomUUID().toString());
    Integer attempt =
        Ints.tryParse(
            Objects.requireNonNullElse(
                exchange.getRequestHeaders().getFirst(Endpoint.ATTEMPT), "0"));
    if (attempt == null || attempt < 0) {
      throw new ApiException(Problem.Kind.BAD_REQUEST, Endpoint.ATTEMPT + " takes a number from 1");
    }
    return new ApiCall(
        exchange.getRequestMethod(),
        exchange.getRequestURI().getRawPath(),
        authorization.startsWith(BEARER) ? authorization.substring(BEARER.length()) : "",
        requestId,
        attempt,
        new String(body, StandardCharsets.UTF_8));
  }

  private ApiCall.Answer answer(ApiCall call) {
    if (!permits.tryAcquire()) {
      return BUSY;
    }
    try {
      return catalog.apply(call);
    } finally {
      permits.release();
    }
  }

  static void send(HttpExchange exchange, int status, String contentType, byte[] body)
      throws IOException {
    try (exchange) {
      var headers = exchange.getResponseHeaders();
      headers.set("Content-Type", contentType + "; charset=utf-8");
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set(
          "Content-Security-Policy",
          "default-src 'self'; frame-ancestors 'none'; form-action 'none'; require-trusted-types-for 'script'");
      exchange.sendResponseHeaders(status, body.length);
      // The server copies each write into a buffer of twice its size, which its connection keeps.
      for (int from = 0; from < body.length; from += WRITE_BYTES) {
        exchange.getResponseBody().write(body, from, Math.min(WRITE_BYTES, body.length - from));
      }
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdown();
  }
}
