package io.anabranch.testkit.cluster;

import io.anabranch.base.Failpoints;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Runs the real command line as a process of its own, from the classes of the running test. */
public final class CommandLine {
  static final Duration PATIENCE = Duration.ofMinutes(6);

  private CommandLine() {}

  /** Prepares a command, for a test that needs the process itself. */
  public static ProcessBuilder prepare(Map<String, String> environment, List<String> arguments) {
    var command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                // As in the launcher: a command ends before most compiled code is of use.
                "-XX:CICompilerCount=1",
                "-XX:CompileThresholdScaling=4",
                "-XX:-UsePerfData"));
    String archive = System.getProperty("anabranch.archive");
    if (archive != null) {
      command.addAll(List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:disable"));
    }
    // The test's own classes are in no build folder, so its failpoints' folder carries the mark.
    command.add("-Danabranch.lib=" + environment.getOrDefault(Failpoints.FOLDER_VARIABLE, ""));
    command.add("io.anabranch.cli.Main");
    command.addAll(arguments);
    var builder = new ProcessBuilder(command);
    builder
        .environment()
        .keySet()
        .removeIf(name -> name.startsWith("ANABRANCH_") && !name.equals("ANABRANCH_JAVA_OPTIONS"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    builder.environment().putAll(environment);
    return builder;
  }

  public static Outcome run(Map<String, String> environment, List<String> arguments) {
    return run(prepare(environment, arguments));
  }

  public static Outcome run(ProcessBuilder command) {
    try {
      Process process = command.start();
      var output = drain(process.getInputStream());
      var errors = drain(process.getErrorStream());
      if (!process.waitFor(PATIENCE)) {
        process.destroyForcibly();
        throw new AssertionError(command.command() + " did not end");
      }
      return new Outcome(process.exitValue(), output.join(), errors.join());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AssertionError("interrupted", e);
    }
  }

  private static CompletableFuture<String> drain(java.io.InputStream stream) {
    return CompletableFuture.supplyAsync(
        () -> {
          try (stream) {
            return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        Thread.ofPlatform().daemon()::start);
  }
}
