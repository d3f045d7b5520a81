package io.anabranch.cli;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.ClusterStatus.NodeRole;
import io.anabranch.api.MoveList;
import io.anabranch.api.Operation;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ClusterFile;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.DurableFiles;
import io.anabranch.net.Topology;
import io.anabranch.node.ClusterCredentials;
import io.anabranch.node.Placement;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Work on a cluster file, done on the operator's own machine. */
@Command(
    name = "config",
    addMethodSubcommands = false,
    description =
        "Check a cluster file, generate its credentials, add or drain machines, or replace one.")
final class ConfigCommand extends Subcommand {
  private static final Duration POLL = Duration.ofMillis(200);

  record Plan(List<Planned> nodes, Set<String> criticalZones, Set<String> soleGatewayZones) {}

  record Planned(
      String id,
      ClusterStatus.Cluster cluster,
      NodeRole role,
      String zone,
      String host,
      int port,
      List<Integer> shards) {}

  record Issued(List<String> nodes, String folder) {}

  @Command(
      name = "check",
      description = "Check a cluster file, and show where each shard's replicas go.")
  void check(@Parameters(paramLabel = "FILE") Path file) {
    ClusterConfig config = ClusterConfig.read(file);
    Topology topology = Placement.of(config);
    var nodes =
        config.nodes().stream()
            .map(node ->
                new Planned(
                    node.id(),
                    node.cluster(),
                    node.role(),
                    node.zone(),
                    node.host(),
                    node.port(),
                    Placement.shardsOn(node, topology)))
            .toList();
    tool.print(
        new Plan(nodes, Placement.criticalZones(config), Placement.soleGatewayZones(config)),
        plan ->
            Words.table(
                    "NODE,CLUSTER,ROLE,ZONE,ADDRESS,SHARDS",
                    nodes,
                    node ->
                        List.of(
                            node.id,
                            node.cluster,
                            node.role,
                            node.zone,
                            node.host + ":" + node.port,
                            node.shards))
                + verdict(plan));
  }

  private static String verdict(Plan plan) {
    var warnings = new ArrayList<String>();
    if (!plan.criticalZones.isEmpty()) {
      warnings.add(
          "Warning: losing any one of these zones stops a shard or the catalog: "
              + Words.plain(String.join(", ", plan.criticalZones)));
    }
    if (!plan.soleGatewayZones.isEmpty()) {
      warnings.add(
          "Warning: losing any one of these zones leaves a cluster without a gateway: "
              + Words.plain(String.join(", ", plan.soleGatewayZones)));
    }
    return warnings.isEmpty()
        ? "The cluster survives the loss of any one zone."
        : String.join("\n", warnings);
  }

  @Command(
      name = "credentials",
      description =
          "Check a cluster file, and generate the credentials that it lacks in a folder beside it.")
  void credentials(@Parameters(paramLabel = "FILE") Path file) throws IOException {
    ClusterConfig config = ClusterConfig.read(file);
    List<String> issued = ClusterCredentials.generate(config).stream().map(NodeConfig::id).toList();
    tool.print(
        new Issued(issued, config.credentials().toString()),
        _ ->
            "Wrote credentials for %d nodes. Give each machine the cluster file and only its own folder of %s."
                .formatted(issued.size(), config.credentials().resolve("nodes")));
  }

  @Command(
      name = "apply",
      description =
          "Make the cluster match a file in which shard nodes were added or taken out, and wait until the replicas have moved. Start the added nodes first.")
  void apply(
      @Parameters(paramLabel = "FILE") Path file,
      @Option(names = "--no-wait", description = "Return once the moves are planned.")
          boolean noWait) {
    String text = ClusterFile.text(file);
    ClusterFile.parse(text, file).resolve(file);
    ApiClient client = tool.client();
    var drained = new ArrayList<>(client.moves().nodes());
    MoveList planned = client.applyConfig(text);
    MoveList left = noWait ? planned : awaitMoves(client, planned);
    drained.removeAll(left.nodes());
    tool.print(
        left,
        _ ->
            left.moves().isEmpty()
                ? "The cluster matches the file."
                    + (drained.isEmpty()
                        ? ""
                        : " These nodes can be stopped: " + String.join(", ", drained))
                : Words.table(
                    "CLUSTER,SHARD,FROM,TO",
                    left.moves(),
                    move -> List.of(move.cluster(), move.shard(), move.from(), move.to())));
  }

  private static Stream<String> awaitedBy(MoveList.Move move) {
    return Stream.concat(
        move.silent().stream(),
        Stream.ofNullable(move.full()).flatMap(List::stream).map("more free disk on "::concat));
  }

  private MoveList awaitMoves(ApiClient client, MoveList planned) {
    long total = replicasIn(planned);
    MoveList left = planned;
    try (var progress = tool.progress()) {
      while (!left.moves().isEmpty()) {
        List<String> awaited =
            left.moves().stream().flatMap(ConfigCommand::awaitedBy).distinct().toList();
        progress.update(
            awaited.isEmpty() ? "moving" : "moving, and waiting for " + String.join(", ", awaited),
            Math.max(0, total - replicasIn(left)),
            total,
            Operation.Unit.REPLICAS);
        LockSupport.parkNanos(POLL.toNanos());
        left = client.moves();
      }
    }
    return left;
  }

  private static long replicasIn(MoveList moves) {
    return moves.moves().stream().mapToLong(move -> move.to().size()).sum();
  }

  @Command(
      name = "replace",
      description =
          "Give a node's place to a new, empty machine: rewrite the file, without its comments, and issue a credential that shuts the old machine out.")
  void replace(
      @Parameters(paramLabel = "FILE") Path file,
      @Parameters(paramLabel = "ID") String id,
      @Option(
              names = "--host",
              required = true,
              paramLabel = "HOST",
              description = "The new machine.")
          String host,
      @Option(names = "--port", paramLabel = "PORT", description = "Default: the old machine's.")
          @Nullable Integer port)
      throws IOException {
    ClusterFile changed = ClusterCredentials.replace(file, id, host, port, Instant.now());
    ClusterConfig config = changed.resolve(file);
    NodeConfig node = config.node(id);
    Files.copy(
        file,
        file.resolveSibling(file.getFileName() + ".before"),
        java.nio.file.StandardCopyOption.REPLACE_EXISTING);
    DurableFiles.write(file, changed.toToml().getBytes(StandardCharsets.UTF_8));
    tool.print(
        new Issued(List.of(id), config.credentials(node).toString()),
        issued ->
            "Copy %s and %s to %s, and start %s there. The other nodes learn its address by themselves."
                .formatted(file, issued.folder, host, id));
  }
}
