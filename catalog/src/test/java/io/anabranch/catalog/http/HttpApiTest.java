package io.anabranch.catalog.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.api.ApiClient;
import io.anabranch.api.Json;
import io.anabranch.api.Users;
import io.anabranch.catalog.service.ApiCall;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.tls.Authority;
import io.anabranch.net.tls.Credentials;
import io.anabranch.net.tls.Identity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The API over TLS. */
class HttpApiTest {
  @TempDir Path folder;

  @Test
  void aTokenGoesOnlyToAServerThatTheAuthoritySigned() throws IOException {
    Authority.open(folder.resolve("ours"))
        .issue(
            new Identity(new Peer(new NodeId("catalog-1"), NodeKind.CATALOG), 1),
            List.of("127.0.0.1"),
            folder.resolve("node"));
    Authority.open(folder.resolve("theirs"));
    var requests = new AtomicInteger();
    try (HttpApi api =
        HttpApi.start(
            call -> {
              requests.incrementAndGet();
              return new ApiCall.Answer(200, Json.write(new Users.User(call.token(), List.of())));
            },
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Credentials.read(folder.resolve("node")).tls())) {
      assertThatThrownBy(client(api, "theirs")::me).hasMessageContaining("cannot trust");
      assertThat(requests).hasValue(0);
      assertThat(client(api, "ours").me().name()).isEqualTo("secret");
    }
  }

  private ApiClient client(HttpApi api, String authority) throws IOException {
    return new ApiClient(
        List.of(URI.create("https://127.0.0.1:" + api.address().getPort())),
        "secret",
        Credentials.trusting(folder.resolve(authority).resolve(Credentials.AUTHORITY_FILE)));
  }

  @Test
  void answersThatFillTheRoomGoToOneReaderAtATime() throws Exception {
    var reading = new CompletableFuture<Void>();
    var done = new CompletableFuture<Void>();
    Function<ApiCall, ApiCall.Answer> catalog =
        call -> {
          if (call.path().endsWith("/audit") && !call.hasRoom()) {
            return ApiCall.Answer.wanting(Long.MAX_VALUE);
          }
          if (call.path().endsWith("/audit") && reading.complete(null)) {
            done.join();
          }
          return new ApiCall.Answer(200, "x".repeat(100_000));
        };
    try (var api =
            HttpApi.start(
                catalog, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null);
        var client = HttpClient.newHttpClient()) {
      Function<String, CompletableFuture<HttpResponse<String>>> get =
          path ->
              client.sendAsync(
                  HttpRequest.newBuilder(
                          URI.create(
                              "http://127.0.0.1:" + api.address().getPort() + "/api/v1" + path))
                      .build(),
                  HttpResponse.BodyHandlers.ofString());
      var first = get.apply("/audit");
      reading.join();
      try {
        assertThat(get.apply("/audit").join().statusCode()).isEqualTo(503);
        assertThat(get.apply("/branches").join().statusCode()).isEqualTo(200);
      } finally {
        done.complete(null);
      }
      assertThat(first.join().body()).hasSize(100_000);
      assertThat(get.apply("/audit").join().statusCode()).isEqualTo(200);
    }
  }
}
