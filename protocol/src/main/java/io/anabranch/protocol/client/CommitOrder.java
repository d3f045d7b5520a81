package io.anabranch.protocol.client;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.StampRequests.ReadLaterWriters;
import io.anabranch.protocol.sql.StampRequests.Writer;
import io.anabranch.protocol.sql.StampRequests.Writers;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Chooses an instant that shows no commit without one that was acknowledged before it began.
 *
 * <p>A fence reaches its shards at different times. In between, one gateway may acknowledge a
 * commit above the stamp, and another then make one within it. So the shards name the gateways that
 * wrote meanwhile, and each that wrote above the stamp must say that it {@linkplain StampNews told}
 * the others first. Without that word the instant is given up, so time never decides an answer.
 */
final class CommitOrder {
  private static final Duration FIRST_WAIT = Duration.ofMillis(100);
  private static final int MOST_DOUBLINGS = 4;

  /** The first tries may fail only because they introduce the gateways to each other. */
  private static final int TRIES_AT_ONCE = 3;

  private static final Duration BEFORE_RETRY = Duration.ofMillis(10);

  private final ClusterClient cluster;
  private final Scheduler scheduler;
  private final Cancellation cancellation;

  CommitOrder(ClusterClient cluster, Cancellation cancellation) {
    this.cluster = cluster;
    this.scheduler = cluster.scheduler();
    this.cancellation = cancellation;
  }

  /** Returns the first of the fixed points that is known to keep the order. */
  ReadPoint keptBy(Supplier<ReadPoint> points) {
    long firstFailedNanos = 0;
    for (int tries = 0; ; tries++) {
      ReadPoint point = points.get();
      try {
        if (isKept(point, FIRST_WAIT.multipliedBy(1L << Math.min(tries, MOST_DOUBLINGS)))) {
          return point;
        }
      } catch (RuntimeException e) {
        point.close();
        throw e;
      }
      point.close();
      cancellation.check();
      if (tries == 0) {
        firstFailedNanos = scheduler.nanos();
      } else if (tries >= TRIES_AT_ONCE) {
        if (scheduler.nanos() - firstFailedNanos > Router.PATIENCE.toNanos()) {
          throw unconfirmed();
        }
        scheduler.sleep(BEFORE_RETRY);
      }
    }
  }

  private boolean isKept(ReadPoint point, Duration patience) {
    SortedMap<Integer, Writers> recent = point.recentWriters();
    recent.forEach((shard, writers) -> cluster.sawLogIndex(shard, writers.logIndex()));
    if (isNobody(recent)) {
      return true;
    }
    SortedMap<Integer, Writers> later = laterWriters(recent, point.stamp());
    if (isNobody(later)) {
      return true;
    }
    if (!isComplete(recent) || !isComplete(later)) {
      return false;
    }
    List<Writer> listeners = named(recent);
    List<CompletableFuture<Boolean>> answers =
        named(later).stream().map(teller -> ask(teller, point.stamp(), listeners)).toList();
    CompletableFuture<List<Boolean>> all = Futures.successes(answers);
    if (!all.isDone()) {
      CompletableFuture<Void> timer = scheduler.after(patience);
      cancellation.await(CompletableFuture.anyOf(all, timer));
      timer.cancel(false);
    }
    return answers.stream().allMatch(answer -> answer.getNow(false));
  }

  private SortedMap<Integer, Writers> laterWriters(Map<Integer, Writers> recent, long stamp) {
    var calls = new TreeMap<Integer, CompletableFuture<Writers>>();
    for (int shard : recent.keySet()) {
      calls.put(shard, cluster.router().call(shard, new ReadLaterWriters(stamp)));
    }
    var later = new TreeMap<Integer, Writers>();
    calls.forEach((shard, call) -> later.put(shard, cancellation.await(call)));
    return later;
  }

  /** A gateway needs no word with itself: its own later commits carry its stamp. */
  private CompletableFuture<Boolean> ask(Writer teller, long stamp, List<Writer> listeners) {
    List<Writer> others =
        listeners.stream().filter(listener -> listener.client() != teller.client()).toList();
    return others.isEmpty()
        ? CompletableFuture.completedFuture(true)
        : cluster.stampNews().ask(teller, stamp + 1, others);
  }

  private static boolean isNobody(Map<Integer, Writers> byShard) {
    return isComplete(byShard)
        && byShard.values().stream().allMatch(writers -> writers.clients().isEmpty());
  }

  private static boolean isComplete(Map<Integer, Writers> byShard) {
    return byShard.values().stream().allMatch(Writers::complete);
  }

  private static List<Writer> named(SortedMap<Integer, Writers> byShard) {
    var named = new TreeMap<Long, Writer>();
    byShard.forEach((shard, writers) ->
        writers.clients().forEach(client -> named.putIfAbsent(client, new Writer(client, shard))));
    return List.copyOf(named.values());
  }

  private static SqlException unconfirmed() {
    return new SqlException(
        SqlState.CANNOT_CONNECT_NOW,
        "the gateways that write do not confirm the order of their commits",
        "A statement that reads several shards needs that. They keep hearing too late from each"
            + " other.",
        "Look for a gateway that is overloaded, or whose port the other nodes cannot reach.");
  }
}
