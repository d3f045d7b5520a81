package io.anabranch.protocol;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.protocol.ShardRequests.Locate;
import io.anabranch.protocol.ShardRequests.Standing;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The way to one shard's leader. One timer watches all the calls in flight, and only while there
 * are any, so that a call costs no timer of its own and an idle route costs nothing.
 */
final class Route {
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(20);
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration LOCATE_TIMEOUT = Duration.ofMillis(500);
  private static final long SHORTEST_TRY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int REDIRECTS_WITHOUT_PAUSE = 2;

  private final Transport transport;
  private final Scheduler scheduler;
  private final int shard;
  private final List<NodeId> replicas;
  private final Set<Call<?>> calls = new LinkedHashSet<>();
  private NodeId leader;
  private long leaderTerm;
  private long nextSurveyNanos;
  private boolean watching;

  Route(Transport transport, Scheduler scheduler, int shard, List<NodeId> replicas) {
    this.transport = transport;
    this.scheduler = scheduler;
    this.shard = shard;
    this.replicas = List.copyOf(replicas);
    this.leader = replicas.getFirst();
    this.nextSurveyNanos = scheduler.nanos();
  }

  synchronized NodeId leader() {
    return leader;
  }

  <R> CompletableFuture<R> call(
      Function<Boolean, ? extends Request<R>> request, Duration patience) {
    var call = new Call<R>(request, patience);
    Runnable send;
    synchronized (this) {
      calls.add(call);
      send = call.nextTry();
      if (!watching) {
        watching = true;
        scheduler.after(WATCH_INTERVAL).thenRun(this::watch);
      }
    }
    send.run();
    return call.result;
  }

  private void watch() {
    var actions = new ArrayList<Runnable>();
    synchronized (this) {
      long now = scheduler.nanos();
      calls.removeIf(call -> call.result.isDone());
      boolean refused = false;
      boolean slow = false;
      for (Call<?> call : calls) {
        if (call.target == null) {
          refused = true;
          actions.add(now - call.deadlineNanos >= 0 ? call.giveUp() : call.nextTry());
        } else {
          slow |= now - call.sentNanos > SLOW_NANOS;
        }
      }
      if (refused || (slow && now - nextSurveyNanos >= 0)) {
        nextSurveyNanos = now + SLOW_NANOS / 2;
        actions.add(this::survey);
      }
      watching = !calls.isEmpty();
      if (watching) {
        scheduler.after(WATCH_INTERVAL).thenRun(this::watch);
      }
    }
    actions.forEach(Runnable::run);
  }

  private void survey() {
    NodeId known = leader();
    for (NodeId replica : replicas) {
      if (!replica.equals(known)) {
        transport
            .call(replica, shard, new Locate(), LOCATE_TIMEOUT)
            .thenAccept(standing -> learn(replica, standing));
      }
    }
  }

  private void learn(NodeId replica, Standing standing) {
    var sends = new ArrayList<Runnable>();
    synchronized (this) {
      if (!standing.leading() || standing.term() < leaderTerm) {
        return;
      }
      leader = replica;
      leaderTerm = standing.term();
      for (Call<?> call : calls) {
        if (!replica.equals(call.target) && !call.result.isDone()) {
          sends.add(call.nextTry());
        }
      }
    }
    sends.forEach(Runnable::run);
  }

  /** One request and its tries. The route's lock guards it, and is never held while sending. */
  private final class Call<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    final Function<Boolean, ? extends Request<R>> request;
    final long deadlineNanos;

    /** Where the present try went, or null between tries. */
    @Nullable NodeId target;

    long sentNanos;

    /**
     * How long a try may take. A request that was lost is sent again, and a slow one gets longer.
     */
    long tryNanos;

    int tries;
    boolean mayHaveArrived;
    String problem = "";

    Call(Function<Boolean, ? extends Request<R>> request, Duration patience) {
      this.request = request;
      this.tryNanos = Math.max(SHORTEST_TRY_NANOS, patience.toNanos() / 10);
      this.deadlineNanos = scheduler.nanos() + patience.toNanos();
    }

    Runnable nextTry() {
      mayHaveArrived |= target != null;
      boolean repeated = mayHaveArrived;
      NodeId to = leader;
      int number = ++tries;
      target = to;
      sentNanos = scheduler.nanos();
      Duration timeout =
          Duration.ofNanos(
              Math.clamp(deadlineNanos - sentNanos, WATCH_INTERVAL.toNanos(), tryNanos));
      return () ->
          transport
              .call(to, shard, request.apply(repeated), timeout)
              .whenComplete((answer, failure) -> ended(number, answer, failure).run());
    }

    Runnable ended(int number, R answer, @Nullable Throwable failure) {
      synchronized (Route.this) {
        if (number != tries) {
          return () -> {};
        }
        if (failure == null) {
          calls.remove(this);
          return () -> result.complete(answer);
        }
        Throwable cause = Futures.cause(failure);
        if (!(cause instanceof CallException refusal) || cause instanceof CallException.Refused) {
          calls.remove(this);
          return () -> result.completeExceptionally(cause);
        }
        return retry(refusal);
      }
    }

    private Runnable retry(CallException refusal) {
      NodeId tried = target;
      if (scheduler.nanos() - sentNanos > tryNanos / 2) {
        tryNanos *= 2;
      }
      target = null;
      problem = refusal.getMessage();
      mayHaveArrived |= refusal instanceof CallException.OutcomeUnknown;
      if (leader.equals(tried) && refusal instanceof CallException.NotLeader notLeader) {
        NodeId hint = notLeader.hint();
        leader = hint != null && replicas.contains(hint) ? hint : leader;
      }
      if (tries > REDIRECTS_WITHOUT_PAUSE) {
        return () -> {};
      }
      return leader.equals(tried) ? surveyOnce() : nextTry();
    }

    /** Many calls fail together when a leader goes, and one survey serves them all. */
    private Runnable surveyOnce() {
      long now = scheduler.nanos();
      if (now - nextSurveyNanos < 0) {
        return () -> {};
      }
      nextSurveyNanos = now + WATCH_INTERVAL.toNanos();
      return Route.this::survey;
    }

    Runnable giveUp() {
      String message = "shard " + shard + " is unavailable: " + problem;
      CallException failure =
          mayHaveArrived
              ? new CallException.OutcomeUnknown(message)
              : new CallException.NotDelivered(message);
      return () -> result.completeExceptionally(failure);
    }
  }
}
