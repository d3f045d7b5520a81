package io.anabranch.bench.cycle;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Verify;
import io.anabranch.api.MergeStatus;
import io.anabranch.bench.cycle.Timeline.Role;
import io.anabranch.bench.workload.Checker;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.LatencyLog;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The standard cycle: create a branch, alter the large table on it, and merge. */
public final class Cycle implements AutoCloseable {
  public static final List<String> CHANGE =
      List.of(
          "DROP INDEX charges_by_invoice",
          "ALTER TABLE charges ALTER COLUMN amount_cents TYPE bigint, ADD COLUMN tax_cents bigint GENERATED ALWAYS AS (amount_cents / 5) STORED",
          "CREATE INDEX charges_by_status ON charges (account_id, status, invoice_id)");

  private static final List<String> UNDO =
      List.of(
          "DROP INDEX charges_by_status",
          "ALTER TABLE charges DROP COLUMN tax_cents, ALTER COLUMN amount_cents TYPE int",
          "CREATE INDEX charges_by_invoice ON charges (account_id, invoice_id)");

  /** How long the load is watched after the open transaction has committed. */
  private static final Duration AFTERMATH = Duration.ofSeconds(1);

  private static final Duration LONGEST_WAIT_TO_START = Duration.ofMinutes(1);

  /**
   * What a cycle measured by itself. The load's latencies are in its logs.
   *
   * @param reversed whether it found the standard change made, and undid it
   * @param firstAnswerSeconds until the first branch had read a small table, if there is one
   * @param settledSeconds from the first branch's start, or null if the clusters never settled
   * @param longestBlockMs the longest that the swap held a write, as the shards saw it
   * @param shards who led production's shards, over time
   */
  public record Result(
      boolean reversed,
      List<Timeline.Phase> phases,
      @Nullable Double firstAnswerSeconds,
      @Nullable Double settledSeconds,
      long swapAttempts,
      double longestBlockMs,
      Checker.Result openTransaction,
      Crowd.@Nullable Result branches,
      List<ClusterWatch.Change> shards) {}

  private final Cluster cluster;
  private final Dataset dataset;
  private final Timeline timeline;
  private final String branch =
      "bench-" + Long.toString(System.currentTimeMillis(), Character.MAX_RADIX);

  public Cycle(Cluster cluster, Dataset dataset) {
    this.cluster = cluster;
    this.dataset = dataset;
    timeline = new Timeline(phase -> cluster.show(phase, 0, 0));
  }

  /**
   * Merges the opposite change if an earlier cycle has run, so that loaded rows can serve again.
   */
  public void undoEarlier() {
    if (isChanged()) {
      cluster.createBranch(branch);
      cluster.database(branch).execute(UNDO);
      cluster.buildMerge(branch);
      cluster.swap(branch);
    }
  }

  private boolean isChanged() {
    return cluster
            .production()
            .number(
                "SELECT count(*) FROM information_schema.columns WHERE table_name = 'charges' AND column_name = 'tax_cents'")
        > 0;
  }

  /**
   * Runs the cycle under a load that has just started, with so many branches live in all. If an
   * earlier cycle has made the change, this one makes the opposite change.
   */
  public Result run(
      Duration warmUp, Duration idle, Duration longestSettling, int branches, LatencyLog log) {
    boolean reversed = isChanged();
    try (ClusterWatch watch = new ClusterWatch(cluster.api());
        Crowd crowd = new Crowd(cluster, timeline, branch, dataset.sideTables())) {
      // What earlier work left to do must not count as the usual latency.
      watch.awaitSettled(System.currentTimeMillis(), LONGEST_WAIT_TO_START);
      timeline.idle(warmUp, idle);
      AtomicReference<Double> firstAnswerSeconds = new AtomicReference<>();
      long startMillis =
          timeline
              .run(
                  "branch", Role.CYCLE, dataset.rows(), () -> firstAnswerSeconds.set(firstBranch()))
              .startMillis();
      if (branches > 1) {
        crowd.gather(branches - 1, idle, log);
      }
      timeline.run(
          "alter",
          Role.CYCLE,
          dataset.rows(),
          () -> cluster.alter(branch, reversed ? UNDO : CHANGE));
      timeline.run("merge", Role.CYCLE, dataset.rows(), () -> cluster.buildMerge(branch));
      OpenTransaction open = new OpenTransaction(cluster.production());
      long swappedMillis =
          timeline.run("swap", Role.CYCLE, 0, () -> cluster.swapProduction(branch)).endMillis();
      AtomicReference<Checker.Result> committed = new AtomicReference<>();
      timeline.run(
          "after",
          Role.OTHER,
          0,
          () -> {
            committed.set(open.finish());
            sleepUninterruptibly(AFTERMATH);
          });
      AtomicReference<Double> settledSeconds = new AtomicReference<>();
      timeline.run(
          "settle",
          Role.OTHER,
          0,
          () -> {
            cluster.awaitMerged(branch);
            watch
                .awaitSettled(swappedMillis, longestSettling)
                .ifPresent(millis -> settledSeconds.set((millis - startMillis) / 1e3));
          });
      if (branches > 1) {
        crowd.flood(dataset.rows());
      }
      MergeStatus merge = cluster.api().mergeStatus(branch);
      return new Result(
          reversed,
          timeline.phases(),
          firstAnswerSeconds.get(),
          settledSeconds.get(),
          merge.swapAttempts(),
          merge.longestBlockMs(),
          Objects.requireNonNull(committed.get()),
          branches > 1 ? crowd.result() : null,
          watch.changes());
    }
  }

  /** Returns the seconds until it had read a small table, if there is one. */
  private @Nullable Double firstBranch() {
    long start = System.nanoTime();
    cluster.openBranch(branch);
    Double answered = null;
    if (dataset.sideTables() > 0) {
      readEveryShard(Dataset.sideTable(1));
      answered = (System.nanoTime() - start) / 1e9;
    }
    if (dataset.crowded()) {
      readEveryShard(Dataset.MAIN_TABLE);
    }
    cluster.awaitTables(branch, table -> !dataset.crowded() || table.equals(Dataset.MAIN_TABLE));
    return answered;
  }

  private void readEveryShard(String table) {
    String query = "SELECT account_id FROM " + table + " ORDER BY account_id LIMIT 1";
    Verify.verify(cluster.database(branch).number(query) <= 1, "%s lacks its first row", table);
  }

  /** Drops the branch, also after a failure, so that no merge is left waiting. */
  @Override
  public void close() {
    if (cluster.api().branches().branches().stream()
        .anyMatch(entry -> entry.name().equals(branch))) {
      cluster.dropBranch(branch);
    }
  }
}
