package io.anabranch.system;

import static io.anabranch.testkit.cluster.TestCluster.PRODUCTION;
import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * A client that pays from account to account across shards, writes each payment down in the same
 * transaction, and connects again when its gateway stops. Its own record says what every row is.
 */
final class Payments {
  private static final int ACCOUNTS = 16;
  private static final Duration PAUSE = Duration.ofMillis(20);
  private static final String GATEWAY_STOPS = "57P01";
  private static final String NO_GATEWAY = "08001";

  private record Payment(int id, int payer, int payee, int amount) {}

  private final TestCluster cluster;
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Payment> confirmed = new ArrayList<>();

  /** Work that goes on beside the payments. */
  interface Work {
    void run() throws Exception;
  }

  Payments(TestCluster cluster) throws SQLException {
    this.cluster = cluster;
    cluster.execute(
        PRODUCTION,
        "CREATE TABLE accounts (id int PRIMARY KEY, balance int NOT NULL)",
        "INSERT INTO accounts SELECT n, 0 FROM generate_series(0, " + (ACCOUNTS - 1) + ") n",
        "CREATE TABLE payments (payer int REFERENCES accounts, id int, payee int, amount int CHECK (amount > 0), PRIMARY KEY (payer, id))");
  }

  /** Pays until the work has ended, and then checks production. */
  void during(Work work) throws Exception {
    int before = confirmed.size();
    var stopping = new AtomicBoolean();
    var client =
        CompletableFuture.runAsync(() -> pay(stopping), Thread.ofPlatform().daemon()::start);
    try {
      work.run();
    } finally {
      stopping.set(true);
    }
    client.join();
    assertThat(confirmed).hasSizeGreaterThan(before);
    assertEveryRow(cluster, PRODUCTION);
  }

  void assertEveryRow(TestCluster holder, String database) throws SQLException {
    var balances = new int[ACCOUNTS];
    for (Payment payment : confirmed) {
      balances[payment.payer] -= payment.amount;
      balances[payment.payee] += payment.amount;
    }
    assertThat(holder.query(database, "SELECT id, payer, payee, amount FROM payments ORDER BY id"))
        .as("payments on %s", database)
        .isEqualTo(
            confirmed.stream()
                .map(each -> "%d|%d|%d|%d".formatted(each.id, each.payer, each.payee, each.amount))
                .toList());
    assertThat(holder.query(database, "SELECT balance FROM accounts ORDER BY id"))
        .as("balances on %s", database)
        .isEqualTo(IntStream.of(balances).mapToObj(Integer::toString).toList());
  }

  private void pay(AtomicBoolean stopping) {
    while (!stopping.get()) {
      try (Connection connection = cluster.connect(PRODUCTION)) {
        connection.setAutoCommit(false);
        while (!stopping.get()) {
          payOnce(connection);
          LockSupport.parkNanos(PAUSE.toNanos());
        }
      } catch (SQLException e) {
        assertThat(e.getSQLState()).as("%s", e).isIn(GATEWAY_STOPS, NO_GATEWAY);
        LockSupport.parkNanos(PAUSE.toNanos());
      }
    }
  }

  private void payOnce(Connection connection) throws SQLException {
    var payment =
        new Payment(
            confirmed.size(),
            random.nextInt(ACCOUNTS),
            random.nextInt(ACCOUNTS),
            random.nextInt(1, 100));
    String move = "UPDATE accounts SET balance = balance + %d WHERE id = %d";
    try (Statement statement = connection.createStatement()) {
      statement.execute(move.formatted(-payment.amount, payment.payer));
      statement.execute(move.formatted(payment.amount, payment.payee));
      statement.execute(
          "INSERT INTO payments (id, payer, payee, amount) VALUES (%d, %d, %d, %d)"
              .formatted(payment.id, payment.payer, payment.payee, payment.amount));
      connection.commit();
      confirmed.add(payment);
    } catch (SQLException e) {
      if (!"40001".equals(e.getSQLState())) {
        throw e;
      }
      connection.rollback();
    }
  }
}
