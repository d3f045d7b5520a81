package io.anabranch.simulation.cluster;

import com.fasterxml.jackson.core.JsonProcessingException;
import io.anabranch.api.ApiException;
import io.anabranch.api.Endpoint;
import io.anabranch.api.Json;
import io.anabranch.api.MergeStatus;
import io.anabranch.api.Messages;
import io.anabranch.api.Problem;
import io.anabranch.base.Scheduler;
import io.anabranch.base.SqlException;
import io.anabranch.catalog.service.ApiCall;
import io.anabranch.gateway.frontend.SqlConnection;
import io.anabranch.protocol.DatabaseId;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** What a user outside the cluster does: run SQL on some gateway, and call some catalog replica. */
public final class Client {
  /** What a fault may cause. Any other error fails the run. */
  static final Set<String> TRANSIENT = Set.of("40001", "40003", "40P01", "57P03", "08006");

  private static final Duration RETRY = Duration.ofMillis(100);
  private final World world;
  private final Cluster cluster;
  private final Scheduler director;
  private final String token;
  private final Consumer<String> watcher;
  private int requests;

  public Client(World world, Cluster cluster, Scheduler director) {
    this(world, cluster, director, Cluster.adminToken(), _ -> {});
  }

  /** Returns a client that calls the API as another user, and shows each answer to a watcher. */
  Client as(String otherToken, Consumer<String> answers) {
    return new Client(world, cluster, director, otherToken, answers);
  }

  private Client(
      World world, Cluster cluster, Scheduler director, String token, Consumer<String> watcher) {
    this.token = token;
    this.watcher = watcher;
    this.world = world;
    this.cluster = cluster;
    this.director = director;
  }

  /** Does the work on one new connection. Returns nothing if a fault interrupts it. */
  <T> Optional<T> attempt(String database, Function<SqlConnection, T> work) {
    return attempt(cluster.gatewayFor(database), database, work);
  }

  <T> Optional<T> attemptOn(Machine gateway, Function<SqlConnection, T> work) {
    return attempt(
        Optional.ofNullable(cluster.gatewayOn(gateway)).filter(life -> life.process().alive()),
        Ledger.PRODUCTION,
        work);
  }

  private <T> Optional<T> attempt(
      Optional<Cluster.Gateway> running, String database, Function<SqlConnection, T> work) {
    Optional<T> result =
        running.flatMap(gateway ->
            inside(
                gateway.process(),
                () -> {
                  try {
                    return Optional.of(work.apply(gateway.connect(database)));
                  } catch (SqlConnection.Failure e) {
                    return tolerate(e.state, e);
                  } catch (SqlException e) {
                    return tolerate(e.state().code(), e);
                  }
                }));
    if (result.isEmpty()) {
      director.sleep(RETRY);
    }
    return result;
  }

  private static <T> Optional<T> tolerate(String state, RuntimeException error) {
    if (!TRANSIENT.contains(state)) {
      throw error;
    }
    return Optional.empty();
  }

  /** Returns production's newest position on each shard. */
  public List<Long> positions() {
    while (true) {
      Optional<List<Long>> positions =
          cluster
              .gatewayFor(Ledger.PRODUCTION)
              .flatMap(gateway -> inside(gateway.process(), () -> positionsSeenBy(gateway)));
      if (positions.isPresent()) {
        return positions.get();
      }
      director.sleep(RETRY);
    }
  }

  private static Optional<List<Long>> positionsSeenBy(Cluster.Gateway gateway) {
    var request = new ShardRequests.ReadPosition(DatabaseId.PRODUCTION);
    return gateway
        .process()
        .await(
            gateway
                .router()
                .callAll(request, Router.PATIENCE)
                .thenApply(
                    all -> Optional.of(all.stream().map(ShardRequests.Position::value).toList()))
                .exceptionally(_ -> Optional.empty()));
  }

  /** Repeats the work until it gets through. */
  <T> T insist(String database, Function<SqlConnection, T> work) {
    while (true) {
      Optional<T> result = attempt(database, work);
      if (result.isPresent()) {
        return result.get();
      }
    }
  }

