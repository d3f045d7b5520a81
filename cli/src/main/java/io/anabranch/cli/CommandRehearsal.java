package io.anabranch.cli;

import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Json;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Secrets;
import io.anabranch.net.tls.Credentials;
import io.anabranch.node.ClusterCredentials;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The training run for the launcher's class cache. It takes the short commands through their usual
 * paths, against a cluster file and a server of its own.
 */
public final class CommandRehearsal {
  private static final String ANSWER =
      """
      {"url": "", "name": "", "branches": [], "nodes": [], "shards": [], "finished": true, "reached": true,
       "changes": [], "conflicts": [], "warnings": []}\
      """;

  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private CommandRehearsal() {}

  public static void main(String[] arguments) throws IOException {
    var server = answering(HttpServer.create(ANY_PORT, 0));
    Path folder = Files.createTempDirectory("anabranch-rehearsal");
    try {
      rehearse(folder, server.getAddress().getPort());
      rehearseTls(folder);
    } finally {
      server.stop(0);
      DurableFiles.delete(folder);
    }
  }

  private static HttpServer answering(HttpServer server) {
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            byte[] answer = ANSWER.getBytes(StandardCharsets.UTF_8);
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, answer.length);
            exchange.getResponseBody().write(answer);
          }
        });
    server.start();
    return server;
  }

  private static void rehearseTls(Path folder) throws IOException {
    ClusterConfig config = ClusterConfig.read(folder.resolve(ClusterConfig.FILE_NAME));
    NodeConfig catalog = config.catalogNodes().getFirst();
    ClusterCredentials.issue(config, catalog);
    var server = HttpsServer.create(ANY_PORT, 0);
    server.setHttpsConfigurator(
        new HttpsConfigurator(Credentials.read(config.credentials(catalog)).tls()));
    answering(server);
    try {
      Main.run(
          "branch",
          "list",
          "--server=https://127.0.0.1:" + server.getAddress().getPort(),
          "--ca-file=" + config.credentials().resolve(Credentials.AUTHORITY_FILE),
          "--token-file=" + config.credentials().resolve(ClusterCredentials.ADMIN_TOKEN));
    } finally {
      server.stop(0);
    }
  }

  private static void rehearse(Path folder, int port) throws IOException {
    var text = new StringBuilder("version = 1\nshards = 1\nreplicas = 1\nlog_retention = '1GB'\n");
    int index = 0;
    for (String node :
        List.of(
            "control catalog",
            "production shard",
            "production gateway",
            "branch shard",
            "branch gateway")) {
      String[] kind = node.split(" ");
      // Only the catalog is ever called; the other ports are just different from its own.
      text.append(
          "[[node]]\nid = 'n%d'\nhost = '127.0.0.1'\ncluster = '%s'\nrole = '%s'\nport = %d\n"
              .formatted(++index, kind[0], kind[1], 10 * index));
      if (!kind[1].equals("shard")) {
        text.append("client_port = ").append(index == 1 ? port : index).append('\n');
      }
    }
    Path file = Files.writeString(folder.resolve(ClusterConfig.FILE_NAME), text);
    Secrets.write(
        Files.createDirectory(folder.resolve("credentials"))
            .resolve(ClusterCredentials.ADMIN_TOKEN),
        "rehearsal");
    Main.warmUp();
    Main.run("--help");
    Main.run("config", "check", file.toString());
    for (String command :
        List.of(
            "url production",
            "branch list",
            "branch create b",
            "branch wait b",
            "branch drop b",
            "diff b")) {
      Main.run(
          Stream.concat(Stream.of(command.split(" ")), Stream.of("--dir", folder.toString()))
              .toArray(String[]::new));
      Main.run(
          Stream.concat(
                  Stream.of(command.split(" ")), Stream.of("--json", "--dir", folder.toString()))
              .toArray(String[]::new));
    }
    for (Class<?> type : List.of(ClusterStatus.class, BranchStatus.class, MergeStatus.class)) {
      Json.write(Json.readAnswer(type, ANSWER));
    }
  }
}
