package io.anabranch.system.clients;

import io.anabranch.testkit.Postgres;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;

/** Runs one of the client programs that users have. */
record Program(Process process, Path log) {
  static final Path RESOURCES = Path.of("src/test/resources/clients").toAbsolutePath();
  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** How a program ended, with its standard output and error together. */
  record Ended(int exitCode, String output) {}

  /** Starts a program that finds the database in its environment, as libpq and node-postgres do. */
  static Program start(URI database, Path folder, String... command) throws IOException {
    Path log = Files.createTempFile("anabranch-client", ".log");
    var builder =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    String[] user = database.getUserInfo().split(":", 2);
    builder
        .environment()
        .putAll(
            Map.of(
                "PGHOST",
                database.getHost(),
                "PGPORT",
                "" + database.getPort(),
                "PGDATABASE",
                database.getPath().substring(1),
                "PGUSER",
                user[0],
                "PGPASSWORD",
                user[1],
                "PGCLIENTENCODING",
                "UTF8"));
    if (database.getQuery() != null && database.getQuery().startsWith("options=")) {
      builder.environment().put("PGOPTIONS", database.getQuery().substring("options=".length()));
    }
    return new Program(builder.start(), log);
  }

  static Program psql(URI database, String... arguments) throws IOException {
    return start(
        database,
        RESOURCES,
        Stream.concat(Stream.of(Postgres.program("psql"), "-X"), Stream.of(arguments))
            .toArray(String[]::new));
  }

  /** Installs the packages of a folder's package.json, and asks the registry for nothing else. */
  static void npmInstall(URI database, Path folder) throws IOException, InterruptedException {
    start(
            database,
            folder,
            "npm",
            "install",
            "--ignore-scripts",
            "--prefer-offline",
            "--no-audit",
            "--no-update-notifier")
        .succeeded();
  }

  String outputSoFar() throws IOException {
    return Files.readString(log);
  }

  Ended await() throws IOException, InterruptedException {
    boolean ended = process.waitFor(PATIENCE);
    process.destroyForcibly();
    String output = outputSoFar();
    Files.delete(log);
    if (!ended) {
      throw new AssertionError("the program did not end: " + output);
    }
    return new Ended(process.exitValue(), output);
  }

  String succeeded() throws IOException, InterruptedException {
    Ended ended = await();
    if (ended.exitCode() != 0) {
      throw new AssertionError(ended);
    }
    return ended.output();
  }
}
