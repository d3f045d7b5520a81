package io.anabranch.bench.cycle;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.anabranch.bench.workload.Charge;
import io.anabranch.bench.workload.ClientConnection;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.LatencyLog;
import io.anabranch.bench.workload.Pacer;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Measures lag as a client sees it: from when a write on production was due until a read on a
 * branch shows it. Probes go to every shard and every branch in turn.
 */
final class LagProbe implements AutoCloseable {
  private static final int PER_SECOND = 20;
  private static final int CONNECTIONS = 4;
  private static final Duration POLL = Duration.ofMillis(2);
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  private final List<Database> branches;
  private final Map<ClientConnection, List<ClientConnection>> readers = new ConcurrentHashMap<>();
  private final Pacer pacer;

  LagProbe(Cluster cluster, List<String> names, LatencyLog log) {
    branches = names.stream().map(cluster::database).toList();
    pacer =
        new Pacer(
            cluster.production(),
            CONNECTIONS,
            PER_SECOND,
            log.series(LatencyLog.Kind.LAG),
            this::probe);
  }

  /** Negative accounts belong to no slice of the load. */
  private void probe(ClientConnection production) throws SQLException {
    RandomGenerator random = ThreadLocalRandom.current();
    Charge charge =
        Charge.of(-random.nextLong(1, Integer.MAX_VALUE), random.nextInt(Integer.MAX_VALUE));
    charge.bind(production.prepare(Charge.insertInto(Dataset.MAIN_TABLE))).executeUpdate();
    ClientConnection branch =
        readers
            .computeIfAbsent(production, _ -> branches.stream().map(ClientConnection::new).toList())
            .get(random.nextInt(branches.size()));
    try {
      await(branch, charge);
    } catch (SQLException e) {
      branch.close();
      throw e;
    }
  }

  private static void await(ClientConnection branch, Charge charge) throws SQLException {
    PreparedStatement query =
        branch.prepare("SELECT charge_id FROM charges WHERE account_id = ? AND charge_id = ?");
    query.setLong(1, charge.account());
    query.setInt(2, charge.id());
    for (long start = System.nanoTime();
        System.nanoTime() - start < PATIENCE.toNanos();
        sleepUninterruptibly(POLL)) {
      try (ResultSet row = query.executeQuery()) {
        if (row.next()) {
          return;
        }
      }
    }
    throw new SQLException("a write did not reach a branch in " + PATIENCE.toSeconds() + " s");
  }

  @Override
  public void close() {
    pacer.close();
    readers.values().forEach(sessions -> sessions.forEach(ClientConnection::close));
  }
}
