package io.anabranch.bench.peers;

import io.anabranch.bench.workload.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Debian's PostgreSQL, running in a temporary folder on loopback. Text sorts by bytes. */
public final class PostgresServer implements AutoCloseable {
  private static final Path VERSIONS = Path.of("/usr/lib/postgresql");
  private static final String USER = "postgres";

  private final Programs programs;
  private final int port = Programs.freePort();
  private final String password = UUID.randomUUID().toString();
  private final Thread stopOnExit = new Thread(this::stop);

  /** Starts a server with settings such as {@code shared_buffers=8GB}. */
  public PostgresServer(Cores cores, List<String> settings) throws IOException {
    programs = new Programs(USER, cores);
    Files.writeString(programs.folder().resolve("password"), password);
    run(
        "initdb",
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
    run(
        "pg_ctl",
        "-D",
        "data",
        "-l",
        "log",
        "-w",
        "start",
        "-o",
        "-p "
            + port
            + " -h 127.0.0.1 -k '' -c timezone=UTC"
            + settings.stream().map(setting -> " -c " + setting).collect(Collectors.joining()));
    Runtime.getRuntime().addShutdownHook(stopOnExit);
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

  /** Runs one of PostgreSQL's programs against this server. */
  public void run(String program, String... arguments) {
    programs.run(
        Map.of(
            "PGHOST",
            "127.0.0.1",
            "PGPORT",
            Integer.toString(port),
            "PGUSER",
            USER,
            "PGPASSWORD",
            password),
        Stream.concat(Stream.of(program(program)), Stream.of(arguments)).toList());
  }

  /** Returns a postgresql:// URL with credentials. */
  public String url() {
    return "postgresql://" + USER + ":" + password + "@127.0.0.1:" + port + "/postgres";
  }

  public Database database() {
    return Database.of(url(), List.of());
  }

  /** Ends all of its processes without a checkpoint, and waits until it has recovered. */
  public void crashAndRecover() {
    run("pg_ctl", "-D", "data", "-l", "log", "-m", "immediate", "-w", "restart");
  }

  private void stop() {
    run("pg_ctl", "-D", "data", "-m", "immediate", "-w", "stop");
    programs.close();
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
    stop();
  }
}
