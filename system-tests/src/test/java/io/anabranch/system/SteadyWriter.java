package io.anabranch.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.testkit.cluster.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Inserts rising ids into a production table until it is closed, and then checks that all are
 * there.
 */
final class SteadyWriter implements AutoCloseable {
  private static final long FIRST_ID = 10_000_000;
  private final TestCluster cluster;
  private final String table;
  private final AtomicBoolean stopping = new AtomicBoolean();
  private final CompletableFuture<Long> acknowledged;

  /** Takes an INSERT whose one parameter is the id. Any error from it fails the test. */
  SteadyWriter(TestCluster cluster, String table, String insert) throws SQLException {
    this.cluster = cluster;
    this.table = table;
    Connection connection = cluster.connect(TestCluster.PRODUCTION);
    acknowledged =
        CompletableFuture.supplyAsync(
            () -> write(connection, insert), Thread.ofPlatform().daemon()::start);
  }

  private long write(Connection connection, String insert) {
    try (connection;
        var statement = connection.prepareStatement(insert)) {
      long count = 0;
      for (; !stopping.get(); count++) {
        statement.setLong(1, FIRST_ID + count);
        statement.executeUpdate();
      }
      return count;
    } catch (SQLException e) {
      throw new AssertionError("a production write failed", e);
    }
  }

  @Override
  public void close() throws SQLException {
    stopping.set(true);
    long count = acknowledged.join();
    assertThat(count).isPositive();
    assertThat(
            cluster.query(
                TestCluster.PRODUCTION,
                "SELECT count(*), max(id) FROM " + table + " WHERE id >= " + FIRST_ID))
        .containsExactly(count + "|" + (FIRST_ID + count - 1));
  }
}
