package io.anabranch.checker.workload;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The product's command line, pointed at one cluster's folder. It gives way to the clients and to
 * production.
 */
public final class Tool {
  private static final JsonMapper JSON = new JsonMapper();
  private final Path launcher;
  private final Path folder;
  private final Priority priority;
  private final Set<Process> running = ConcurrentHashMap.newKeySet();

  /** What a command gave. The JSON is missing if the command was killed. */
  public record Answer(int exitCode, JsonNode json) {
    public boolean ok() {
      return exitCode == 0;
    }

    public String errorKind() {
      return json.path("kind").asText();
    }
  }

  public Tool(Path launcher, Path folder, Priority priority) {
    this.priority = priority;
    this.launcher = launcher.toAbsolutePath();
    this.folder = folder.toAbsolutePath();
  }

  /** Returns the certificate that the servers are checked against. */
  Path authority() {
    return folder.resolve("credentials/ca.pem");
  }

  public Answer run(String... arguments) {
    var command = new ArrayList<>(priority.prefix());
    command.addAll(List.of(launcher.toString(), "--dir", folder.toString(), "--json"));
    command.addAll(List.of(arguments));
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD).start();
      running.add(process);
      process
          .onExit()
          .orTimeout(Patience.LIMIT.toSeconds(), TimeUnit.SECONDS)
          .whenComplete((_, _) -> {
            process.toHandle().destroyForcibly();
            running.remove(process);
          });
      byte[] output = process.getInputStream().readAllBytes();
      int exitCode = process.onExit().join().exitValue();
      boolean signalled = exitCode > 128;
      return new Answer(exitCode, signalled ? MissingNode.getInstance() : JSON.readTree(output));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sends SIGKILL to the commands under way, and returns whether there were any. */
  public boolean killRunning() {
    return running.stream().filter(process -> process.toHandle().destroyForcibly()).count() > 0;
  }
}
