package io.anabranch.system.backup;

import static org.awaitility.Awaitility.await;

import io.anabranch.testkit.cluster.PortRange;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** SeaweedFS on loopback, with one bucket. Its program, {@code weed}, must be on the path. */
final class S3Server implements AutoCloseable {
  private static final String KEY = "backup-test";
  private static final String SECRET = "backup-test-secret";
  static final StaticCredentialsProvider CREDENTIALS =
      StaticCredentialsProvider.create(AwsBasicCredentials.create(KEY, SECRET));
  static final Map<String, String> KEYS =
      Map.of("AWS_ACCESS_KEY_ID", KEY, "AWS_SECRET_ACCESS_KEY", SECRET, "AWS_SESSION_TOKEN", "");

  private final PortRange ports = PortRange.claim();
  private final String endpoint = "http://127.0.0.1:" + ports.first();
  private final Path folder;
  private Process process;

  S3Server(Path folder) throws IOException {
    this.folder = folder;
    start();
    try (S3Client client = client()) {
      client.createBucket(bucket -> bucket.bucket("backups"));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  S3Client client() {
    return S3Client.builder()
        .endpointOverride(URI.create(endpoint))
        .forcePathStyle(true)
        .region(Region.US_EAST_1)
        .credentialsProvider(CREDENTIALS)
        .serviceConfiguration(s3 -> s3.chunkedEncodingEnabled(false))
        .build();
  }

  String location(String bucket) {
    return "s3://" + bucket + "/billing/main?endpoint=" + endpoint;
  }

  void start() throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "weed",
                "-logtostderr",
                "server",
                "-s3",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-ip.bind=127.0.0.1",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + folder.resolve("s3.sock"),
                "-filer.localSocket=" + folder.resolve("filer.sock")));
    int port = ports.first();
    for (String part : List.of("s3", "master", "volume", "filer")) {
      command.add("-" + part + ".port=" + port++);
      command.add("-" + part + ".port.grpc=" + port++);
    }
    var builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "seaweedfs.log").toFile());
    builder.environment().putAll(KEYS);
    process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    await("SeaweedFS")
        .atMost(Duration.ofMinutes(2))
        .failFast(() -> !process.isAlive())
        .ignoreExceptions()
        .untilAsserted(() -> new Socket(InetAddress.getLoopbackAddress(), ports.first()).close());
  }

  void kill() {
    process.destroyForcibly().onExit().join();
  }

  @Override
  public void close() throws IOException {
    kill();
    ports.close();
  }
}
