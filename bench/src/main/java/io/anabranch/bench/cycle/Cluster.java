package io.anabranch.bench.cycle;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.BranchStatus;
import io.anabranch.api.ClusterStatus;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Operation;
import io.anabranch.api.Problem;
import io.anabranch.api.config.CommandContext.Progress;
import io.anabranch.bench.workload.Database;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The cluster under test, with its commands run to their ends and shown on a progress bar.
 *
 * @param gateways the production gateways to spread connections over, or none for the catalog's
 *     choice
 * @param authority signed the gateways' certificates
 */
public record Cluster(
    ApiClient api, Progress progress, List<String> gateways, Optional<Path> authority) {
  private static final Duration BUILD_POLL = Duration.ofMillis(50);
  private static final Set<MergeStatus.State> UNDER_WAY =
      Set.of(
          MergeStatus.State.BUILDING,
          MergeStatus.State.VERIFYING,
          MergeStatus.State.READY,
          MergeStatus.State.SWAPPING);

  /** A cluster on this machine, which needs no TLS. */
  public Cluster(ApiClient api, Progress progress) {
    this(api, progress, List.of(), Optional.empty());
  }

  public Database production() {
    return Database.of(url("production"), gateways);
  }

  public Database database(String name) {
    return Database.of(url(name), List.of());
  }

  private String url(String database) {
    return Database.trusting(api.url(database).url(), authority);
  }

  public int shards() {
    return shards(productionNodes().toList());
  }

  static int shards(List<ClusterStatus.Node> nodes) {
    return nodes.stream()
            .flatMap(node -> node.shards().stream())
            .mapToInt(ClusterStatus.Replica::shard)
            .max()
            .orElse(0)
        + 1;
  }

  Stream<ClusterStatus.Node> productionNodes() {
    return api.status().nodes().stream().filter(Cluster::holdsProduction);
  }

  static boolean holdsProduction(ClusterStatus.Node node) {
    return node.cluster() == ClusterStatus.Cluster.PRODUCTION
        && node.role() == ClusterStatus.NodeRole.SHARD;
  }

  public void show(String activity, long done, long total) {
    progress.update(activity, done, total, Operation.Unit.ROWS);
  }

  public void await(Operation started) {
    api.await(started, progress::update);
  }

  /** Returns once every shard answers from a whole copy. */
  public void createBranch(String branch) {
    openBranch(branch);
    awaitTables(branch, _ -> true);
  }

  /** Returns once the branch answers, perhaps with tables still to come. */
  void openBranch(String branch) {
    await(api.createBranch(branch, false, null));
  }

  void awaitTables(String branch, Predicate<String> wanted) {
    for (BranchStatus.Copy copy = api.branchStatus(branch).copy();
        copy != null && copy.tables().stream().anyMatch(wanted);
        copy = api.branchStatus(branch).copy()) {
      double share = (double) copy.bytesCopied() / Math.max(1, copy.bytesTotal());
      progress.update("copy", share, copy.secondsLeft());
      Uninterruptibles.sleepUninterruptibly(BUILD_POLL);
    }
  }

  /** Runs DDL on a branch, and returns once the rows and indexes that it calls for are built. */
  public void alter(String branch, List<String> statements) {
    database(branch).execute(statements);
    awaitBuilt(branch);
  }

  public void awaitBuilt(String branch) {
    while (api.branchStatus(branch).building()) {
      Uninterruptibles.sleepUninterruptibly(BUILD_POLL);
    }
  }

  public void dropBranch(String branch) {
    await(api.dropBranch(branch));
  }

  /** Requests, approves and builds a merge, and returns when it is ready to swap. */
  public void buildMerge(String branch) {
    api.requestMerge(branch);
    api.approveMerge(branch, null);
    api.applyMerge(branch, true);
    awaitMerge(branch, MergeStatus.State.READY);
  }

  public MergeStatus swap(String branch) {
    swapProduction(branch);
    return awaitMerged(branch);
  }

  /** Returns once production has swapped, or the merge has stopped. The branch follows later. */
  void swapProduction(String branch) {
    long id = api.swapMerge(branch).id();
    while (api.merges().merges().stream()
        .anyMatch(merge -> merge.id() == id && UNDER_WAY.contains(merge.state()))) {
      Uninterruptibles.sleepUninterruptibly(BUILD_POLL);
    }
  }

  MergeStatus awaitMerged(String branch) {
    return awaitMerge(branch, MergeStatus.State.MERGED);
  }

  private void showMerge(MergeStatus now) {
    MergeStatus.SlowestShard slowest = now.slowestShard();
    if (slowest == null) {
      show("merge", 0, 0);
    } else {
      progress.update("merge", slowest.done(), now.secondsLeft());
    }
  }

  private MergeStatus awaitMerge(String branch, MergeStatus.State expected) {
    MergeStatus status = api.awaitMerge(branch, this::showMerge);
    if (status.state() != expected) {
      throw new ApiException(
          Objects.requireNonNullElse(
              status.problem(),
              new Problem(
                  Problem.Kind.FAILED, "the merge is " + status.state() + ", not " + expected)));
    }
    return status;
  }
}
