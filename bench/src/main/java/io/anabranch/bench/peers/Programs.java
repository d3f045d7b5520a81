package io.anabranch.bench.peers;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.anabranch.api.config.CommandContext;
import io.anabranch.bench.workload.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Runs other programs in a temporary folder of their own, and on chosen cores. */
public final class Programs implements AutoCloseable {
  private final Path folder;
  private final List<String> prefix = new ArrayList<>();

  /**
   * Makes the folder.
   *
   * @param userIfRoot whom to run as if this process is root's, since database servers refuse that
   */
  public Programs(String userIfRoot, Cores cores) throws IOException {
    folder = Files.createTempDirectory(CommandContext.scratchFolder(), "anabranch-peer");
    if (!cores.equals(Cores.ALL)) {
      prefix.addAll(List.of("taskset", "-c", cores.list()));
    }
    if (System.getProperty("user.name").equals("root")) {
      Files.setOwner(
          folder,
          folder.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName(userIfRoot));
      prefix.addAll(List.of("runuser", "-u", userIfRoot, "--"));
    }
  }

  Path folder() {
    return folder;
  }

  void run(Map<String, String> environment, List<String> command) {
    ProcessBuilder builder =
        new ProcessBuilder(Stream.concat(prefix.stream(), command.stream()).toList())
            .directory(folder.toFile());
    builder.environment().putAll(environment);
    run(builder);
  }

  /** Runs a program to its end. A failure carries its output. */
  public static void run(ProcessBuilder builder) {
    try {
      Process process = builder.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(String.join(" ", builder.command()) + " failed: " + output);
      }
    } catch (IOException e) {
      throw Database.failure(e);
    }
  }

  static int freePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }

  @Override
  public void close() {
    try {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
