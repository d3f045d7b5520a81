package io.anabranch.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Asks the nodes' monitor ports, which costs far less than starting the command line. */
final class Monitors {
  private static final JsonMapper JSON = new JsonMapper();

  private final String scheme;
  private final String token;
  private final HttpClient http;

  Monitors(Path credentials, boolean tls) throws IOException {
    scheme = tls ? "https" : "http";
    token = Files.readString(credentials.resolve("monitor.token")).strip();
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(trusting(credentials.resolve("ca.pem")))
            .build();
  }

  JsonNode status(Machine machine, int port) {
    var request =
        HttpRequest.newBuilder(
                URI.create("%s://%s:%d/status".formatted(scheme, machine.host(), port)))
            .timeout(Duration.ofSeconds(5))
            .header("Authorization", "Bearer " + token)
            .build();
    try {
      return JSON.readTree(
          http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body());
    } catch (IOException | CompletionException e) {
      return JSON.createObjectNode()
          .put("id", machine.toString())
          .put("up", false)
          .put("problem", e.toString());
    }
  }

  private static SSLContext trusting(Path authority) throws IOException {
    try (var pem = Files.newInputStream(authority)) {
      var store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      store.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
      var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      var context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IOException(e);
    }
  }
}
