package io.anabranch.cli;

import io.anabranch.api.ClusterStatus;
import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.DefaultPlacement;
import io.anabranch.api.config.Size;
import io.anabranch.cli.local.LocalCluster;
import io.anabranch.cli.local.Shape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Commands that start and stop the processes of a cluster on this machine. */
final class LocalCommands {
  private LocalCommands() {}

  @Command(
      name = "up",
      description =
          "Start both clusters on this machine, or restart the dead nodes of an existing DIR. Returns when ready.")
  static final class Up extends Subcommand implements Callable<Integer> {
    @Option(names = "--shards", paramLabel = "N", description = "Default: 4.")
    @Nullable Integer shards;

    @Option(
        names = "--replicas",
        paramLabel = "R",
        description = "Copies of each shard: 1, 3 or 5. Default: 3.")
    @Nullable Integer replicas;

    @Option(
        names = "--nodes",
        paramLabel = "M",
        description = "Shard nodes in each cluster. Default: R.")
    @Nullable Integer nodes;

    @Option(
        names = "--port",
        paramLabel = "P",
        description = "Use ports P to P+999. Default: 7400.")
    @Nullable Integer port;

    @Option(
        names = "--log-retention",
        paramLabel = "SIZE",
        description = "The change log that each shard keeps. Default: 4GB.")
    @Nullable Size logRetention;

    @Option(
        names = "--memory",
        paramLabel = "SIZE",
        description =
            "For each shard node and gateway. Default: a share of half this machine's, at most 4GB.")
    @Nullable Size memory;

    @Option(
        names = "--placement",
        paramLabel = "sharded|single",
        description = "Where new tables go: over all shards, or on one. Default: sharded.")
    @Nullable DefaultPlacement placement;

    @Override
    public Integer call() throws IOException {
      ClusterStatus status =
          LocalCluster.up(
              tool.folder(),
              new Shape(shards, replicas, nodes, port, logRetention, memory, placement));
      String dir =
          tool.folder().equals(Path.of(".anabranch").toAbsolutePath())
              ? ""
              : " --dir " + tool.folder();
      tool.print(
          status,
          _ ->
              status.nodes().stream().anyMatch(node -> node.problem() != null)
                  ? Reports.nodes(status)
                  : "All %d nodes are up. Connect with: psql \"$(anabranch url production%s)\""
                      .formatted(status.nodes().size(), dir));
      return ExitCode.DONE;
    }
  }

  @Command(name = "down", description = "Stop a local cluster, and keep its data.")
  static final class Down extends Subcommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException {
      tool.print(
          new LocalCluster(tool.config()).down(),
          _ -> "Stopped. The data stays in " + tool.folder() + ".");
      return ExitCode.DONE;
    }
  }

  @Command(
      name = "start-node",
      description =
          "Start one stopped node of a local cluster. Returns when it runs; 'status' tells when it has caught up.")
  static final class StartNode extends Subcommand implements Callable<Integer> {
    @Parameters(paramLabel = "ID")
    String id = "";

    @Option(
        names = NodeCommand.ACCEPT_DATA_LOSS,
        paramLabel = "SHARD",
        description = NodeCommand.ACCEPT_DATA_LOSS_HELP)
    List<Integer> overrides = new ArrayList<>();

    @Override
    public Integer call() throws IOException {
      ClusterConfig config = tool.config();
      List<String> arguments =
          overrides.stream().map(shard -> NodeCommand.ACCEPT_DATA_LOSS + "=" + shard).toList();
      tool.print(
          new LocalCluster(config).startNode(config.node(id), arguments),
          node -> id + " is running as process " + node.pid() + ".");
      return ExitCode.DONE;
    }
  }
}
