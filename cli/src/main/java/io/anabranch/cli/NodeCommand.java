package io.anabranch.cli;

import io.anabranch.api.config.ClusterConfig;
import io.anabranch.node.Memory;
import io.anabranch.node.Node;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node until it is told to stop. */
@Command(
    name = "node",
    description =
        "Run one node of a cluster in the foreground. SIGTERM hands over what it leads and stops it.")
final class NodeCommand implements Callable<Integer> {
  static final String ACCEPT_DATA_LOSS = "--accept-data-loss";
  static final String ACCEPT_DATA_LOSS_HELP =
      "Let this shard's replica vote without the peers that it waits for. Writes that only they hold are lost.";

  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  Path file = Path.of("");

  @Option(
      names = "--id",
      required = true,
      paramLabel = "ID",
      description = "Which of its nodes to run.")
  String id = "";

  @Option(names = ACCEPT_DATA_LOSS, paramLabel = "SHARD", description = ACCEPT_DATA_LOSS_HELP)
  List<Integer> overrides = new ArrayList<>();

  /** The launcher asks first, because a JVM cannot size its own heap. */
  @Option(names = "--print-java-options", hidden = true)
  boolean printJavaOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterConfig cluster = ClusterConfig.read(file);
    if (printJavaOptions) {
      System.out.println(String.join(" ", Memory.javaOptions(cluster.node(id))));
      return ExitCode.DONE;
    }
    Node node = Node.start(cluster, cluster.node(id), overrides);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "stop"));
    Thread.currentThread().join();
    return ExitCode.DONE;
  }

  /** Halts, so that a clean stop exits with 0 and not with the signal's number. */
  private static void stop(Node node) {
    try {
      node.close();
      Runtime.getRuntime().halt(ExitCode.DONE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
