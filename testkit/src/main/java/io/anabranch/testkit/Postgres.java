package io.anabranch.testkit;

import io.anabranch.bench.peers.Cores;
import io.anabranch.bench.peers.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** A real PostgreSQL server to compare answers with. It skips fsync, and sorts text by bytes. */
public final class Postgres implements AutoCloseable {
  private final PostgresServer server;

  private Postgres(PostgresServer server) {
    this.server = server;
  }

  public static Postgres start() {
    try {
      return new Postgres(new PostgresServer(Cores.ALL, List.of("fsync=off")));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the path of one of PostgreSQL's programs, such as psql or pgbench. */
  public static String program(String name) {
    return PostgresServer.program(name);
  }

  public Connection connect() throws SQLException {
    return server.database().connect();
  }

  /** Returns a postgresql:// URL with credentials. */
  public String url() {
    return server.url();
  }

  @Override
  public void close() {
    server.close();
  }
}
