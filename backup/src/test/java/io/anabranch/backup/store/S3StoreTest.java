package io.anabranch.backup.store;

import static org.assertj.core.api.Assertions.assertThatIOException;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.tls.Authority;
import io.anabranch.net.tls.Credentials;
import io.anabranch.net.tls.Identity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;

class S3StoreTest {
  @TempDir Path folder;

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aPutEndsThoughTheStoreHasStoppedReading() throws Exception {
    Authority.open(folder)
        .issue(
            new Identity(new Peer(new NodeId("store"), NodeKind.CATALOG), 1),
            List.of("127.0.0.1"),
            folder.resolve("store"));
    TrustManager[] trust = trustInTheAuthority();
    try (ServerSocket server =
        Credentials.read(folder.resolve("store"))
            .tls()
            .getServerSocketFactory()
            .createServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var accepted =
          CompletableFuture.supplyAsync(() -> inviteTheBody(server), Thread::startVirtualThread);
      var store =
          new S3Store(
              (Location.S3)
                  Location.parse(
                      "s3://bucket/prefix?endpoint=https://127.0.0.1:" + server.getLocalPort()),
              StaticCredentialsProvider.create(AwsBasicCredentials.create("test", "test")),
              Apache5HttpClient.builder().tlsTrustManagersProvider(() -> trust),
              Duration.ofSeconds(4));

      assertThatIOException()
          .isThrownBy(() -> store.put("large", new byte[32 << 20]))
          .withMessageContaining("timeout");

      // Closing it earlier would end the put.
      accepted.thenAccept(S3StoreTest::drop);
    }
  }

  private static SSLSocket inviteTheBody(ServerSocket server) {
    try {
      var client = (SSLSocket) server.accept();
      var _ = client.getInputStream().read();
      client
          .getOutputStream()
          .write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
      return client;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void drop(SSLSocket client) {
    try {
      client.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private TrustManager[] trustInTheAuthority() throws Exception {
    KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
    trusted.load(null, null);
    try (var pem = Files.newInputStream(folder.resolve(Credentials.AUTHORITY_FILE))) {
      trusted.setCertificateEntry(
          "authority", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    factory.init(trusted);
    return factory.getTrustManagers();
  }
}
