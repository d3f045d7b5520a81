package io.anabranch.cli;

import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Problem;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.ConfigException;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.version.Release;
import io.anabranch.cli.local.LocalCluster;
import io.anabranch.cli.local.Monitors;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A rolling restart, which touches a node only while the others can take over its work. */
@Command(
    name = "restart",
    description = "Restart nodes one at a time, each only while all the others are up.")
final class RestartCommand extends Subcommand implements Callable<Integer> {
  private static final Duration CATALOG_PATIENCE = Duration.ofSeconds(5);

  @Parameters(paramLabel = "ID", description = "Default: every node.")
  List<String> ids = new ArrayList<>();

  @Option(
      names = "--with",
      paramLabel = "COMMAND",
      description =
          "For a cluster of many machines: a shell command that restarts the node NODE_ID on NODE_HOST, which are in its environment.")
  @Nullable String command;

  @Option(
      names = "--patience",
      paramLabel = "DURATION",
      description = "How long a node may take to catch up. Default: 10m.")
  Duration patience = Duration.ofMinutes(10);

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig config = tool.config();
    var monitors = new Monitors(config);
    List<NodeConfig> nodes =
        ids.isEmpty() ? config.nodes() : ids.stream().map(config::node).toList();
    requireVersionOfThisRelease();
    for (NodeConfig node : nodes) {
      ClusterStatus.Node leaving = monitors.status(node);
      monitors.awaitNone(
          config.nodes().stream().filter(other -> !other.equals(node)).toList(),
          others ->
              Stream.concat(
                      awaited(leaving, others).stream(), beingDrained(monitors, leaving, others))
                  .toList(),
          patience);
      ClusterStatus.Node before = monitors.status(node);
      System.err.println("Restarting " + node.id());
      restart(config, node);
      monitors.await(List.of(node), status -> isBack(before, status), patience);
    }
    tool.print(monitors.status(), _ -> "Restarted " + nodes.size() + " nodes.");
    return ExitCode.DONE;
  }

  /** A node of this release would close its folder to the one that such a cluster may still run. */
  private void requireVersionOfThisRelease() {
    int version;
    try {
      version = tool.client().withPatience(CATALOG_PATIENCE).upgradeStatus().version();
    } catch (ApiException | ConfigException | UncheckedIOException _) {
      // A restart needs neither a user's token nor the catalog, which it may be about to mend.
      return;
    }
    if (version < Release.VERSIONS.oldest()) {
      throw new ApiException(
          Problem.Kind.REFUSED,
          "the cluster writes version %d, and release %s works beside %s. First bring every node to the release before this one and run 'anabranch upgrade finish', or stop every node and start them all on this one"
              .formatted(version, Release.NAME, Release.VERSIONS));
    }
  }

  /**
   * Returns the nodes that must change before one may stop: those that are down, and the peers of
   * each of its shards that has no warm one. Waiting for all to be warm would add a whole warm-up
   * for every node, even for one that shares no shard with them.
   */
  static List<ClusterStatus.Node> awaited(
      ClusterStatus.Node leaving, List<ClusterStatus.Node> others) {
    var awaited = new LinkedHashSet<>(others.stream().filter(other -> !other.up()).toList());
    for (ClusterStatus.Replica replica : leaving.shards()) {
      List<ClusterStatus.Node> peers =
          others.stream()
              .filter(other -> other.cluster() == leaving.cluster())
              .filter(other ->
                  other.shards().stream().anyMatch(held -> held.shard() == replica.shard()))
              .toList();
      if (peers.stream().allMatch(ClusterStatus.Node::warming)) {
        awaited.addAll(peers);
      }
    }
    return List.copyOf(awaited);
  }

  /** A node that the file lacks may be dead, so it counts as down until its replicas have moved. */
  private static Stream<ClusterStatus.Node> beingDrained(
      Monitors monitors, ClusterStatus.Node leaving, List<ClusterStatus.Node> others) {
    if (leaving.role() != ClusterStatus.NodeRole.SHARD) {
      return Stream.empty();
    }
    return monitors.unlistedHolders(others).stream()
        .map(id ->
            new ClusterStatus.Node(
                id,
                leaving.cluster(),
                leaving.role(),
                0,
                "",
                false,
                false,
                List.of(),
                "still holds replicas, though the cluster file lacks it",
                null));
  }

  /** The first process of a container has the same id each time, so its start counts too. */
  static boolean isBack(ClusterStatus.Node before, ClusterStatus.Node now) {
    return now.up()
        && (now.pid() != before.pid() || !Objects.equals(now.startedAt(), before.startedAt()));
  }

  private void restart(ClusterConfig config, NodeConfig node)
      throws IOException, InterruptedException {
    if (command == null) {
      new LocalCluster(config).restart(node);
      return;
    }
    var builder =
        new ProcessBuilder("sh", "-c", command)
            .redirectErrorStream(true)
            .redirectInput(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(Map.of("NODE_ID", node.id(), "NODE_HOST", node.host()));
    Process process = builder.start();
    process.getInputStream().transferTo(System.err);
    if (process.waitFor() != 0) {
      throw new IOException(
          "the command for "
              + node.id()
              + " exited with "
              + process.exitValue()
              + "; no later node was touched");
    }
  }
}
