package io.anabranch.node.warm;

import com.google.common.base.Stopwatch;
import io.anabranch.base.SqlState;
import io.anabranch.base.SystemScheduler;
import io.anabranch.gateway.Gateway;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import io.anabranch.net.memory.MemoryNetwork;
import io.anabranch.net.tcp.ClientPorts;
import io.anabranch.net.tcp.ClientTls;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Metrics;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs statements through a throwaway gateway before the real one listens. Its first clients would
 * otherwise queue while their code is linked and interpreted.
 */
public final class GatewayRehearsal {
  private static final Logger LOG = LoggerFactory.getLogger(GatewayRehearsal.class);

  /** The JVM first compiles a method after 256 calls. */
  private static final int ROUNDS = 300;

  /** A busy compiler starts later, and a query's own steps get no calls from the writes. */
  private static final int QUERY_ROUNDS = 600;

  private static final int ROUNDS_PER_LEADER = 100;

  private static final String USER = "rehearsal";
  private static final String TABLE =
      """
      CREATE TABLE t (id bigint, line int, amount int NOT NULL, memo varchar(64), at timestamp,
        PRIMARY KEY (id, line));
      CREATE INDEX ON t (id, memo)\
      """;
  private static final String UPDATE =
      "UPDATE t SET amount = amount + 1, memo = 'paid' WHERE id = ? AND line = 1";
  private static final List<String> STATEMENTS =
      List.of(
          "INSERT INTO t VALUES (?, 1, 100, 'memo', now())",
          UPDATE,
          "SELECT amount, memo FROM t WHERE id = ? AND line = 1");

  /** The second undoes the first. */
  private static final List<String> SWAPS =
      List.of(
          "ALTER TABLE t ALTER amount TYPE bigint, ADD tax bigint GENERATED ALWAYS AS (amount / 5) STORED",
          "ALTER TABLE t DROP tax, ALTER amount TYPE int");

  private static final int ROUNDS_ACROSS_SWAPS = 10;

  /** Clients wait meanwhile, and on a machine that is overloaded it could take a minute. */
  private static final Duration LIMIT = Duration.ofSeconds(8);

  private final Stopwatch time = Stopwatch.createStarted();
  private final Duration limit;

  GatewayRehearsal(Duration limit) {
    this.limit = limit;
  }

  private boolean hasTime() {
    return time.elapsed().compareTo(limit) < 0;
  }

  /**
   * Blocks. A failure costs only speed.
   *
   * @param compile whether to repeat the statements. Running each once only links its code.
   */
  public static void run(
      ClientPorts ports, @Nullable ClientTls tls, Path scratch, boolean compile) {
    try {
      new GatewayRehearsal(compile ? LIMIT : Duration.ZERO).play(ports, tls, scratch);
    } catch (SQLException | RuntimeException e) {
      LOG.warn("Could not rehearse serving clients", e);
    }
  }

  /** Returns the number of rows that its client was told of. */
  long play(ClientPorts ports, @Nullable ClientTls tls, Path scratch) throws SQLException {
    List<Meter> earlier = Metrics.globalRegistry.getMeters();
    var scheduler = new SystemScheduler();
    String password = UUID.randomUUID().toString();
    List<List<NodeId>> shards = EmptyShards.REPLICAS;
    var address = new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0);
    try (var network = new MemoryNetwork(scheduler)) {
      var empty = new EmptyShards(network, scheduler);
      empty.swap(TABLE);
      empty.serve(USER, password);
      try (Gateway gateway =
              Gateway.start(
                  new Gateway.Settings(address, tls, false, scratch),
                  new Topology(shards, shards, shards.getFirst()),
                  network.join(new NodeId("rehearsal-gateway"), NodeKind.PRODUCTION_GATEWAY),
                  ports,
                  scheduler);
          Connection client = connect(gateway.port(), tls != null, password, "extended");
          Connection simple = connect(gateway.port(), tls != null, password, "simple")) {
        long rows = send(client) + transfer(client, empty) + crossSwaps(client, empty);
        empty.saturate();
        beRefused(client);
        beRefused(simple);
        return rows;
      }
    } finally {
      scheduler.shutDown();
      // The real gateway's metrics have the same names, and must start from nothing.
      Metrics.globalRegistry.getMeters().stream()
          .filter(meter -> !earlier.contains(meter))
          .forEach(Metrics.globalRegistry::remove);
    }
  }

  private static Connection connect(int port, boolean tls, String password, String protocol)
      throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:%d/production?socketTimeout=30&sslmode=%s&preferQueryMode=%s"
            .formatted(port, tls ? "require" : "disable", protocol),
        USER,
        password);
  }

  /** The driver parses a statement anew for its first few runs, and then prepares it. */
  private long send(Connection client) throws SQLException {
    long rows = 0;
    for (String sql : STATEMENTS) {
      try (PreparedStatement prepared = client.prepareStatement(sql);
          Statement plain = client.createStatement()) {
        boolean isQuery = plain.execute(sql.replace("?", "0"));
        for (int round = 0; round < (isQuery ? QUERY_ROUNDS : ROUNDS) && hasTime(); round++) {
          prepared.setLong(1, round);
          rows += prepared.execute() ? 0 : prepared.getUpdateCount();
        }
      }
    }
    return rows;
  }

  /** Most of these cross shards, and a few meet a change of leader. */
  private long transfer(Connection client, EmptyShards shards) throws SQLException {
    long rows = 0;
    client.setAutoCommit(false);
    try (PreparedStatement update = client.prepareStatement(UPDATE)) {
      for (int round = 0; round < ROUNDS && hasTime(); round++) {
        if (round % ROUNDS_PER_LEADER == 0) {
          shards.handOver();
        }
        for (int id = round; id < round + 3; id++) {
          update.setLong(1, id);
          rows += update.executeUpdate();
        }
        client.commit();
      }
    }
    return rows;
  }

  /**
   * The compiler leaves out the steps that it has never seen taken. Without these, the first swaps
   * would throw away the code that all statements run, and it would be compiled again under load.
   * This comes late, since only steps of methods that have run often are noted.
   */
  private long crossSwaps(Connection client, EmptyShards shards) throws SQLException {
    long rows = 0;
    for (boolean autocommit : List.of(false, true)) {
      client.setAutoCommit(autocommit);
      for (String sql : STATEMENTS) {
        try (PreparedStatement prepared = client.prepareStatement(sql)) {
          for (int round = 0; round < ROUNDS_ACROSS_SWAPS && hasTime(); round++) {
            shards.swap(SWAPS.get(round % SWAPS.size()));
            prepared.setLong(1, round);
            rows += prepared.execute() ? 0 : prepared.getUpdateCount();
            if (!autocommit) {
              client.commit();
            }
          }
        }
      }
    }
    return rows;
  }

  /** An overload is the worst time to compile that code again. */
  private void beRefused(Connection client) throws SQLException {
    for (int round = 0; round < ROUNDS && hasTime(); round++) {
      client.setAutoCommit(round % 2 == 0);
      try (PreparedStatement prepared =
          client.prepareStatement(STATEMENTS.get(round % STATEMENTS.size()))) {
        prepared.setLong(1, round);
        prepared.execute();
      } catch (SQLException e) {
        if (!SqlState.INSUFFICIENT_RESOURCES.code().equals(e.getSQLState())) {
          throw e;
        }
      }
      if (!client.getAutoCommit()) {
        client.rollback();
      }
    }
  }
}
