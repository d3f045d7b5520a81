package io.anabranch.testkit.cluster;

import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.DurableFiles;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Secrets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A cluster of real processes, driven as a user would drive it: by the command line and by SQL.
 * Closing it kills the nodes, deletes their data, and keeps their logs. A test class shares one in
 * a static field marked {@code @AutoClose}.
 */
public final class TestCluster implements AutoCloseable {
  public static final String PRODUCTION = "production";
  static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Pattern PORT = Pattern.compile("(?<=port = )\\d+");

  private final Path folder = Files.createTempDirectory("anabranch-test-");
  private final Path failpoints = Files.createDirectory(folder.resolve("failpoints"));
  private final Map<String, String> variables =
      new HashMap<>(
          Map.of(
              "ANABRANCH_DIR",
              folder.toString(),
              Failpoints.FOLDER_VARIABLE,
              failpoints.toString()));
  private final PortRange ports = PortRange.claim();
  private final Map<String, URI> urls = new ConcurrentHashMap<>();

  private TestCluster() throws IOException {
    Files.createFile(failpoints.resolve(Failpoints.MARK));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  /** Starts a cluster with more options for {@code up}, such as {@code --log-retention 1MB}. */
  public static TestCluster start(int shards, int replicas, String... options) {
    return startWith(Map.of(), shards, replicas, options);
  }

  /** Starts a cluster whose nodes have more variables in their environment. */
  public static TestCluster startWith(
      Map<String, String> variables, int shards, int replicas, String... options) {
    TestCluster cluster = empty();
    cluster.variables.putAll(variables);
    cluster.ok(cluster.upArguments(shards, replicas, options));
    return cluster;
  }

  /** Returns the command that founds this cluster on its own ports. */
  public String[] upArguments(int shards, int replicas, String... options) {
    var up =
        Stream.of(
            "up",
            "--shards",
            "" + shards,
            "--replicas",
            "" + replicas,
            "--port",
            "" + ports.first());
    if (!List.of(options).contains("--memory")) {
      up = Stream.concat(up, Stream.of("--memory", "768MB"));
    }
    return Stream.concat(up, Stream.of(options)).toArray(String[]::new);
  }

  /** Unpacks an archive of a cluster's folder, and gives it free ports. {@link #up} starts it. */
  public static TestCluster unpack(Path archive) throws IOException {
    TestCluster cluster = empty();
    Process tar =
        new ProcessBuilder("tar", "-xf", archive.toString(), "-C", cluster.folder.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    if (tar.onExit().join().exitValue() != 0) {
      throw new IOException("tar could not unpack " + archive);
    }
    Path file = cluster.folder.resolve("cluster.toml");
    String text = Files.readString(file);
    int oldFirst = PORT.matcher(text).results().mapToInt(TestCluster::port).min().orElseThrow();
    Files.writeString(
        file,
        PORT.matcher(text).replaceAll(old -> "" + (port(old) - oldFirst + cluster.ports.first())));
    return cluster;
  }

  private static int port(MatchResult match) {
    return Integer.parseInt(match.group());
  }

  /** Returns an empty folder and free ports, with no node. */
  public static TestCluster empty() {
    try {
      return new TestCluster();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public Path folder() {
    return folder;
  }

  /** Returns what points the command line at this cluster. */
  public Map<String, String> environment() {
    return Map.copyOf(variables);
  }

  /** Runs a command with {@code --json}. {@link CommandLine} runs one as a process of its own. */
  public Outcome run(String... arguments) {
    List<String> words = Stream.concat(Stream.of(arguments), Stream.of("--json")).toList();
    return InProcessCommands.canRun(words)
        ? InProcessCommands.run(environment(), words)
        : CommandLine.run(environment(), words);
  }

  /** Runs a command that must succeed, and returns its answer. */
  public JsonNode ok(String... arguments) {
    Outcome outcome = run(arguments);
    if (outcome.exitCode() != 0) {
      throw new AssertionError(
          List.of(arguments) + " gave " + outcome + "; logs will be in " + keptLogs());
    }
    return outcome.json();
  }

  /** Requests, approves and applies the merge of a branch. */
  public JsonNode merge(String branch) {
    if (run("merge", "request", branch).exitCode() == 3) {
      ok("merge", "request", branch, "--without-rows");
    }
    ok("merge", "approve", branch);
    return ok("merge", "apply", branch);
  }

  public URI url(String database) {
    return urls.computeIfAbsent(database, _ -> URI.create(ok("url", database).get("url").asText()));
  }

  public Connection connect(String database) throws SQLException {
    return connect(url(database));
  }

  public static Connection connect(URI url) throws SQLException {
    String[] user = url.getUserInfo().split(":", 2);
    return DriverManager.getConnection(
        "jdbc:postgresql://"
            + url.getHost()
            + ":"
            + url.getPort()
            + url.getPath()
            + (url.getQuery() == null ? "" : "?" + url.getQuery()),
        user[0],
        user[1]);
  }

  public void execute(String database, String... statements) throws SQLException {
    try (var connection = connect(database);
        var statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
  }

  /** Returns each row as its values with {@code |} between them. */
  public List<String> query(String database, String sql) throws SQLException {
    try (var connection = connect(database);
        var statement = connection.createStatement();
        var result = statement.executeQuery(sql)) {
      var rows = new ArrayList<String>();
      while (result.next()) {
        var row = new java.util.StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(result.getString(column));
        }
        rows.add(row.toString());
      }
      return rows;
    }
  }

  public List<NodeStatus> nodes() {
    return ok("status").get("nodes").valueStream().map(NodeStatus::of).toList();
  }

  /** Returns the metrics of every node, all of which must be running. */
  public String metrics() throws IOException, InterruptedException {
    ClusterConfig config = ClusterConfig.read(folder.resolve(ClusterConfig.FILE_NAME));
    String bearer = "Bearer " + Secrets.read(config.credentials().resolve("monitor.token"));
    var all = new StringBuilder();
    try (var http = HttpClient.newHttpClient()) {
      for (NodeConfig node : config.nodes()) {
        all.append(
            http.send(
                    HttpRequest.newBuilder(node.monitorUrl().resolve("/metrics"))
                        .header("Authorization", bearer)
                        .build(),
                    HttpResponse.BodyHandlers.ofString())
                .body());
      }
    }
    return all.toString();
  }

  /** Waits for a leader. The cluster is production, branch, or control with shard 0. */
  public NodeStatus leader(String cluster, int shard) {
    return await("a leader")
        .atMost(PATIENCE)
        .until(
            () ->
                nodes().stream()
                    .filter(node -> node.cluster().equals(cluster) && node.leads().contains(shard))
                    .findFirst(),
            Optional::isPresent)
        .orElseThrow();
  }

  /** Sends SIGKILL to a node, and waits until it is dead. */
  public void kill(NodeStatus node) {
    kill(process -> process.pid() == node.pid());
  }

  public void killAll() {
    kill(_ -> true);
  }

  public void pause(NodeStatus node) {
    signal("STOP", node);
  }

  public void resume(NodeStatus node) {
    signal("CONT", node);
  }

  /** Starts the nodes that are dead, and waits until all have caught up. */
  public void up() {
    ok("up");
  }

  public Failpoint crashAt(String name) throws IOException {
    return new Failpoint(failpoints, name, "crash");
  }

  /** Freezes the thread that reaches the point; {@link #pause} freezes the rest of its process. */
  public Failpoint freezeAt(String name) throws IOException {
    return new Failpoint(failpoints, name, "freeze");
  }

  @Override
  public synchronized void close() {
    if (!Files.exists(folder)) {
      return;
    }
    killAll();
    try (ports) {
      Files.createDirectories(keptLogs());
      for (Path log : list("logs")) {
        Files.copy(log, keptLogs().resolve(log.getFileName()));
      }
      DurableFiles.delete(folder);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path keptLogs() {
    return Path.of(System.getProperty("anabranch.logs", "target/cluster-logs"))
        .resolve(folder.getFileName())
        .toAbsolutePath();
  }

  private void kill(Predicate<ProcessHandle> chosen) {
    List<ProcessHandle> victims = processes().filter(chosen).toList();
    victims.forEach(ProcessHandle::destroyForcibly);
    await("the nodes' exit")
        .atMost(PATIENCE)
        .pollInterval(Duration.ofMillis(10))
        .until(() -> victims.stream().noneMatch(this::isOurs));
  }

  private void signal(String signal, NodeStatus node) {
    if (processes().noneMatch(process -> process.pid() == node.pid())) {
      throw new AssertionError(node + " is not running");
    }
    try {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + node.pid()).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Stream<ProcessHandle> processes() {
    try {
      var pids = new ArrayList<String>();
      for (Path file : list("run")) {
        pids.add(Files.readString(file).strip());
      }
      return pids.stream()
          .filter(pid -> !pid.isEmpty())
          .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
          .filter(this::isOurs);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean isOurs(ProcessHandle process) {
    return process
        .info()
        .commandLine()
        .filter(line -> line.contains(folder.getFileName().toString()))
        .isPresent();
  }

  private List<Path> list(String name) throws IOException {
    if (!Files.exists(folder.resolve(name))) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(folder.resolve(name))) {
      return files.toList();
    }
  }
}
