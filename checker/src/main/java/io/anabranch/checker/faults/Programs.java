package io.anabranch.checker.faults;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs the system's own programs. */
final class Programs {
  private Programs() {}

  /** Runs a program that must succeed. */
  static void run(Object... words) {
    Process process =
        start(
            new ProcessBuilder(Stream.of(words).map(String::valueOf).toList())
                .redirectErrorStream(true));
    String output =
        process.inputReader(StandardCharsets.UTF_8).lines().collect(Collectors.joining("\n"));
    if (process.onExit().join().exitValue() != 0) {
      throw new IllegalStateException(List.of(words) + ": " + output);
    }
  }

  static Process start(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
