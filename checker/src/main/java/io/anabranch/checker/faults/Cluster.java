package io.anabranch.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.anabranch.checker.history.History;
import io.anabranch.checker.workload.Patience;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Both clusters and the catalog on this machine, each node started as an operator would. */
final class Cluster implements AutoCloseable {
  /** Small, so that a mirror that is away soon falls off the log. */
  static final int RETENTION_BYTES = 2 << 20;

  private static final int REPLICAS = 3;
  private static final int NODE_PORT = 7410;

  /** Below the ports that Linux hands to outgoing connections, and apart from other tests'. */
  private static final int FIRST_LOOPBACK_PORT = 20_100;

  private static final JsonMapper JSON = new JsonMapper();
  private final Path folder;
  private final int shards;
  private final Path launcher;
  private final History history;
  private final @Nullable Network network;
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final Map<String, URI> monitors = new LinkedHashMap<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final StringBuilder file = new StringBuilder();
  private int nextPort = FIRST_LOOPBACK_PORT;

  /** With a network, each node also gets a file system of its own. */
  Cluster(Path folder, int shards, Path launcher, History history, @Nullable Network network)
      throws IOException {
    this.folder = folder;
    this.shards = shards;
    this.launcher = launcher.toAbsolutePath();
    this.history = history;
    this.network = network;
    Files.createDirectories(folder.resolve("logs"));
    file.append(
        "version = 1\nshards = %d\nlog_retention = '%d'\n".formatted(shards, RETENTION_BYTES));
    for (Side side : Side.values()) {
      for (int number = 1; number <= REPLICAS; number++) {
        add(side + "-" + number, side, side == Side.CONTROL ? "catalog" : "shard");
      }
      if (side != Side.CONTROL) {
        add(side + "-gateway", side, "gateway");
      }
    }
    Programs.run(
        launcher, "config", "credentials", Files.writeString(folder.resolve("cluster.toml"), file));
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  int shards() {
    return shards;
  }

  Network network() {
    return Objects.requireNonNull(network);
  }

  List<Machine> all() {
    return List.copyOf(machines.values());
  }

  List<Machine> replicas(Side side) {
    return all().stream()
        .filter(machine -> machine.side() == side && !machine.isGateway())
        .toList();
  }

  Path failpoints(Side side) {
    return folder.resolve("failpoints").resolve(side.toString());
  }

  /** Finds a node in the role. A follower is one that leads as little as possible. */
  Machine find(Role role, RandomGenerator random) {
    int shard = role.side() == Side.CONTROL ? 0 : random.nextInt(shards);
    Predicate<JsonNode> leads = node -> led(node).contains(shard);
    return role.part() == Role.Part.GATEWAY
        ? machine(role.side() + "-gateway")
        : Patience.get(
            "a " + role,
            () ->
                status().stream()
                    .filter(
                        node -> replicas(role.side()).contains(machine(node.get("id").asText())))
                    .filter(role.part() == Role.Part.LEADER ? leads : leads.negate())
                    .min(Comparator.comparingInt(node -> led(node).size()))
                    .map(node -> machine(node.get("id").asText())));
  }

  /** Starts the nodes that are dead, again if they exit, until all have caught up. */
  void recover() {
    var down = new ArrayList<JsonNode>();
    try {
      Patience.until(
          "every node up",
          () -> {
            all().forEach(Machine::start);
            List<JsonNode> nodes = status();
            down.clear();
            nodes.stream().filter(node -> !node.get("up").asBoolean()).forEach(down::add);
            return down.isEmpty();
          });
    } catch (Patience.Exhausted e) {
      throw new IllegalStateException(e.getMessage() + ": " + down, e);
    }
    all().forEach(machine -> machine.mayDie(false));
  }

  @Override
  public void close() {
    all().forEach(Machine::retire);
  }

  private Machine machine(String id) {
    return Objects.requireNonNull(machines.get(id));
  }

  private List<JsonNode> status() {
    return monitors.entrySet().stream()
        .map(monitor -> status(monitor.getKey(), monitor.getValue()))
        .toList();
  }

  /** Asks a node's monitor port, which costs far less than starting the command line. */
  private JsonNode status(String id, URI monitor) {
    try {
      var request =
          HttpRequest.newBuilder(monitor)
              .timeout(Duration.ofSeconds(5))
              .header(
                  "Authorization",
                  "Bearer " + Files.readString(folder.resolve("credentials/monitor.token")).strip())
              .build();
      return JSON.readTree(
          http.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body());
    } catch (IOException | CompletionException e) {
      return JSON.createObjectNode().put("id", id).put("up", false).put("problem", e.toString());
    }
  }

  private static List<Integer> led(JsonNode node) {
    return node.path("shards")
        .valueStream()
        .filter(shard -> shard.get("leader").asBoolean())
        .map(shard -> shard.get("shard").asInt())
        .toList();
  }

  private void add(String id, Side side, String role) throws IOException {
    var disk = new Disk(folder.resolve("disks").resolve(id));
    var words = new ArrayList<String>();
    String host = "127.0.0.1";
    if (network != null) {
      host = network.attach(id, machines.size() + 1);
      words.addAll(List.of("ip", "netns", "exec", id));
      disk.format();
    }
    int port = network != null ? NODE_PORT : freePort();
    int monitorPort = freePort();
    monitors.put(id, URI.create("http://" + host + ":" + monitorPort + "/status"));
    file.append(
        "\n[[node]]\nid = '%s'\nrole = '%s'\nzone = '%s'\nhost = '%s'\nport = %d\nmonitor_port = %d\nmemory = '768MB'\ndata_dir = '%s'\n"
            .formatted(id, role, id, host, port, monitorPort, disk.data()));
    if (side != Side.CONTROL) {
      file.append("cluster = '" + side + "'\n");
    }
    if (!role.equals("shard")) {
      file.append("client_port = " + freePort() + "\n");
    }
    words.addAll(
        List.of(
            launcher.toString(),
            "node",
            "--config",
            folder.resolve("cluster.toml").toString(),
            "--id",
            id));
    var command =
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    folder.resolve("logs").resolve(id + ".log").toFile()));
    command
        .environment()
        .put("ANABRANCH_FAILPOINTS", Files.createDirectories(failpoints(side)).toString());
    // Nodes restart so often that the optimizing compiler would take most of the machine.
    command
        .environment()
        .put("ANABRANCH_JAVA_OPTIONS", "-XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=4");
    machines.put(id, new Machine(id, side, host, port, disk, command, history));
  }

  private int freePort() throws IOException {
    while (true) {
      try (var probe = new ServerSocket(nextPort++, 1, InetAddress.getLoopbackAddress())) {
        return probe.getLocalPort();
      } catch (BindException taken) {
        // Try the next.
      }
    }
  }
}
