package io.anabranch.checker.faults;

import com.fasterxml.jackson.databind.JsonNode;
import io.anabranch.checker.history.History;
import io.anabranch.checker.workload.Patience;
import io.anabranch.checker.workload.Priority;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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

  private final Path folder;
  private final Lane lane;
  private final Path launcher;
  private final History history;
  private final Priority priority;
  private final @Nullable Network network;
  private final Map<String, Machine> machines = new LinkedHashMap<>();
  private final Map<String, Integer> monitorPorts = new HashMap<>();
  private final Map<String, String> namespaces = new HashMap<>();
  private final List<String> productionGateways = new ArrayList<>();
  private final Monitors monitors;
  private final List<Machine> replaced = new ArrayList<>();
  private final StringBuilder file = new StringBuilder();
  private int spares;
  private int nextPort = FIRST_LOOPBACK_PORT;

  /** With a network, each node also gets a file system of its own. */
  Cluster(
      Path folder,
      Lane lane,
      Path launcher,
      History history,
      @Nullable Network network,
      Priority priority)
      throws IOException {
    this.folder = folder;
    this.lane = lane;
    this.launcher = launcher.toAbsolutePath();
    this.history = history;
    this.network = network;
    this.priority = priority;
    Files.createDirectories(folder.resolve("logs"));
    file.append(
        "version = 1\nshards = %d\nlog_retention = '%d'\n"
            .formatted(lane.shards(), RETENTION_BYTES));
    for (Side side : Side.values()) {
      for (int number = 1; number <= REPLICAS; number++) {
        add(side + "-" + number, side, side == Side.CONTROL ? "catalog" : "shard");
      }
      if (side != Side.CONTROL) {
        add(side + "-gateway", side, "gateway");
      }
    }
    if (lane.kind() == Lane.Kind.EVERYDAY) {
      add(Side.PRODUCTION + "-second-gateway", Side.PRODUCTION, "gateway");
    }
    Programs.run(
        launcher, "config", "credentials", Files.writeString(folder.resolve("cluster.toml"), file));
    monitors = new Monitors(folder.resolve("credentials"), lane.kind() == Lane.Kind.TLS);
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  int shards() {
    return lane.shards();
  }

  /** Returns how long to wait for a failpoint that a whole cycle has not reached. */
  Duration aimLimit() {
    return lane.kind().isLarge() ? Patience.LIMIT : Duration.ofSeconds(90);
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

  /** Returns the addresses at which production takes SQL. */
  List<String> productionGateways() {
    return List.copyOf(productionGateways);
  }

  Path failpoints(Side side) {
    return folder.resolve("failpoints").resolve(side.toString());
  }

  Path restartRequests() {
    return folder.resolve("restarts");
  }

  /** Finds a node in the role. A follower is one that leads as little as possible. */
  Machine find(Role role, RandomGenerator random) {
    int shard = role.side() == Side.CONTROL ? 0 : random.nextInt(shards());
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

  /**
   * Gives a dead node's place to an empty machine at a new address, with the one command. Returns
   * the old machine, which still has its disk, its cluster file and its credentials.
   */
  Machine replace(Machine dead) throws IOException {
    String id = dead.toString();
    Path settings = folder.resolve("replaced-" + replaced.size());
    Path config = configFile();
    Files.createDirectories(settings.resolve("logs"));
    Programs.run("cp", "-a", folder.resolve("credentials"), settings);
    Path oldData = folder.resolve("disks").resolve("replaced");
    Programs.run("rm", "-rf", oldData);
    Programs.run("mv", dead.disk().data(), oldData);
    Files.writeString(
        settings.resolve("cluster.toml"),
        Files.readString(config).replace(dead.disk().data().toString(), oldData.toString()));
    Machine old =
        dead.movedTo(
            dead.host(),
            command(id, dead.side(), Objects.requireNonNull(namespaces.get(id)), settings));
    String namespace = id + "." + replaced.size();
    replaced.add(old);
    String host = network().attach(namespace);
    Programs.run(launcher, "config", "replace", config, id, "--host", host);
    machines.put(id, dead.movedTo(host, command(id, dead.side(), namespace, folder)));
    return old;
  }

  /** Puts another shard node into the cluster file, and starts it. */
  Machine addSpare(Side side) throws IOException {
    String id = side + "-spare-" + ++spares;
    int before = file.length();
    add(id, side, "shard");
    Files.writeString(configFile(), file.substring(before), StandardOpenOption.APPEND);
    Programs.run(launcher, "config", "credentials", configFile());
    recover();
    return machine(id);
  }

  void removeSpare(Machine spare) throws IOException {
    spare.retire();
    machines.remove(spare.toString());
    Files.move(fileWithout(spare), configFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Writes a second cluster file, which lacks one node. */
  Path fileWithout(Machine node) throws IOException {
    return Files.writeString(
        folder.resolve("without-" + node + ".toml"),
        Files.readString(configFile())
            .replaceFirst("\\[\\[node]]\nid = '" + node + "'\n(.+\n)*", ""));
  }

  private Path configFile() {
    return folder.resolve("cluster.toml");
  }

  /** Asks a machine whether it has caught up. */
  boolean isUp(Machine machine) {
    return status(machine).get("up").asBoolean();
  }

  /** The shards take their preferred leaders from the replicas in turn. */
  boolean isPreferredLeader(Machine machine) {
    return replicas(machine.side()).indexOf(machine) < shards();
  }

  boolean leads(Machine machine) {
    return !led(status(machine)).isEmpty();
  }

  @Override
  public void close() {
    all().forEach(Machine::retire);
    replaced.forEach(Machine::retire);
  }

  private Machine machine(String id) {
    return Objects.requireNonNull(machines.get(id));
  }

  private List<JsonNode> status() {
    return all().stream().map(this::status).toList();
  }

  private JsonNode status(Machine machine) {
    return monitors.status(machine, Objects.requireNonNull(monitorPorts.get(machine.toString())));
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

    String host = "127.0.0.1";
    if (network != null) {
      host = network.attach(id);
      disk.format();
    }
    int port = network != null ? NODE_PORT : freePort();
    int monitorPort = freePort();
    monitorPorts.put(id, monitorPort);
    file.append(
        "\n[[node]]\nid = '%s'\nrole = '%s'\nzone = '%s'\nhost = '%s'\nport = %d\nmonitor_port = %d\nmemory = '%s'\ndata_dir = '%s'\n"
            .formatted(id, role, id, host, port, monitorPort, lane.kind().memory(), disk.data()));
    if (side != Side.CONTROL) {
      file.append("cluster = '" + side + "'\n");
    }
    if (!role.equals("shard")) {
      int clientPort = freePort();
      file.append("client_port = " + clientPort + "\n");
      if (side == Side.PRODUCTION) {
        productionGateways.add(host + ":" + clientPort);
      }
    }
    machines.put(
        id, new Machine(id, side, host, port, disk, command(id, side, id, folder), history));
  }

  /** Returns what starts a node, with the cluster file and the credentials in {@code settings}. */
  private ProcessBuilder command(String id, Side side, String namespace, Path settings)
      throws IOException {
    var words =
        new ArrayList<String>(
            network == null ? List.of() : List.of("ip", "netns", "exec", namespace));
    namespaces.put(id, namespace);
    if (side != Side.PRODUCTION) {
      words.addAll(priority.prefix());
    }
    words.addAll(
        List.of(
            launcher.toString(),
            "node",
            "--config",
            settings.resolve("cluster.toml").toString(),
            "--id",
            id));
    var command =
        new ProcessBuilder(words)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(
                    settings.resolve("logs").resolve(id + ".log").toFile()));
    command
        .environment()
        .put("ANABRANCH_FAILPOINTS", Files.createDirectories(failpoints(side)).toString());
    // Nodes restart so often that the optimizing compiler would take most of the machine.
    String compiler = lane.kind().needsFastCode() ? "" : " -XX:TieredStopAtLevel=1";
    // Two leaders of three share their reads with followers, as they would under a heavy load.
    String reads = id.hashCode() % 3 == 0 ? "" : " -Danabranch.readSharing=ALWAYS";
    command
        .environment()
        .put("ANABRANCH_JAVA_OPTIONS", "-XX:ActiveProcessorCount=4" + compiler + reads);
    return command;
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
