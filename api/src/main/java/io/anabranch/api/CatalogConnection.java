package io.anabranch.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.net.URLEncoder;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to whichever catalog replica answers. It uses HttpURLConnection, which starts no
 * selector thread and loads no TLS classes for a plain address.
 */
final class CatalogConnection {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /** Longer than the server works on any one request. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(8);

  /** A frozen replica accepts connections, so each gets a short first try. */
  private static final Duration FIRST_READ_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private final List<URI> servers;
  private final String token;

  /** A connection is used again only with the very same factory, and a handshake is costly. */
  private final @Nullable SSLSocketFactory tls;

  private final AtomicInteger preferred = new AtomicInteger();

  CatalogConnection(List<URI> servers, String token, @Nullable SSLContext tls) {
    this.servers = List.copyOf(servers);
    this.token = token;
    this.tls = tls == null ? null : tls.getSocketFactory();
  }

  /** Repeats the request, under one id, until a replica answers or the patience is used up. */
  <Q, R> R send(
      Endpoint<Q, R> endpoint, String name, Q request, String requestId, Duration patience) {
    if (name.isEmpty() && endpoint.path().contains("{name}")) {
      throw new ApiException(Problem.Kind.BAD_REQUEST, "a name cannot be empty");
    }
    String path =
        Endpoint.PREFIX
            + endpoint.path().replace("{name}", URLEncoder.encode(name, UTF_8).replace("+", "%20"));
    long deadline = System.nanoTime() + patience.toNanos();
    int attempt = 1;
    for (Duration timeout = FIRST_READ_TIMEOUT; ; timeout = READ_TIMEOUT) {
      String failure = "no server is configured";
      for (int tried = 0; tried < servers.size(); tried++) {
        URI server = servers.get(Math.floorMod(preferred.get(), servers.size()));
        try {
          HttpURLConnection http =
              connect(server.resolve(path), endpoint, request, requestId, attempt, timeout);
          // From here on a replica may hold a copy, and run it long after this client has moved on.
          attempt++;
          return exchange(http, endpoint, request);
        } catch (IOException e) {
          if (e.getCause() instanceof CertificateException) {
            throw new ApiException(
                Problem.Kind.FAILED, "cannot trust " + server + ": " + e.getMessage());
          }
          failure = server + ": " + e.getMessage();
        }
        preferred.incrementAndGet();
      }
      if (System.nanoTime() - deadline >= 0) {
        throw new ApiException(
            Problem.Kind.UNAVAILABLE, "the catalog is unavailable (" + failure + ")");
      }
      LockSupport.parkNanos(RETRY_PAUSE.toNanos());
    }
  }

  private <Q> HttpURLConnection connect(
      URI uri, Endpoint<Q, ?> endpoint, Q request, String requestId, int attempt, Duration timeout)
      throws IOException {
    var http = (HttpURLConnection) uri.toURL().openConnection(Proxy.NO_PROXY);
    if (tls != null && http instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(tls);
    }
    http.setConnectTimeout((int) CONNECT_TIMEOUT.toMillis());
    http.setReadTimeout((int) timeout.toMillis());
    http.setInstanceFollowRedirects(false);
    http.setRequestMethod(endpoint.method().name());
    http.setRequestProperty("Authorization", "Bearer " + token);
    http.setRequestProperty(Endpoint.REQUEST_ID, requestId);
    http.setRequestProperty(Endpoint.ATTEMPT, Integer.toString(attempt));
    if (!(request instanceof Messages.Empty)) {
      http.setDoOutput(true);
      http.setRequestProperty("Content-Type", "application/json");
    }
    http.connect();
    return http;
  }

  private static <Q, R> R exchange(HttpURLConnection http, Endpoint<Q, R> endpoint, Q request)
      throws IOException {
    if (http.getDoOutput()) {
      try (OutputStream out = http.getOutputStream()) {
        out.write(Json.write(request).getBytes(UTF_8));
      }
    }
    int status = http.getResponseCode();
    try (InputStream in =
        status == HttpURLConnection.HTTP_OK ? http.getInputStream() : http.getErrorStream()) {
      if (in == null) {
        throw new IOException("HTTP status " + status);
      }
      String body = new String(in.readAllBytes(), UTF_8);
      if (status == HttpURLConnection.HTTP_OK) {
        return Json.readAnswer(endpoint.answer(), body);
      }
      Problem problem = Json.readAnswer(Problem.class, body);
      if (problem.kind() == Problem.Kind.UNAVAILABLE) {
        throw new IOException(problem.message());
      }
      throw new ApiException(problem);
    }
  }
}
