package io.anabranch.testkit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;

/** A real PostgreSQL server in a temporary folder, to compare answers with. Text sorts by bytes. */
public final class Postgres implements AutoCloseable {
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");
  private static final String USER = "postgres";

  private final Path folder;
  private final int port;
  private final String password = UUID.randomUUID().toString();

  private Postgres() throws IOException {
    folder = Files.createTempDirectory("anabranch-postgres");
    try (ServerSocket free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
  }

  public static Postgres start() {
    try {
      Postgres server = new Postgres();
      Files.writeString(server.folder.resolve("password"), server.password);
      if (isRoot()) {
        Files.setOwner(
            server.folder,
            server
                .folder
                .getFileSystem()
                .getUserPrincipalLookupService()
                .lookupPrincipalByName(USER));
      }
      server.run(
          program("initdb"),
          "-D",
          "data",
          "-U",
          USER,
          "--pwfile=password",
          "--auth=scram-sha-256",
          "--no-sync",
          "--encoding=UTF8",
          "--locale=C",
          "--lc-ctype=C.UTF-8");
      server.run(
          program("pg_ctl"),
          "-D",
          "data",
          "-l",
          "log",
          "-w",
          "start",
          "-o",
          "-p " + server.port + " -h 127.0.0.1 -k '' -F -c timezone=UTC");
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the path of one of PostgreSQL's programs, such as psql or pgbench. */
  public static String program(String name) {
    try (Stream<Path> versions = Files.list(VERSIONS)) {
      return versions
          .max(Comparator.naturalOrder())
          .orElseThrow()
          .resolve("bin")
          .resolve(name)
          .toString();
    } catch (IOException e) {
      throw new UncheckedIOException("PostgreSQL is missing: apt-get install postgresql", e);
    }
  }

  public Connection connect() throws SQLException {
    return DriverManager.getConnection(jdbcUrl());
  }

  /** Returns a URL with credentials, to which options can be added after an ampersand. */
  public String jdbcUrl() {
    return "jdbc:postgresql://127.0.0.1:"
        + port
        + "/postgres?user="
        + USER
        + "&password="
        + password;
  }

  /** Returns a postgresql:// URL with credentials. */
  public String url() {
    return "postgresql://" + USER + ":" + password + "@127.0.0.1:" + port + "/postgres";
  }

  @Override
  public void close() {
    try {
      run(program("pg_ctl"), "-D", "data", "-m", "immediate", "-w", "stop");
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** PostgreSQL refuses to run as root. */
  private static boolean isRoot() {
    return System.getProperty("user.name").equals("root");
  }

  private void run(String... command) throws IOException {
    List<String> words =
        new ArrayList<>(isRoot() ? List.of("runuser", "-u", USER, "--") : List.of());
    words.addAll(List.of(command));
    Process process =
        new ProcessBuilder(words).directory(folder.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    if (process.onExit().join().exitValue() != 0) {
      throw new IOException(command[0] + " failed: " + output);
    }
  }
}
