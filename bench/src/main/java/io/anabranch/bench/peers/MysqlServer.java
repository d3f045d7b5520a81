package io.anabranch.bench.peers;

import io.anabranch.bench.workload.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;

/** MySQL, running in a temporary folder on loopback, durable and tuned for a bulk rewrite. */
public final class MysqlServer implements AutoCloseable {
  private static final String DATABASE = "bench";

  private final Programs programs;
  private final int port = Programs.freePort();
  private final String password = UUID.randomUUID().toString();
  private final Thread stopOnExit = new Thread(this::stop);

  public MysqlServer(Path mysqld, Cores cores) throws IOException {
    programs = new Programs("nobody", cores);
    Files.writeString(
        programs.folder().resolve("setup.sql"),
        "ALTER USER root@localhost IDENTIFIED BY '"
            + password
            + "';\nCREATE DATABASE "
            + DATABASE
            + ";\n");
    Files.writeString(
        settings(),
        """
        [client]
        user=root
        password=%2$s
        socket=%1$s/socket
        [mysqld]
        datadir=%1$s/data
        socket=%1$s/socket
        pid_file=%1$s/pid
        log_error=%1$s/log
        bind_address=127.0.0.1
        port=%3$d
        loose_mysqlx=OFF
        # pt-online-schema-change cannot read the newer format, and then copies all rows in one chunk.
        loose_explain_format=TRADITIONAL
        local_infile=ON
        max_connections=1000
        innodb_buffer_pool_size=8G
        innodb_redo_log_capacity=4G
        innodb_io_capacity=10000
        innodb_doublewrite=OFF
        innodb_log_writer_threads=OFF
        innodb_flush_log_at_trx_commit=1
        sync_binlog=1
        """
            .formatted(programs.folder(), password, port));
    List<String> server =
        List.of(mysqld.toAbsolutePath().toString(), "--defaults-file=" + settings());
    programs.run(
        Map.of(),
        Stream.concat(
                server.stream(),
                Stream.of(
                    "--initialize-insecure",
                    "--init-file=" + programs.folder().resolve("setup.sql")))
            .toList());
    programs.run(Map.of(), Stream.concat(server.stream(), Stream.of("--daemonize")).toList());
    Runtime.getRuntime().addShutdownHook(stopOnExit);
  }

  private Path settings() {
    return programs.folder().resolve("my.cnf");
  }

  public Database database() {
    return new Database(
        List.of(
            "jdbc:mariadb://127.0.0.1:"
                + port
                + "/"
                + DATABASE
                + "?allowPublicKeyRetrieval=true&useServerPrepStmts=true&allowLocalInfile=true"),
        "root",
        password);
  }

  /** Loads rows that are in COPY's text format, which is LOAD DATA's too. */
  public void copy(Connection connection, String table, byte[] rows)
      throws SQLException, IOException {
    Path file = Files.write(Files.createTempFile(programs.folder(), "rows", ".tsv"), rows);
    try (Statement statement = connection.createStatement()) {
      statement.execute("LOAD DATA LOCAL INFILE '" + file + "' INTO TABLE " + table);
    } finally {
      Files.delete(file);
    }
  }

  /**
   * Alters a table with pt-online-schema-change, never pausing for load, and waiting 1 s for a
   * lock.
   */
  public void alterOnline(String table, String alteration) {
    programs.run(
        Map.of(),
        List.of(
            "pt-online-schema-change",
            "--execute",
            "--alter",
            alteration,
            "--chunk-time=0.5",
            "--no-version-check",
            "--no-check-alter",
            "--recursion-method=none",
            "--max-load=Threads_running=1000",
            "--critical-load=Threads_running=1000",
            "--set-vars=lock_wait_timeout=1",
            "--tries=create_triggers:100:1,swap_tables:100:1,drop_triggers:100:1",
            "F=" + settings() + ",D=" + DATABASE + ",t=" + table));
  }

  private void stop() {
    try {
      ProcessHandle.of(Long.parseLong(Files.readString(programs.folder().resolve("pid")).strip()))
          .ifPresent(server -> {
            server.destroyForcibly();
            server.onExit().join();
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    programs.close();
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(stopOnExit);
    stop();
  }
}
