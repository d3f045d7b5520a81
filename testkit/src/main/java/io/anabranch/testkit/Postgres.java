package io.anabranch.testkit;

import com.google.common.collect.Lists;
import io.anabranch.bench.peers.Cores;
import io.anabranch.bench.peers.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;

/** A real PostgreSQL server to compare answers with. It skips fsync, and sorts text by bytes. */
public final class Postgres implements AutoCloseable {
  private final PostgresServer server;

  private Postgres(PostgresServer server) {
    this.server = server;
  }

  /** Starts one with further settings, such as {@code wal_level=logical}. */
  public static Postgres start(String... settings) {
    try {
      return new Postgres(new PostgresServer(Cores.ALL, Lists.asList("fsync=off", settings)));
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

  public void crashAndRecover() {
    server.crashAndRecover();
  }

  @Override
  public void close() {
    server.close();
  }
}
