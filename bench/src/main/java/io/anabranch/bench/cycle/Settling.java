package io.anabranch.bench.cycle;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.anabranch.api.ApiClient;
import io.anabranch.api.ApiException;
import io.anabranch.api.ClusterStatus;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Watches for the moment from which every replica has everything, and its leftovers are gone. */
final class Settling implements AutoCloseable {
  private static final Duration POLL = Duration.ofMillis(500);

  private final ApiClient api;
  private final ScheduledExecutorService watcher =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());
  private volatile @Nullable Long sinceMillis;

  Settling(ApiClient api) {
    this.api = api;
    watcher.scheduleWithFixedDelay(this::look, 0, POLL.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Waits until the clusters are settled, or until the limit. */
  void await(Duration limit) {
    long start = System.nanoTime();
    while (sinceMillis == null && System.nanoTime() - start < limit.toNanos()) {
      sleepUninterruptibly(POLL);
    }
  }

  /** Returns since when the clusters have been settled, or null if they are not. */
  @Nullable Long sinceMillis() {
    return sinceMillis;
  }

  private void look() {
    Long since = sinceMillis;
    if (!isSettled()) {
      sinceMillis = null;
    } else if (since == null) {
      sinceMillis = System.currentTimeMillis();
    }
  }

  private boolean isSettled() {
    try {
      return api.status().nodes().stream()
          .allMatch(
              node -> node.up() && node.shards().stream().allMatch(ClusterStatus.Replica::settled));
    } catch (ApiException _) {
      return false;
    }
  }

  @Override
  public void close() {
    watcher.close();
  }
}
