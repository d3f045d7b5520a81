package io.anabranch.bench.cycle;

import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.Problem;
import io.anabranch.bench.peers.Programs;
import io.anabranch.bench.workload.Charge;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.Parallel;
import java.sql.PreparedStatement;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Times how fast a replica that was stopped applies the single-row transactions that it missed. */
public record Backlog(Dataset.Part table, int changes) {
  private static final int WRITERS = 64;

  /** Commits the changes, as fast as they are taken. */
  public void write(Database database) {
    Parallel.forEach(
        IntStream.range(0, WRITERS).boxed().toList(),
        WRITERS,
        writer ->
            database.call(connection -> {
              try (PreparedStatement update =
                  connection.prepareStatement(
                      "UPDATE "
                          + table.table()
                          + " SET amount_cents = amount_cents + 1 WHERE account_id = ? AND charge_id = ?")) {
                for (int change = writer; change < changes; change += WRITERS) {
                  update.setLong(
                      1, ThreadLocalRandom.current().nextLong(table.first(), table.end()));
                  update.setInt(2, 1 + change % Charge.PER_ACCOUNT);
                  update.executeUpdate();
                }
              }
              return true;
            }));
  }

  /** Fails unless a replica that has caught up holds the same amounts as its source. */
  public void check(Database source, Database replica) {
    String total = "SELECT sum(amount_cents) FROM " + table.table();
    if (source.number(total) != replica.number(total)) {
      throw new ApiException(Problem.Kind.FAILED, "the replica differs after catching up");
    }
  }

  /**
   * Returns the seconds that a live branch takes to catch up. The branch cluster's processes are
   * frozen meanwhile, so it must be a temporary one, and the time includes their waking.
   */
  public double catchUp(Cluster temporary, String branch) {
    Database production = temporary.production();
    List<String> pids =
        temporary.api().status().nodes().stream()
            .filter(node ->
                node.cluster() == ClusterStatus.Cluster.BRANCH
                    && node.role() == ClusterStatus.NodeRole.SHARD
                    && node.pid() > 0)
            .map(node -> Long.toString(node.pid()))
            .toList();
    signal("-STOP", pids);
    try {
      write(production);
    } finally {
      signal("-CONT", pids);
    }
    long start = System.nanoTime();
    temporary.api().waitForBranch(branch);
    double seconds = (System.nanoTime() - start) / 1e9;
    check(production, temporary.database(branch));
    return seconds;
  }

  private static void signal(String signal, List<String> pids) {
    Programs.run(
        new ProcessBuilder(Stream.concat(Stream.of("kill", signal), pids.stream()).toList()));
  }
}
