package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.net.tls.Credentials;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.Outcome;
import io.anabranch.testkit.cluster.PortRange;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a cluster as an operator would on many machines: from a cluster file, with each node given
 * only its own credentials. The machines are names that resolve to loopback, so TLS is required.
 */
class DeploymentTest {
  private static final List<String> NODES =
      List.of(
          "p1 production shard a",
          "p2 production shard b",
          "p3 production shard c",
          "b1 branch shard a",
          "b2 branch shard b",
          "b3 branch shard c",
          "pg production gateway a",
          "bg branch gateway b",
          "c1 control catalog c");

  private final Map<String, Process> running = new HashMap<>();
  private PortRange ports;
  private Map<String, String> environment;
  private Path file;
  @TempDir Path folder;

  @BeforeEach
  void deploy() throws IOException {
    ports = PortRange.claim();
    Path hosts =
        Files.writeString(
            folder.resolve("hosts"), "127.0.0.1 localhost a.test b.test c.test new.test\n");
    environment =
        Map.of(
            "JAVA_TOOL_OPTIONS",
            "-Xmx512m --add-opens=java.base/java.lang=ALL-UNNAMED -Djdk.net.hosts.file=" + hosts,
            "ANABRANCH_DIR",
            folder.toString());
    var text = new StringBuilder("version = 1\nshards = 2\n");
    int port = ports.first();
    for (String line : NODES) {
      String[] node = line.split(" ");
      text.append(
          "[[node]]\nid = '%s'\ncluster = '%s'\nrole = '%s'\nhost = '%s.test'\naliases = ['127.0.0.1']\nmemory = '512MB'\nport = %d\n"
              .formatted(node[0], node[1], node[2], node[3], port));
      text.append(node[2].equals("shard") ? "" : "client_port = " + (port + 2) + "\n");
      port += 3;
    }
    file = Files.writeString(folder.resolve("cluster.toml"), text);
    ok("config", "credentials", file.toString());
    for (String line : NODES) {
      startMachine(line.split(" ")[0]);
    }
    awaitUp(NODES.size());
  }

  @AfterEach
  void stop() throws IOException {
    running.values().forEach(process -> process.destroyForcibly().onExit().join());
    ports.close();
  }

  @Test
  void needsTlsAndSurvivesTheReplacementOfAMachine() throws Exception {
    URI url =
        URI.create(
            ok("url", "production")
                .get("url")
                .asText()
                .replace("a.test", "127.0.0.1")
                .replaceAll("\\?.*", ""));
    assertThatThrownBy(() -> TestCluster.connect(URI.create(url + "?sslmode=disable")))
        .isInstanceOf(SQLException.class);
    try (var connection =
            TestCluster.connect(
                URI.create(url + "?sslmode=verify-full&sslrootcert=" + authority()));
        var statement = connection.createStatement()) {
      statement.execute("CREATE TABLE t (id int PRIMARY KEY)");
      statement.execute("INSERT INTO t VALUES (1), (2), (3), (4)");

      running.remove("p1").destroyForcibly().onExit().join();
      ok(
          "config",
          "replace",
          file.toString(),
          "p1",
          "--host",
          "new.test",
          "--port",
          "" + (ports.first() + 50));
      startMachine("p1");
      awaitUp(NODES.size());
      running.remove("p2").destroyForcibly().onExit().join();

      // Only the replacement can make a majority now.
      statement.execute("INSERT INTO t VALUES (5), (6), (7), (8)");
      var rows = statement.executeQuery("SELECT sum(id) FROM t");
      assertThat(rows.next() ? rows.getInt(1) : 0).isEqualTo(36);
    }
    ok("bench", "prepare", "--out=" + folder.resolve("results"));
    assertMonitorsNeedTheirToken();
    assertSecretsArePrivate();
    Process stopped = running.remove("bg");
    stopped.destroy();
    assertThat(stopped.waitFor()).isZero();
  }

  private void assertMonitorsNeedTheirToken() throws Exception {
    String monitor = "https://127.0.0.1:" + ClusterConfig.read(file).node("p3").monitorPort();
    String bearer =
        "Bearer " + Files.readString(folder.resolve("credentials/monitor.token")).strip();
    try (var http = HttpClient.newBuilder().sslContext(Credentials.trusting(authority())).build()) {
      var text = HttpResponse.BodyHandlers.ofString();
      assertThat(
              http.send(HttpRequest.newBuilder(URI.create(monitor + "/health")).build(), text)
                  .statusCode())
          .isEqualTo(200);
      var metrics = HttpRequest.newBuilder(URI.create(monitor + "/metrics"));
      assertThat(http.send(metrics.build(), text).statusCode()).isEqualTo(401);
      assertThat(http.send(metrics.header("Authorization", bearer).build(), text).body())
          .contains("anabranch_node_up{", "disk_free_bytes{");
    }
  }

  private void assertSecretsArePrivate() throws IOException {
    String token = Files.readString(folder.resolve("credentials/admin.token")).strip();
    try (Stream<Path> all = Files.walk(folder)) {
      for (Path path :
          all.filter(path -> path.toString().matches(".*(\\.key|\\.token|output)")).toList()) {
        if (path.endsWith("output")) {
          assertThat(path).content().doesNotContain(token);
        } else {
          assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
              .isEqualTo("rw-------");
        }
      }
    }
  }

  private void startMachine(String id) throws IOException {
    Path machine = Files.createTempDirectory(folder, id);
    Path own = Files.createDirectories(machine.resolve("credentials/nodes").resolve(id));
    try (Stream<Path> files = Files.list(folder.resolve("credentials/nodes").resolve(id))) {
      for (Path secret : files.toList()) {
        Files.copy(secret, own.resolve(secret.getFileName()));
      }
    }
    Path copy = Files.copy(file, machine.resolve("cluster.toml"));
    running.put(
        id,
        CommandLine.prepare(environment, List.of("node", "--config", copy.toString(), "--id", id))
            .redirectErrorStream(true)
            .redirectOutput(machine.resolve("output").toFile())
            .start());
  }

  private void awaitUp(int count) {
    await()
        .atMost(Duration.ofMinutes(2))
        .untilAsserted(() ->
            assertThat(ok("status").get("nodes"))
                .filteredOn(node -> node.get("up").asBoolean())
                .hasSize(count));
  }

  private Path authority() {
    return folder.resolve("credentials/ca.pem");
  }

  private JsonNode ok(String... arguments) {
    Outcome outcome =
        CommandLine.run(
            environment, Stream.concat(Stream.of(arguments), Stream.of("--json")).toList());
    assertThat(outcome.exitCode()).as("%s", outcome).isZero();
    return outcome.json();
  }
}
