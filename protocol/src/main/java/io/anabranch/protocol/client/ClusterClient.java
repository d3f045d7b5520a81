package io.anabranch.protocol.client;

import com.google.common.cache.CacheBuilder;
import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests.Notice;
import io.anabranch.protocol.ShardRequests.ReadNotice;
import io.anabranch.protocol.SwitchRequests;
import io.anabranch.protocol.sql.LockRequests;
import io.anabranch.protocol.sql.StatementRequests.AwaitDrain;
import io.anabranch.protocol.sql.StatementRequests.ReadSeen;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import io.anabranch.protocol.sql.TransactionId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A gateway's way into one cluster's shards. Any thread may use it, and its methods block. */
public final class ClusterClient {
  /** What any shard can answer is asked of this many, so that one being down costs no time. */
  private static final int SHARDS_ASKED = 3;

  /** If none of those has answered after so long, all the others are asked too. */
  private static final Duration BEFORE_ASKING_ALL = Duration.ofSeconds(1);

  private static final Duration LOCKS_PATIENCE = Duration.ofSeconds(3);
  private static final int DATABASES_CACHED = 1024;

  /** Well within the ten minutes for which a shard remembers outcomes. */
  private static final Duration SEEN_LIFE = Duration.ofMinutes(1);

  private final Router router;
  private final Scheduler scheduler;
  private final TransactionSlots slots;
  private final List<Throttle> throttles;
  private final KeepAlives keepAlives;
  private final StampNews stampNews;
  private final CompletableFuture<String> historyLost;
  private final ResultRoom resultRoom = new ResultRoom(Runtime.getRuntime().maxMemory() / 4);
  private final AtomicLong cutId = new AtomicLong();
  private final AtomicLong stamp = new AtomicLong();
  private final AtomicLongArray logIndexes;
  private final AtomicLongArray staleAtNanos;
  private final Map<DatabaseId, DatabaseClient> databases =
      CacheBuilder.newBuilder()
          .maximumSize(DATABASES_CACHED)
          .<DatabaseId, DatabaseClient>build()
          .asMap();

  public ClusterClient(Router router, Scheduler scheduler) {
    this(router, scheduler, () -> false);
  }

  /** While memory is short, large statements wait less long for a silent shard. */
  public ClusterClient(Router router, Scheduler scheduler, BooleanSupplier shortOfMemory) {
    this.router = router;
    this.scheduler = scheduler;
    long client = TransactionId.drawClient(router.transport().self(), scheduler.random());
    this.slots = new TransactionSlots(client);
    this.throttles =
        IntStream.range(0, router.shardCount())
            .mapToObj(shard ->
                new Throttle(router, scheduler, shard, Throttle.SHARE_BYTES, shortOfMemory))
            .toList();
    this.keepAlives = new KeepAlives(router, scheduler);
    this.logIndexes = new AtomicLongArray(router.shardCount());
    long[] now = new long[router.shardCount()];
    Arrays.fill(now, scheduler.nanos());
    this.staleAtNanos = new AtomicLongArray(now);
    NodeKind shards =
        router.transport().kind() == NodeKind.PRODUCTION_GATEWAY
            ? NodeKind.PRODUCTION_SHARD
            : NodeKind.BRANCH_SHARD;
    Transport.Registration answers = keepAlives.answerShards(shards);
    this.stampNews = new StampNews(router, scheduler, client);
    Transport.Registration news = stampNews.hear(shards, this::sawStamp);
    historyLost =
        router
            .historyLost()
            .whenComplete((_, _) -> {
              answers.close();
              news.close();
            });
  }

  /**
   * Completes, with the reason, once a shard has lost what this client has seen. It is then of no
   * more use, and another can take its place on the transport.
   */
  public CompletableFuture<String> historyLost() {
    return historyLost;
  }

  /** Has every shard check what this client has seen, without waiting for the answers. */
  public void checkHistory(Duration patience) {
    router.callAll(new ReadSeen(), patience);
  }

  public int shardCount() {
    return router.shardCount();
  }

  public DatabaseClient database(DatabaseId id) {
    return databases.computeIfAbsent(id, _ -> new DatabaseClient(this, id));
  }

  /** Returns the notice that the catalog last finished posting, or a later one. */
  public Notice notice() {
    return askAny(new ReadNotice(/* withContent= */ true));
  }

  /** Returns the version of {@link #notice}, which costs the shards far less than its content. */
  public long noticeVersion() {
    return askAny(new ReadNotice(/* withContent= */ false)).version();
  }

  /** Returns the locks of those shards that answer in time. */
  public List<LockRequests.Locks> locks() {
    return scheduler.await(
        Futures.successes(
            IntStream.range(0, shardCount())
                .mapToObj(shard -> router.call(shard, new LockRequests.ListLocks(), LOCKS_PATIENCE))
                .toList()));
  }

