package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.testkit.Postgres;
import io.anabranch.testkit.cluster.CommandLine;
import io.anabranch.testkit.cluster.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** A PostgreSQL, and the commands that import it into a cluster. */
final class Importing implements AutoCloseable {
  static final Duration PATIENCE = Duration.ofMinutes(2);

  final Postgres source = Postgres.start("wal_level=logical");
  private final TestCluster cluster;
  private final List<Process> commands = new ArrayList<>();
  private final Path log;

  Importing(TestCluster cluster) throws IOException {
    this.cluster = cluster;
    this.log = Files.createTempFile(cluster.folder().resolve("logs"), "import-", ".log");
  }

  /** Starts {@code import run} with a small heap. */
  Process run(String... options) throws IOException {
    var arguments = new ArrayList<>(List.of("import", "run"));
    arguments.addAll(List.of(options));
    ProcessBuilder command = CommandLine.prepare(cluster.environment(), arguments);
    command.command().add(1, "-Xmx80m");
    command.environment().put("ANABRANCH_SOURCE", source.url());
    command
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(log.toFile()));
    commands.add(command.start());
    return commands.getLast();
  }

  /** Returns all that the runs have printed. */
  String said() throws IOException {
    return Files.readString(log);
  }

  int exitOf(Process command) throws InterruptedException, IOException {
    assertThat(command.waitFor(PATIENCE)).as(said()).isTrue();
    return command.exitValue();
  }

  JsonNode status() {
    return cluster.ok("import", "status");
  }

  String state() {
    return status().get("state").asText();
  }

  /** Waits for something that the latest run must bring about. */
  void until(Callable<Boolean> condition) {
    await()
        .atMost(PATIENCE)
        .failFast(() -> assertThat(commands.getLast().isAlive()).as(said()).isTrue())
        .ignoreExceptionsInstanceOf(SQLException.class)
        .until(condition);
  }

  void untilEqual(String query) {
    until(() -> state().equals("following") && cluster.query(PRODUCTION, query).equals(ask(query)));
  }

  void execute(String sql) throws SQLException {
    try (var connection = source.connect();
        var statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the first column of the source's answer. */
  List<String> ask(String query) throws SQLException {
    try (var connection = source.connect();
        var statement = connection.createStatement();
        var result = statement.executeQuery(query)) {
      List<String> values = new ArrayList<>();
      while (result.next()) {
        values.add(result.getString(1));
      }
      return values;
    }
  }

  @Override
  public void close() {
    commands.forEach(command -> command.destroyForcibly().onExit().join());
    source.close();
  }
}
