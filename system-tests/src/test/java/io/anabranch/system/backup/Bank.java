package io.anabranch.system.backup;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Clients that move money between shards and write each transfer down in the same transaction. They
 * keep their own record, against which a restored cluster is checked.
 */
final class Bank implements AutoCloseable {
  private static final int ACCOUNTS = 16;
  private static final int CLIENTS = 4;

  /** A moment is given up if either of its first two rounds takes five seconds. */
  private static final Duration LONGEST_MOMENT = Duration.ofSeconds(11);

  private record Transfer(
      int low, int high, int amount, Instant committing, Instant acknowledged) {}

  private final AtomicBoolean stopping = new AtomicBoolean();
  private final List<CompletableFuture<List<Transfer>>> clients = new ArrayList<>();

  Bank(TestCluster cluster) throws SQLException {
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL)",
        "INSERT INTO accounts SELECT n, 0 FROM generate_series(0, " + (ACCOUNTS - 1) + ") n",
        "CREATE TABLE transfers (id serial PRIMARY KEY, client int, turn int, amount int)",
        "CREATE INDEX ON transfers (client, turn)");
    for (int client = 0; client < CLIENTS; client++) {
      int number = client;
      Connection connection = cluster.connect(PRODUCTION);
      clients.add(
          CompletableFuture.supplyAsync(
              () -> run(connection, number), Thread.ofPlatform().daemon()::start));
    }
  }

  private List<Transfer> run(Connection connection, int client) {
    var random = new SplittableRandom(client);
    List<Transfer> record = new ArrayList<>();
    try (connection;
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      while (!stopping.get()) {
        int low = random.nextInt(ACCOUNTS - 1);
        int high = random.nextInt(low + 1, ACCOUNTS);
        int amount = random.nextInt(1, 100);
        try {
          statement.execute(
              "UPDATE accounts SET balance = balance - %d WHERE id = %d".formatted(amount, low));
          statement.execute(
              "UPDATE accounts SET balance = balance + %d WHERE id = %d".formatted(amount, high));
          statement.execute(
              "INSERT INTO transfers (client, turn, amount) VALUES (%d, %d, %d)"
                  .formatted(client, record.size(), amount));
          Instant committing = Instant.now();
          connection.commit();
          record.add(new Transfer(low, high, amount, committing, Instant.now()));
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
          connection.rollback();
        }
      }
      return record;
    } catch (SQLException e) {
      throw new AssertionError("a client lost its connection", e);
    }
  }

  /**
   * Checks that a cluster is production as it was at a time, and returns how many transfers it
   * lacks.
   */
  int check(TestCluster restored, Instant at) throws SQLException {
    return check(restored, PRODUCTION, at);
  }

  int check(TestCluster cluster, String database, Instant at) throws SQLException {
    var balances = new long[ACCOUNTS];
    int lacking = 0;
    for (int client = 0; client < CLIENTS; client++) {
      List<Transfer> record = clients.get(client).join();
      List<String> held =
          cluster.query(
              database,
              "SELECT turn, amount FROM transfers WHERE client = " + client + " ORDER BY turn");
      for (int turn = 0; turn < held.size(); turn++) {
        Transfer transfer = record.get(turn);
        assertThat(held.get(turn)).isEqualTo(turn + "|" + transfer.amount());
        assertThat(transfer.committing()).isBefore(at);
        balances[transfer.low()] -= transfer.amount();
        balances[transfer.high()] += transfer.amount();
      }
      if (held.size() < record.size()) {
        assertThat(record.get(held.size()).acknowledged()).isAfter(at.minus(LONGEST_MOMENT));
      }
      lacking += record.size() - held.size();
    }
    assertThat(cluster.query(database, "SELECT balance FROM accounts ORDER BY id"))
        .as("the balances at " + at)
        .isEqualTo(Arrays.stream(balances).mapToObj(Long::toString).toList());
    return lacking;
  }

  @Override
  public void close() {
    stopping.set(true);
    clients.forEach(client -> assertThat(client.join()).isNotEmpty());
  }
}