  public <Q, R> R call(Endpoint<Q, R> endpoint, String name, Q request) {
    R answer = callUntil(endpoint, name, request, _ -> true);
    if (cluster.buildsAhead && answer instanceof MergeStatus merge) {
      review(merge);
    }
    return answer;
  }

  /** Takes so long over a review that a head start may be at any step when it ends. */
  private void review(MergeStatus merge) {
    if (merge.state() == MergeStatus.State.REQUESTED
        || merge.state() == MergeStatus.State.APPROVED) {
      director.sleep(world.between(Duration.ofMillis(100), Duration.ofSeconds(3)));
    } else if (merge.buildingAhead()) {
      world.count("head start");
    }
  }

  /** Calls the API, under one request id, until it gives a final answer. Throws a refusal. */
  public <Q, R> R callUntil(Endpoint<Q, R> endpoint, String name, Q request, Predicate<R> isFinal) {
    var call =
        new ApiCall(
            endpoint.method().name(),
            Endpoint.PREFIX + endpoint.path().replace("{name}", name),
            token,
            "request" + ++requests,
            0,
            Json.write(request));
    while (true) {
      Optional<ApiCall.Answer> answer =
          cluster
              .api()
              .flatMap(api -> inside(api.process(), () -> Optional.of(api.catalog().answer(call))));
      world.trace(() -> call + " gave " + answer.map(ApiCall.Answer::body));
      answer.map(ApiCall.Answer::body).ifPresent(watcher);
      if (answer.isPresent() && answer.get().status() != Problem.Kind.UNAVAILABLE.status()) {
        R value = read(endpoint, answer.get());
        if (isFinal.test(value)) {
          return value;
        }
      }
      director.sleep(RETRY);
    }
  }

  public <R> R call(Endpoint<Messages.Empty, R> endpoint, String name) {
    return call(endpoint, name, Messages.Empty.EMPTY);
  }

  private static <R> R read(Endpoint<?, R> endpoint, ApiCall.Answer answer) {
    try {
      if (answer.status() != java.net.HttpURLConnection.HTTP_OK) {
        throw new ApiException(Json.readAnswer(Problem.class, answer.body()));
      }
      return Json.readAnswer(endpoint.answer(), answer.body());
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Merges DDL through a new branch, and waits until that has settled. */
  void merge(String branch, String ddl) {
    finish(call(Endpoint.CREATE, branch, new Messages.CreateBranch(false, null)));
    insist(branch, sql -> sql.run(ddl));
    call(Endpoint.MERGE_REQUEST, branch, new Messages.RequestMerge(true, false));
    call(Endpoint.MERGE_APPROVE, branch, new Messages.Approve(null));
    call(Endpoint.MERGE_APPLY, branch, new Messages.Apply(false, null));
    callUntil(Endpoint.MERGE_WAIT, branch, Messages.Empty.EMPTY, MergeStatus::settled);
  }

  /** Starts to move a node's replicas away, in a cluster of three. Any other may take them. */
  public void drain(Machine node) {
    MoveSimulationTest.apply(
        world, this, director, MoveSimulationTest.file(cluster, 3, List.of(node)));
  }

  /** Waits for an operation to end, and throws its problem. */
  public void finish(io.anabranch.api.Operation operation) {
    while (!operation.finished()) {
      director.sleep(RETRY);
      operation = call(Endpoint.OPERATION, operation.id());
    }
    if (operation.problem() != null) {
      throw new ApiException(operation.problem());
    }
  }

  /** Does the work as a task of the process. Returns nothing if that crashes first. */
  public <T> Optional<T> inside(SimulatedProcess process, Supplier<Optional<T>> work) {
    var result = new CompletableFuture<Optional<T>>();
    process.onCrash(() -> result.complete(Optional.empty()));
    process
        .spawn("client", work)
        .whenComplete((value, failure) -> {
          if (failure == null) {
            result.complete(value);
          } else {
            result.completeExceptionally(failure);
          }
        });
    return director.await(result);
  }
}
