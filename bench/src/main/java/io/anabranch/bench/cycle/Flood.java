package io.anabranch.bench.cycle;

import io.anabranch.api.ApiException;
import io.anabranch.api.Problem;
import io.anabranch.bench.workload.Charge;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.Parallel;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Times how many changed rows a second reach some branches, when production updates rows as fast as
 * it can. Production may be the slower side, so the feed takes at least that many.
 */
record Flood(Cluster cluster, int accounts) {
  private static final int WRITERS = 8;
  private static final int PASSES = 5;

  /** The accounts from here down belong neither to the load nor to the {@link LagProbe}. */
  private static final long FIRST_ACCOUNT = Integer.MIN_VALUE;

  private static final String OF_AN_ACCOUNT = " WHERE account_id = ?";

  private interface Write {
    void run(PreparedStatement statement, long account) throws SQLException;
  }

  /** Leaves the table as it was. */
  long changesPerSecond(List<String> branches) {
    write(Charge.insertInto(Dataset.MAIN_TABLE), Flood::insert);
    await(branches.getFirst());
    long start = System.nanoTime();
    for (int pass = 0; pass < PASSES; pass++) {
      write(
          "UPDATE " + Dataset.MAIN_TABLE + " SET amount_cents = amount_cents + 1" + OF_AN_ACCOUNT,
          Flood::execute);
    }
    branches.forEach(this::await);
    double seconds = (System.nanoTime() - start) / 1e9;
    write("DELETE FROM " + Dataset.MAIN_TABLE + OF_AN_ACCOUNT, Flood::execute);
    return Math.round((double) PASSES * accounts * Charge.PER_ACCOUNT / seconds);
  }

  private void await(String branch) {
    cluster.api().waitForBranch(branch);
  }

  private static void insert(PreparedStatement statement, long account) throws SQLException {
    for (int id = 1; id <= Charge.PER_ACCOUNT; id++) {
      Charge.of(account, id).bind(statement).addBatch();
    }
    statement.executeBatch();
  }

  private static void execute(PreparedStatement statement, long account) throws SQLException {
    statement.setLong(1, account);
    if (statement.executeUpdate() != Charge.PER_ACCOUNT) {
      throw new ApiException(Problem.Kind.FAILED, "account " + account + " has lost charges");
    }
  }

  private void write(String sql, Write write) {
    Parallel.forEach(
        IntStream.range(0, WRITERS).boxed().toList(),
        WRITERS,
        writer ->
            cluster
                .production()
                .call(connection -> {
                  try (PreparedStatement statement = connection.prepareStatement(sql)) {
                    for (int account = writer; account < accounts; account += WRITERS) {
                      write.run(statement, FIRST_ACCOUNT - account);
                    }
                  }
                  return true;
                }));
  }
}
