package io.anabranch.testkit.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.anabranch.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Runs the command line in the test's JVM, which saves the processor time of starting another. */
final class InProcessCommands {
  /** These only talk to nodes. The others start processes or threads, or have failpoints. */
  private static final Set<String> CLIENTS =
      Set.of(
          "audit", "backup", "branch", "console", "diff", "merge", "restore", "schema", "status",
          "upgrade", "url", "user");

  /** What a process takes to start on an idle machine. Tests that poll keep their pace by it. */
  private static final Duration START = Duration.ofMillis(400);

  private static final ScopedValue<OutputStream> OUTPUT = ScopedValue.newInstance();
  private static final ScopedValue<OutputStream> ERRORS = ScopedValue.newInstance();

  static {
    System.setOut(divert(System.out, OUTPUT));
    System.setErr(divert(System.err, ERRORS));
  }

  private InProcessCommands() {}

  static boolean canRun(List<String> arguments) {
    return CLIENTS.contains(arguments.getFirst());
  }

  static Outcome run(Map<String, String> environment, List<String> arguments) {
    var output = new ByteArrayOutputStream();
    var errors = new ByteArrayOutputStream();
    var command =
        new FutureTask<>(() -> {
          Thread.sleep(START);
          return ScopedValue.where(OUTPUT, output)
              .where(ERRORS, errors)
              .call(() -> Main.run(environment, arguments.toArray(String[]::new)));
        });
    Thread.ofPlatform().daemon().name("command").start(command);
    try {
      int exitCode = command.get(CommandLine.PATIENCE.toSeconds(), TimeUnit.SECONDS);
      return new Outcome(exitCode, output.toString(UTF_8), errors.toString(UTF_8));
    } catch (ExecutionException | TimeoutException e) {
      throw new AssertionError(arguments + " did not end with an exit code", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new AssertionError("interrupted", e);
    }
  }

  /** Gives what a command prints to that command's own stream, and leaves the rest alone. */
  private static PrintStream divert(OutputStream usual, ScopedValue<OutputStream> ofCommand) {
    var diverting =
        new OutputStream() {
          @Override
          public void write(int value) throws IOException {
            ofCommand.orElse(usual).write(value);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) throws IOException {
            ofCommand.orElse(usual).write(bytes, offset, length);
          }
        };
    return new PrintStream(diverting, true, UTF_8);
  }
}
