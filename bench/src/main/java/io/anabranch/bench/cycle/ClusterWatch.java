package io.anabranch.bench.cycle;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Asks for the clusters' status once a second. It notes who leads each production shard, and from
 * when every replica has everything and its leftovers are gone.
 */
public final class ClusterWatch implements AutoCloseable {
  private static final Duration POLL = Duration.ofSeconds(1);

  /**
   * The nodes of a production shard.
   *
   * @param leaders those that say that they lead, so none during an election
   * @param working those that copy, build or delete
   */
  public record Replicas(int shard, List<String> leaders, List<String> working) {}

  /** A shard as it was first seen at some time. */
  public record Change(long millis, Replicas replicas) {}

  private final ApiClient api;
  private final ScheduledExecutorService watcher =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private final Map<Integer, Replicas> latest = new HashMap<>();
  private final List<Change> changes = new ArrayList<>();
  private long askedMillis;
  private OptionalLong settledSince = OptionalLong.empty();

  ClusterWatch(ApiClient api) {
    this.api = api;
    watcher.scheduleWithFixedDelay(this::look, 0, POLL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * Waits until the clusters are settled, and returns since when they have been. Returns nothing if
   * the limit passes first.
   */
  OptionalLong awaitSettled(long afterMillis, Duration limit) {
    long start = System.nanoTime();
    while (settledAfter(afterMillis).isEmpty() && System.nanoTime() - start < limit.toNanos()) {
      sleepUninterruptibly(POLL.dividedBy(10));
    }
    return settledAfter(afterMillis);
  }

  private synchronized OptionalLong settledAfter(long millis) {
    return askedMillis >= millis && settledSince.isPresent()
        ? OptionalLong.of(Math.max(millis, settledSince.getAsLong()))
        : OptionalLong.empty();
  }

  synchronized List<Change> changes() {
    return List.copyOf(changes);
  }

  private void look() {
    long asked = System.currentTimeMillis();
    List<ClusterStatus.Node> nodes;
    try {
      nodes = api.status().nodes();
    } catch (ApiException _) {
      nodes = List.of();
    }
    note(asked, nodes);
  }

  private synchronized void note(long asked, List<ClusterStatus.Node> nodes) {
    long now = System.currentTimeMillis();
    askedMillis = asked;
    if (nodes.isEmpty() || !nodes.stream().allMatch(ClusterWatch::isSettled)) {
      settledSince = OptionalLong.empty();
    } else if (settledSince.isEmpty()) {
      settledSince = OptionalLong.of(now);
    }
    List<ClusterStatus.Node> production = nodes.stream().filter(Cluster::holdsProduction).toList();
    for (int shard = 0; shard < Cluster.shards(production); shard++) {
      var seen =
          new Replicas(
              shard,
              holders(production, shard, ClusterStatus.Replica::leader),
              holders(production, shard, replica -> !replica.settled()));
      if (!seen.equals(latest.put(shard, seen))) {
        changes.add(new Change(now, seen));
      }
    }
  }

  private static boolean isSettled(ClusterStatus.Node node) {
    return node.up() && node.shards().stream().allMatch(ClusterStatus.Replica::settled);
  }

  private static List<String> holders(
      List<ClusterStatus.Node> nodes, int shard, Predicate<ClusterStatus.Replica> wanted) {
    return nodes.stream()
        .filter(node ->
            node.shards().stream().anyMatch(wanted.and(replica -> replica.shard() == shard)))
        .map(ClusterStatus.Node::id)
        .toList();
  }

  @Override
  public void close() {
    watcher.close();
  }
}
