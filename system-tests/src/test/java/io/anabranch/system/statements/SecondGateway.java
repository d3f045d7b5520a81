package io.anabranch.system.statements;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;

import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.NodeStatus;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;

/** A production gateway that is added to a cluster, and the user app, who connects to it. */
public record SecondGateway(TestCluster cluster, URI url) {
  static final String NAME = "added";

  public static SecondGateway addTo(TestCluster cluster) throws IOException {
    int first = cluster.url(PRODUCTION).getPort();
    Path file = cluster.folder().resolve("cluster.toml");
    Files.writeString(
        file,
        """

        [[node]]
        id = '%s'
        cluster = 'production'
        role = 'gateway'
        host = '127.0.0.1'
        port = %d
        client_port = %d
        memory = '768MB'
        """
            .formatted(NAME, first + 90, first + 92),
        StandardOpenOption.APPEND);
    var environment = new HashMap<>(cluster.environment());
    environment.put(
        "ANABRANCH_TOKEN",
        cluster.ok("user", "add", "app", "--role", "application").get("token").asText());
    String url =
        CommandLine.run(environment, List.of("url", PRODUCTION, "--json"))
            .json()
            .get("url")
            .asText();
    cluster.ok("config", "credentials", file.toString());
    cluster.ok("start-node", NAME);
    return new SecondGateway(
        cluster, URI.create(url.replace(":" + first + "/", ":" + (first + 92) + "/")));
  }

  public Connection connect() throws SQLException {
    return TestCluster.connect(url);
  }

  NodeStatus node() {
    return cluster.nodes().stream()
        .filter(node -> node.id().equals(NAME))
        .findFirst()
        .orElseThrow();
  }

  public Path file() {
    return Path.of(node().dataDir().toString(), "statements");
  }
}
