package io.anabranch.catalog.drive;

import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.net.CallException;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.ShardRequests.Lease;
import io.anabranch.protocol.ShardRequests.Leased;
import io.anabranch.protocol.SwitchRequests;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The shards of one cluster, asked all at once. */
public final class Shards {
  /** How long a shard may hold a request before it reports progress. */
  public static final int POLL_MILLIS = 250;

  /** Outlasts an election. A driver that runs out of it starts again from its durable state. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Router router;
  private final Scheduler scheduler;
  private final Duration patience;

  public Shards(Router router, Scheduler scheduler) {
    this(router, scheduler, PATIENCE);
  }

  private Shards(Router router, Scheduler scheduler, Duration patience) {
    this.router = router;
    this.scheduler = scheduler;
    this.patience = patience;
  }

  /** Returns the same shards, each of which is waited for this long. */
  public Shards withPatience(Duration other) {
    return new Shards(router, scheduler, other);
  }

  public Router router() {
    return router;
  }

  public int count() {
    return router.shardCount();
  }

  public NodeId leader(int shard) {
    return router.leader(shard);
  }

  public <R> R ask(int shard, Request<R> request) {
    return scheduler.await(call(shard, request));
  }

  public <R> CompletableFuture<R> call(int shard, Request<R> request) {
    return router.call(shard, request, patience);
  }

  /** Reads one of production's counters. A shard that its leader waits for counts as silent. */
  public Leased counter(long id) {
    try {
      return ask(Lease.SHARD, new ShardRequests.ReadCounter(DatabaseId.PRODUCTION, id));
    } catch (SqlException e) {
      throw Lease.isCopyMissing(e) ? new CallException.NotDelivered(e.getMessage()) : e;
    }
  }

  public <R> List<R> askAll(Request<R> request) {
    return beginAskingAll(request).get();
  }

  /** Sends a request to all, and returns what waits for their answers. */
  public <R> Supplier<List<R>> beginAskingAll(Request<R> request) {
    CompletableFuture<List<R>> answers = router.callAll(request, patience);
    return () -> scheduler.await(answers);
  }

  public <R> List<R> askEach(IntFunction<Request<R>> request) {
    return IntStream.range(0, count())
        .mapToObj(shard -> router.call(shard, request.apply(shard), patience))
        .toList()
        .stream()
        .map(scheduler::await)
        .toList();
  }

  /** Returns the answers of all replicas that gave one in time, whether they lead or not. */
  public <R> List<R> askReplicas(Request<R> request, Duration patience) {
    return IntStream.range(0, count())
        .mapToObj(shard -> router.tellReplicas(shard, request, patience))
        .toList()
        .stream()
        .flatMap(answers -> scheduler.await(answers).stream())
        .toList();
  }

  /** Returns the answers of the shards that gave one in time. */
  public <R> List<R> askWhoever(Request<R> request, Duration patience) {
    return poll(request, patience).stream().flatMap(answer -> answer.value().stream()).toList();
  }

  /** Returns each shard's answer, if it gave one in time. */
  public <R> List<Optional<R>> tryAll(Request<R> request, Duration patience) {
    return poll(request, patience).stream().map(Answer::value).toList();
  }

  /** What a shard said, if it did so in time, and when. */
  record Answer<R>(int shard, Optional<R> value, long atNanos) {
    boolean lacks(Predicate<R> wanted) {
      return value.filter(wanted).isEmpty();
    }
  }

  <R> List<Answer<R>> poll(Request<R> request, Duration patience) {
    return pollEach(_ -> request, patience);
  }

  <R> List<Answer<R>> pollEach(IntFunction<Request<R>> request, Duration patience) {
    return IntStream.range(0, count())
        .mapToObj(shard ->
            router
                .call(shard, request.apply(shard), patience)
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .thenApply(value -> new Answer<>(shard, value, scheduler.nanos())))
        .toList()
        .stream()
        .map(scheduler::await)
        .toList();
  }

  /**
   * Has the shards remember of each other that they have obeyed an order, so that none can lose it
   * alone and unseen. One that does not answer holds nothing up.
   */
  void witnessEachOther(DatabaseId database) {
    witnessAfter(database, Collections.nCopies(count(), CompletableFuture.completedFuture(null)));
  }

  /** Does the same, and reads each shard's mark as soon as its own call has been answered. */
  void witnessAfter(DatabaseId database, List<? extends CompletableFuture<?>> calls) {
    if (count() > 1) {
      var read = new ShardRequests.ReadMark(database);
      var marks = new ConcurrentSkipListMap<Integer, Mark>();
      IntStream.range(0, count())
          .mapToObj(shard ->
              calls
                  .get(shard)
                  .thenCompose(_ -> call(shard, read))
                  .handle((mark, _) -> mark == null ? null : marks.put(shard, mark)))
          .toList()
          .forEach(scheduler::await);
      calls.forEach(scheduler::await);
      poll(new ShardRequests.Witness(database, new TreeMap<>(marks)), patience);
    }
  }

  /** Sends a request to all, and returns each one's call. */
  <R> List<CompletableFuture<R>> callEach(Request<R> request) {
    return IntStream.range(0, count()).mapToObj(shard -> call(shard, request)).toList();
  }

  /** Has large transactions give way. It is asked again and again, so no answer is waited for. */
  void makeWay(DatabaseId database) {
    router.callAll(new SwitchRequests.MakeWay(database), Duration.ofMillis(POLL_MILLIS));
  }
}
