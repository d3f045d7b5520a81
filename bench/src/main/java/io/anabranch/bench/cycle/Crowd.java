package io.anabranch.bench.cycle;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.anabranch.api.BranchState;
import io.anabranch.api.ClusterStatus;
import io.anabranch.bench.cycle.Timeline.Role;
import io.anabranch.bench.workload.Charge;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.LatencyLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Other people's branches, each with its own edit, kept live beside the cycle's. */
public final class Crowd implements AutoCloseable {
  /**
   * What the branches cost. They are "light" while their edits rewrite no row.
   *
   * @param slowestCreateMs from asking for a later branch to its first answer, at worst
   * @param productionCores the processor use of production's shard nodes, if they run on this
   *     machine
   * @param liveAtEnd how many are still fed after the merge
   * @param feedChangesPerSecond what a {@link Flood} after the merge gave, over all shards
   */
  public record Result(
      int branches,
      int liveAtEnd,
      long slowestCreateMs,
      long diskWithOne,
      long diskWithLight,
      long diskWithAll,
      long feedChangesPerSecond,
      @Nullable Cores productionCores) {}

  /** Cores in use with one branch, and with all. */
  public record Cores(double withOne, double withAll) {}

  private static final List<String> LIGHT_EDITS =
      List.of(
          "ALTER TABLE charges RENAME COLUMN memo TO memo_%d",
          "ALTER TABLE charges ADD COLUMN flag_%d boolean NOT NULL DEFAULT false",
          "ALTER TABLE charges DROP COLUMN currency, ADD COLUMN note_%d text",
          "CREATE TABLE disputes_%d (account_id bigint PRIMARY KEY, reason text)");

  /** No two branches compute the same, and all read the column that the cycle merges. */
  private static final List<String> REWRITES =
      List.of(
          "ALTER TABLE %s DROP COLUMN IF EXISTS tax_cents, ALTER COLUMN amount_cents TYPE numeric(14, 2) USING amount_cents * 0.%d",
          "ALTER TABLE %s ADD COLUMN share_cents int GENERATED ALWAYS AS (amount_cents / %d) STORED",
          "ALTER TABLE %s ADD COLUMN gross_cents bigint GENERATED ALWAYS AS (amount_cents::bigint * %d) STORED",
          "ALTER TABLE %s ADD COLUMN tier text GENERATED ALWAYS AS (CASE WHEN amount_cents > %d000 THEN upper(status) END) STORED");

  private static final int MOST_ACCOUNTS_FLOODED = 500;

  private final Cluster cluster;
  private final Timeline timeline;
  private final String first;
  private final int sideTables;
  private final List<String> branches = new ArrayList<>();
  private final List<Long> disk = new ArrayList<>();
  private long slowestCreateMs;
  private long feedChangesPerSecond;
  private @Nullable Cores cores;
  private @Nullable LagProbe probe;

  Crowd(Cluster cluster, Timeline timeline, String first, int sideTables) {
    this.cluster = cluster;
    this.timeline = timeline;
    this.first = first;
    this.sideTables = sideTables;
  }

  /**
   * Adds branches with a light edit each. Then each rewrites the large table, and some a side
   * table.
   */
  void gather(int count, Duration watch, LatencyLog log) {
    double withOne = watch("1 branch", watch);
    noteDisk();
    timeline.run(
        "more branches",
        Role.OTHER,
        0,
        () -> {
          for (int i = 0; i < count; i++) {
            add(LIGHT_EDITS.get(i % LIGHT_EDITS.size()).formatted(i));
          }
          noteDisk();
          for (int i = 0; i < count; i++) {
            Database branch = cluster.database(branches.get(i));
            branch.execute(REWRITES.get(i % REWRITES.size()).formatted(Dataset.MAIN_TABLE, i + 2));
            if (i < sideTables) {
              branch.execute(REWRITES.getFirst().formatted(Dataset.sideTable(i + 1), i + 2));
            }
          }
          branches.forEach(cluster::awaitBuilt);
        });
    double withAll = watch((count + 1) + " branches", watch);
    noteDisk();
    cores = withOne > 0 ? new Cores(withOne, withAll) : null;
    probe = new LagProbe(cluster, branches, log);
    timeline.run("lag probed", Role.OTHER, 0, () -> sleepUninterruptibly(watch));
  }

  /** Measures the feed with all branches, in a size that suits a table of so many rows. */
  void flood(long rows) {
    Objects.requireNonNull(probe).close();
    probe = null;
    var flood =
        new Flood(cluster, Math.clamp(rows / Charge.PER_ACCOUNT / 10, 1, MOST_ACCOUNTS_FLOODED));
    timeline.run(
        "flood", Role.OTHER, 0, () -> feedChangesPerSecond = flood.changesPerSecond(branches));
  }

  private void add(String edit) {
    String name = first + "-" + (branches.size() + 1);
    long start = System.currentTimeMillis();
    cluster.createBranch(name);
    branches.add(name);
    Database database = cluster.database(name);
    database.number("SELECT amount_cents FROM charges WHERE account_id = 1 AND charge_id = 1");
    slowestCreateMs = Math.max(slowestCreateMs, System.currentTimeMillis() - start);
    database.execute(edit);
  }

  private void noteDisk() {
    disk.add(cluster.api().branchStatus(first).clusterDiskBytes());
  }

  /** Lets the load run, and returns the cores that production used meanwhile. */
  private double watch(String phase, Duration length) {
    Duration before = productionTime();
    double seconds =
        timeline.run(phase, Role.OTHER, 0, () -> sleepUninterruptibly(length)).seconds();
    return productionTime().minus(before).toMillis() / 1e3 / seconds;
  }

  private Duration productionTime() {
    List<ClusterStatus.Node> nodes = cluster.productionNodes().toList();
    boolean local = nodes.stream().allMatch(node -> Files.isDirectory(Path.of(node.dataDir())));
    return nodes.stream()
        .filter(_ -> local)
        .flatMap(node -> ProcessHandle.of(node.pid()).stream())
        .flatMap(process -> process.info().totalCpuDuration().stream())
        .reduce(Duration.ZERO, Duration::plus);
  }

  Result result() {
    long live =
        cluster.api().branches().branches().stream()
            .filter(entry -> entry.name().startsWith(first) && entry.state() == BranchState.LIVE)
            .count();
    return new Result(
        branches.size() + 1,
        (int) live,
        slowestCreateMs,
        disk.get(0),
        disk.get(1),
        disk.get(2),
        feedChangesPerSecond,
        cores);
  }

  @Override
  public void close() {
    if (probe != null) {
      probe.close();
    }
    branches.forEach(cluster::dropBranch);
  }
}