  /** Returns the sizes of a database's tables, by shard. */
  public List<SwitchRequests.Sizes> sizes(DatabaseId database) {
    return IntStream.range(0, shardCount())
        .mapToObj(shard -> router.call(shard, new SwitchRequests.Measure(database)))
        .toList()
        .stream()
        .map(this::await)
        .toList();
  }

  /** Returns the first answer of several shards, or the first error that one of them raises. */
  public <R> R askAny(Request<R> request) {
    return askAny(request, this::await);
  }

  <R> R askAny(Request<R> request, Function<CompletableFuture<R>, R> waiting) {
    var first = new CompletableFuture<R>();
    var unanswered = new AtomicInteger(shardCount());
    var calls = new ArrayList<CompletableFuture<R>>();
    for (int shard = 0; shard < shardCount(); shard++) {
      if (shard == SHARDS_ASKED && endsSoon(first)) {
        break;
      }
      CompletableFuture<R> call = router.call(shard, request);
      calls.add(call);
      call.whenComplete((answer, failure) -> {
        if (failure == null) {
          first.complete(answer);
        } else if (unanswered.decrementAndGet() == 0
            || Futures.cause(failure) instanceof SqlException) {
          first.completeExceptionally(failure);
        }
      });
    }
    try {
      return waiting.apply(first);
    } finally {
      calls.forEach(call -> call.cancel(false));
    }
  }

  private boolean endsSoon(CompletableFuture<?> answer) {
    CompletableFuture<Void> timer = scheduler.after(BEFORE_ASKING_ALL);
    scheduler.await(CompletableFuture.anyOf(answer.exceptionally(_ -> null), timer));
    timer.cancel(false);
    return answer.isDone();
  }

  /** Waits for a call that commits nothing, so that an unreachable shard is a plain error. */
  <R> R await(CompletableFuture<R> call) {
    try {
      return scheduler.await(call);
    } catch (CallException e) {
      throw Errors.unavailable(e);
    }
  }

  /**
   * Returns what a commit must carry, and asks the shard first if that is old. With an old index
   * the shard could not tell a repeated request from one whose outcome it has forgotten.
   */
  Seen seen(int shard) {
    return seen(shard, this::await);
  }

  Seen seen(int shard, Function<CompletableFuture<Seen>, Seen> waiting) {
    if (scheduler.nanos() - staleAtNanos.get(shard) >= 0) {
      saw(shard, waiting.apply(router.call(shard, new ReadSeen())));
    }
    return new Seen(cutId.get(), logIndexes.get(shard), stamp.get());
  }

  void saw(int shard, Seen seen) {
    if (seen.cutId() > cutId.get()) {
      cutId.accumulateAndGet(seen.cutId(), Math::max);
    }
    sawStamp(seen.stamp());
    sawLogIndex(shard, seen.logIndex());
    staleAtNanos.set(shard, scheduler.nanos() + SEEN_LIFE.toNanos());
  }

  void sawLogIndex(int shard, long index) {
    logIndexes.accumulateAndGet(shard, index, Math::max);
  }

  /** Returns an index that the shard's log has reached by now. */
  long logIndex(int shard) {
    return logIndexes.get(shard);
  }

  /** Makes this gateway's later commits come after all that has this stamp or a lower one. */
  void sawStamp(long seen) {
    if (seen > stamp.get()) {
      stamp.accumulateAndGet(seen, Math::max);
    }
  }

  /** Makes the other gateways' later commits come after all that this one has made. */
  void spreadStamp() {
    stampNews.tellAll(stamp.get());
  }

  /** Waits until the calls have ended, in whatever way, or the time is up. */
  <R> void awaitAtMost(Duration limit, List<CompletableFuture<R>> calls) {
    if (!calls.stream().allMatch(CompletableFuture::isDone)) {
      CompletableFuture<Void> timer = scheduler.after(limit);
      scheduler.await(CompletableFuture.anyOf(Futures.successes(calls), timer));
      timer.cancel(false);
    }
  }

  /**
   * Waits until a large transaction that has committed holds no more locks, so that its client's
   * next statement finds none, and so that no client writes faster than its shards drain.
   */
  void awaitDrain(int shard, TransactionId id) {
    try {
      while (!scheduler.await(router.call(shard, new AwaitDrain(id))).done()) {
        // The shard has waited before it answered.
      }
    } catch (CallException | SqlException e) {
      // The commit stands, and the shard drains it once it is back.
    }
  }

  Throttle throttle(int shard) {
    return throttles.get(shard);
  }

  Router router() {
    return router;
  }

  Scheduler scheduler() {
    return scheduler;
  }

  TransactionSlots slots() {
    return slots;
  }

  ResultRoom resultRoom() {
    return resultRoom;
  }

  StampNews stampNews() {
    return stampNews;
  }

  KeepAlives keepAlives() {
    return keepAlives;
  }
}
