package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Clients that move money between accounts on all shards, and move a row of their own from key to
 * key, in one transaction. Closing checks production against what they were told.
 */
final class Transfers implements AutoCloseable {
  private static final int ACCOUNTS = 16;
  private static final int CLIENTS = 4;

  /** What one client's acknowledged transactions add up to. */
  private record Ledger(List<Long> balances, long commits) {}

  private final TestCluster cluster;
  private final AtomicBoolean stopping = new AtomicBoolean();
  private final AtomicLong commits = new AtomicLong();
  private final List<CompletableFuture<Ledger>> clients = new ArrayList<>();

  Transfers(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    cluster.execute(
        TestCluster.PRODUCTION,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL)",
        "INSERT INTO accounts SELECT n, 0 FROM generate_series(0, " + (ACCOUNTS - 1) + ") n",
        "CREATE TABLE tokens (place int, client int, PRIMARY KEY (place, client))",
        "INSERT INTO tokens SELECT 0, n FROM generate_series(0, " + (CLIENTS - 1) + ") n");
    for (int client = 0; client < CLIENTS; client++) {
      int number = client;
      Connection connection = cluster.connect(TestCluster.PRODUCTION);
      clients.add(
          CompletableFuture.supplyAsync(
              () -> run(connection, number), Thread.ofPlatform().daemon()::start));
    }
  }

  /** Waits until transactions commit again. */
  void awaitProgress() throws InterruptedException {
    long wanted = commits.get() + 20;
    for (int waited = 0; commits.get() < wanted; waited++) {
      clients.forEach(client -> client.getNow(null));
      assertThat(waited).as("hundredths of a second without progress").isLessThan(3000);
      Thread.sleep(10);
    }
  }

  private Ledger run(Connection connection, int client) {
    var random = new SplittableRandom(client);
    var balances = new long[ACCOUNTS];
    long place = 0;
    try (connection;
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      while (!stopping.get()) {
        int low = random.nextInt(ACCOUNTS - 1);
        int high = random.nextInt(low + 1, ACCOUNTS);
        int amount = random.nextInt(-99, 100);
        try {
          statement.execute(
              "UPDATE accounts SET balance = balance - (%d) WHERE id = %d".formatted(amount, low));
          statement.execute(
              "UPDATE accounts SET balance = balance + (%d) WHERE id = %d".formatted(amount, high));
          assertThat(
                  statement.executeUpdate(
                      "UPDATE tokens SET place = place + 1 WHERE place = %d AND client = %d"
                          .formatted(place, client)))
              .isOne();
          connection.commit();
        } catch (SQLException e) {
          assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("40001");
          connection.rollback();
          continue;
        }
        balances[low] -= amount;
        balances[high] += amount;
        place++;
        commits.incrementAndGet();
      }
      return new Ledger(Arrays.stream(balances).boxed().toList(), place);
    } catch (SQLException e) {
      throw new AssertionError("a client lost its connection", e);
    }
  }

  @Override
  public void close() throws SQLException {
    stopping.set(true);
    List<Ledger> ledgers = clients.stream().map(CompletableFuture::join).toList();
    assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT balance FROM accounts ORDER BY id"))
        .isEqualTo(
            IntStream.range(0, ACCOUNTS)
                .mapToObj(id ->
                    "" + ledgers.stream().mapToLong(ledger -> ledger.balances().get(id)).sum())
                .toList());
    assertThat(cluster.query(TestCluster.PRODUCTION, "SELECT place FROM tokens ORDER BY client"))
        .isEqualTo(ledgers.stream().map(ledger -> "" + ledger.commits()).toList());
  }
}
