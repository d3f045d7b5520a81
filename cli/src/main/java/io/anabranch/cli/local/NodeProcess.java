package io.anabranch.cli.local;

import io.anabranch.api.config.ClusterConfig;
import io.anabranch.api.config.NodeConfig;
import io.anabranch.base.DurableFiles;
import io.anabranch.node.Memory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The process of one local node, which outlives the command that starts it. */
final class NodeProcess {
  private static final long LARGEST_LOG_BYTES = 64 << 20;
  private static final int LOG_LINES_SHOWN = 8;

  /**
   * Job control gives the node a process group of its own, out of reach of the terminal's Ctrl-C.
   */
  private static final String DETACH =
      "set -m; log=$1; shift; nohup \"$@\" >>\"$log\" 2>&1 </dev/null & echo $!";

  private final ClusterConfig cluster;
  private final NodeConfig node;
  private final Path pidFile;
  private final Path log;

  NodeProcess(ClusterConfig cluster, NodeConfig node) {
    this.cluster = cluster;
    this.node = node;
    pidFile = cluster.file().resolveSibling("run").resolve(node.id() + ".pid");
    log = cluster.file().resolveSibling("logs").resolve(node.id() + ".log");
  }

  /**
   * Finds the running process. Its arguments rule out a zombie, and a stranger with a reused id.
   */
  Optional<ProcessHandle> find() {
    try {
      String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
      return pid.isEmpty()
          ? Optional.empty()
          : ProcessHandle.of(Long.parseLong(pid)).filter(this::runsThisNode);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void start(List<String> moreArguments) throws IOException {
    DurableFiles.createFolder(cluster.file().resolveSibling("run"));
    DurableFiles.createFolder(cluster.file().resolveSibling("logs"));
    if (Files.exists(log) && Files.size(log) > LARGEST_LOG_BYTES) {
      Files.move(
          log, log.resolveSibling(node.id() + ".log.1"), StandardCopyOption.REPLACE_EXISTING);
    }
    var command =
        new ArrayList<>(
            List.of(
                "bash",
                "-c",
                DETACH,
                "anabranch",
                log.toString(),
                Path.of(System.getProperty("java.home"), "bin", "java").toString()));
    command.addAll(Memory.javaOptions(node));
    Stream.of(System.getenv().getOrDefault("ANABRANCH_JAVA_OPTIONS", "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(command::add);
    // The launcher sees this in the process list, and keeps the build that the node runs from.
    command.add("-Danabranch.lib=" + System.getProperty("anabranch.lib", ""));
    command.addAll(List.of("io.anabranch.cli.Main", "node"));
    command.addAll(identifyingArguments());
    command.addAll(moreArguments);
    var builder =
        new ProcessBuilder(command)
            .directory(cluster.file().resolveSibling("logs").toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .redirectOutput(pidFile.toFile());
    builder
        .environment()
        .put(
            "CLASSPATH",
            Stream.of(System.getProperty("java.class.path").split(":"))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(":")));
    // Each arena keeps the most that it ever held, so several would outgrow the node's memory.
    builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "1");
    // Left to itself, this rises until large rows come from the arena too.
    builder.environment().putIfAbsent("MALLOC_MMAP_THRESHOLD_", "1048576");
    builder.environment().remove("ANABRANCH_TOKEN");
    builder.start().onExit().join();
  }

  /** Returns the end of the log, to explain an exit. */
  String lastWords() {
    try {
      List<String> lines =
          new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
              .lines()
              .filter(line -> !line.startsWith("\t"))
              .toList();
      return String.join(
                  "\n", lines.subList(Math.max(0, lines.size() - LOG_LINES_SHOWN), lines.size()))
              .indent(2)
          + "See "
          + log;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> identifyingArguments() throws IOException {
    return List.of("--config", cluster.file().toRealPath().toString(), "--id", node.id());
  }

  private boolean runsThisNode(ProcessHandle process) {
    try {
      return Collections.indexOfSubList(
              List.of(process.info().arguments().orElse(new String[0])), identifyingArguments())
          >= 0;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
