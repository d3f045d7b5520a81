package io.anabranch.cli;

import com.sun.net.httpserver.HttpServer;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Json;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Secrets;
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
public final class Rehearsal {
  private static final String ANSWER =
      """
      {"url": "", "name": "", "branches": [], "nodes": [], "shards": [], "finished": true, "reached": true,
       "changes": [], "conflicts": [], "warnings": []}\
      """;

  private Rehearsal() {}

  public static void main(String[] arguments) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(HttpURLConnection.HTTP_OK, 0);
            exchange.getResponseBody().write(ANSWER.getBytes(StandardCharsets.UTF_8));
          }
        });
    server.start();
    Path folder = Files.createTempDirectory("anabranch-rehearsal");
    try {
      rehearse(folder, server.getAddress().getPort());
    } finally {
      server.stop(0);
      DurableFiles.delete(folder);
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
    Main.run("--help");
    Main.run("config", "check", file.toString());
    for (String command :
        List.of("url production", "branch list", "branch wait b", "branch drop b", "diff b")) {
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
