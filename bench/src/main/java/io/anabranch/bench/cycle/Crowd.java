package io.anabranch.bench.cycle;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.anabranch.api.BranchState;
import io.anabranch.api.ClusterStatus;
import io.anabranch.bench.cycle.Timeline.Role;
import io.anabranch.bench.workload.Database;
import io.anabranch.bench.workload.Dataset;
import io.anabranch.bench.workload.LatencyLog;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Other people's branches, each with its own edit, kept live beside the cycle's. */
public final class Crowd implements AutoCloseable {
  /**
   * What the branches cost. "Light" branches are those whose edits rewrite no row.
   *
   * @param slowestCreateMs from asking for a later branch to its first answer, at worst
   * @param productionCores the processor use of production's shard nodes, if they run on this
   *     machine
   * @param liveAtEnd how many are still fed after the merge
   */
  public record Result(
      int branches,
      int liveAtEnd,
      long slowestCreateMs,
      long diskWithOne,
      long diskWithLight,
      long diskWithAll,
      @Nullable Cores productionCores) {}

  /** Cores in use with one branch, and with all. */
  public record Cores(double withOne, double withAll) {}

  private static final List<String> LIGHT_EDITS =
      List.of(
          "ALTER TABLE charges RENAME COLUMN memo TO memo_%d",
          "ALTER TABLE charges ADD COLUMN flag_%d boolean NOT NULL DEFAULT false",
          "ALTER TABLE charges DROP COLUMN currency, ADD COLUMN note_%d text",
          "CREATE TABLE disputes_%d (account_id bigint PRIMARY KEY, reason text)");

  private final Cluster cluster;
  private final Timeline timeline;
  private final String first;
  private final int sideTables;
  private final List<String> branches = new ArrayList<>();
  private final List<Long> disk = new ArrayList<>();
  private long slowestCreateMs;
  private @Nullable Cores cores;
  private @Nullable LagProbe probe;

  Crowd(Cluster cluster, Timeline timeline, String first, int sideTables) {
    this.cluster = cluster;
    this.timeline = timeline;
    this.first = first;
    this.sideTables = sideTables;
  }

  /** Adds branches. If there are side tables, one rewrites each of them and one the large table. */
  void gather(int count, Duration watch, LatencyLog log) {
    List<String> rewrites =
        IntStream.rangeClosed(0, sideTables)
            .filter(_ -> sideTables > 0)
            .limit(count)
            .mapToObj(i ->
                "ALTER TABLE %s ALTER COLUMN amount_cents TYPE numeric(14, 2) USING amount_cents / 100.0"
                    .formatted(i == 0 ? Dataset.MAIN_TABLE : Dataset.sideTable(i)))
            .toList();
    double withOne = watch("1 branch", watch);
    noteDisk();
    timeline.run(
        "more branches",
        Role.OTHER,
        0,
        () -> {
          for (int i = 0; i < count - rewrites.size(); i++) {
            add(LIGHT_EDITS.get(i % LIGHT_EDITS.size()).formatted(i));
          }
          noteDisk();
          rewrites.forEach(this::add);
          branches.forEach(cluster::awaitBuilt);
        });
    double withAll = watch((count + 1) + " branches", watch);
    noteDisk();
    cores = withOne > 0 ? new Cores(withOne, withAll) : null;
    probe = new LagProbe(cluster, branches, log);
    timeline.run("lag probed", Role.OTHER, 0, () -> sleepUninterruptibly(watch));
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
