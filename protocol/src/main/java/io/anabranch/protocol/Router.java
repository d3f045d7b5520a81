package io.anabranch.protocol;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.net.Witness;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Sends requests to the leaders of one cluster's shards. Any thread may use it.
 *
 * <p>A frozen or cut-off leader refuses nothing, so while a request is slow the router keeps asking
 * the other replicas whether one of them leads, and sends the request again as soon as one does. If
 * only the link to the leader is cut, requests go by way of another replica.
 *
 * <p>A call fails with the handler's {@link SqlException}, with {@link CallException.Refused}, or,
 * once its patience has run out, with {@link CallException.NotDelivered} if no copy of the request
 * can have taken effect and {@link CallException.OutcomeUnknown} if one may have.
 */
public final class Router {
  /** Long enough for an election or a restart, and short enough that a dead shard is reported. */
  public static final Duration PATIENCE = Duration.ofSeconds(20);

  private static final int REPLICA_TRIES = 3;
  private static final Duration REPLICA_PAUSE = Duration.ofMillis(200);

  private final Transport transport;
  private final Scheduler scheduler;
  private final List<Route> routes = new ArrayList<>();
  private final List<Readers> readers = new ArrayList<>();
  private final CompletableFuture<String> historyLost = new CompletableFuture<>();

  /** Takes the replicas of each shard, by shard number, and follows them if that is a view. */
  public Router(Transport transport, Scheduler scheduler, List<List<NodeId>> replicas) {
    this(transport, scheduler, replicas, /* detours= */ true, /* witnesses= */ false);
  }

  private Router(
      Transport transport,
      Scheduler scheduler,
      List<List<NodeId>> replicas,
      boolean detours,
      boolean witnesses) {
    this.transport = transport;
    this.scheduler = scheduler;
    var rounds = new Rounds(scheduler);
    for (int shard = 0; shard < replicas.size(); shard++) {
      int number = shard;
      var witness = new Witness();
      readers.add(new Readers(transport, scheduler, shard, witness, historyLost));
      routes.add(
          new Route(
              transport,
              scheduler,
              rounds,
              shard,
              () -> replicas.get(number),
              detours,
              witnesses ? witness : null,
              historyLost));
    }
  }

  /** Returns a router for a node of the other cluster, whose requests no replica passes on. */
  public static Router withoutDetours(
      Transport transport, Scheduler scheduler, List<List<NodeId>> replicas) {
    return new Router(transport, scheduler, replicas, /* detours= */ false, /* witnesses= */ false);
  }

  /**
   * Returns a router for a caller that keeps what it learns. A shard that has lost anything that it
   * had told this router serves it no more, and all later calls to any leader then fail.
   */
  public static Router witnessing(
      Transport transport, Scheduler scheduler, List<List<NodeId>> replicas) {
    return new Router(transport, scheduler, replicas, /* detours= */ true, /* witnesses= */ true);
  }

  /** Completes, with the reason, when a {@linkplain #witnessing witnessing} router is refused. */
  public CompletableFuture<String> historyLost() {
    return historyLost;
  }

  public Transport transport() {
    return transport;
  }

  public int shardCount() {
    return routes.size();
  }

  /** Returns the replica that was last known to lead. */
  public NodeId leader(int shard) {
    return routes.get(shard).leader();
  }

  /** Returns the way to a shard's followers, which only a witnessing router can use. */
  public Readers readers(int shard) {
    return readers.get(shard);
  }

  /** Sends a request that may be repeated, and waits for the answer. */
  public <R> R ask(int shard, Request<R> request) {
    return scheduler.await(call(shard, request));
  }

  /** Sends a request that may be repeated. */
  public <R> CompletableFuture<R> call(int shard, Request<R> request) {
    return call(shard, request, PATIENCE);
  }

  /** Sends a request that may be repeated. The patience must cover any wait that it asks for. */
  public <R> CompletableFuture<R> call(int shard, Request<R> request, Duration patience) {
    return callWith(shard, repeated -> request, patience);
  }

  /** Sends a request that is made for each try, given whether an earlier copy may have arrived. */
  public <R> CompletableFuture<R> callWith(
      int shard, Function<Boolean, ? extends Request<R>> request, Duration patience) {
    return callWith(shard, request, patience, () -> false);
  }

  /** Like that, but a request that is withdrawn before any copy can have arrived is given up. */
  public <R> CompletableFuture<R> callWith(
      int shard,
      Function<Boolean, ? extends Request<R>> request,
      Duration patience,
      BooleanSupplier withdrawn) {
    return routes.get(shard).call(request, patience, withdrawn);
  }

  /** Sends a request that only one replica can answer, and repeats it a few times at most. */
  public <R> CompletableFuture<R> callReplica(NodeId replica, int shard, Request<R> request) {
    return callReplica(replica, shard, request, REPLICA_TRIES);
  }

  private <R> CompletableFuture<R> callReplica(
      NodeId replica, int shard, Request<R> request, int tries) {
    return routes
        .get(shard)
        .send(replica, request, PATIENCE.dividedBy(REPLICA_TRIES))
        .exceptionallyCompose(failure ->
            tries > 1 && Futures.cause(failure) instanceof CallException
                ? scheduler
                    .after(REPLICA_PAUSE)
                    .thenCompose(_ -> callReplica(replica, shard, request, tries - 1))
                : CompletableFuture.failedFuture(failure));
  }

  /** Sends a request once to each replica of a shard, and gives the answers that come in time. */
  public <R> CompletableFuture<List<R>> tellReplicas(
      int shard, Request<R> request, Duration patience) {
    Route route = routes.get(shard);
    return Futures.successes(
        route.replicas().stream().map(replica -> route.send(replica, request, patience)).toList());
  }

  /** Sends a request to every shard. The answers are in shard order. */
  public <R> CompletableFuture<List<R>> callAll(Request<R> request, Duration patience) {
    List<CompletableFuture<R>> calls =
        IntStream.range(0, shardCount()).mapToObj(shard -> call(shard, request, patience)).toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(done -> calls.stream().map(CompletableFuture::join).toList());
  }
}
