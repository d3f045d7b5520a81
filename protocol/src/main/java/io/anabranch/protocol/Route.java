package io.anabranch.protocol;

import io.anabranch.base.Futures;
import io.anabranch.base.Scheduler;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.net.Transport;
import io.anabranch.net.Witness;
import io.anabranch.protocol.LeaderFinder.Way;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The way to one shard's leader. One timer watches all the calls in flight, and only while there
 * are any, so that a call costs no timer of its own and an idle route costs nothing.
 */
final class Route implements LeaderFinder.Listener {
  private static final long SLOW_NANOS = Duration.ofMillis(100).toNanos();
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();
  private static final long SHORTEST_TRY_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int REDIRECTS_WITHOUT_PAUSE = 2;

  private final Scheduler scheduler;
  private final Rounds rounds;
  private final int shard;
  private final Supplier<List<NodeId>> replicas;
  private final boolean detours;
  private final @Nullable Witness witness;
  private final CompletableFuture<String> historyLost;
  private final LeaderFinder finder;
  private final Set<Call<?>> calls = new LinkedHashSet<>();
  private Way way;
  private long leaderTerm;

  /** When the leader was last found not to lead. Even if it leads again, earlier tries are lost. */
  private long lapsedNanos;

  private long nextSurveyNanos;
  private long nextCheckNanos;
  private boolean watching;

  Route(
      Transport transport,
      Scheduler scheduler,
      Rounds rounds,
      int shard,
      Supplier<List<NodeId>> replicas,
      boolean detours,
      @Nullable Witness witness,
      CompletableFuture<String> historyLost) {
    this.witness = witness;
    this.historyLost = historyLost;
    this.detours = detours && replicas.get().size() > 1;
    this.scheduler = scheduler;
    this.rounds = rounds;
    this.shard = shard;
    this.replicas = replicas;
    this.finder = new LeaderFinder(transport, shard, this.replicas, this);
    this.way = new Way(replicas.get().getFirst(), null);
    this.nextSurveyNanos = scheduler.nanos();
    this.nextCheckNanos = nextSurveyNanos;
    this.lapsedNanos = nextSurveyNanos;
  }

  List<NodeId> replicas() {
    return replicas.get();
  }

  synchronized NodeId leader() {
    return way.leader();
  }

  <R> CompletableFuture<R> call(
      Function<Boolean, ? extends Request<R>> request,
      Duration patience,
      BooleanSupplier withdrawn) {
    var call = new Call<R>(request, patience, withdrawn);
    Runnable send;
    synchronized (this) {
      calls.add(call);
      send = call.nextTry();
      if (!watching) {
        watching = true;
        rounds.add(this::watch);
      }
    }
    send.run();
    return call.result;
  }

  /**
   * Sends a request once to a replica, by the leader's present way if it leads. There may be no
   * call in flight to find that way, so a send that is slow, fails or takes a detour checks it.
   */
  <R> CompletableFuture<R> send(NodeId replica, Request<R> request, Duration timeout) {
    Way present = way();
    if (!detours || !present.leader().equals(replica)) {
      return finder.send(new Way(replica, null), request, timeout, null);
    }
    CompletableFuture<R> answer = finder.send(present, request, timeout, null);
    scheduler
        .after(Duration.ofNanos(SLOW_NANOS))
        .thenRun(() -> {
          boolean answered = answer.state() == Future.State.SUCCESS;
          if ((!answered || present.via() != null) && takeCheckTurn(scheduler.nanos())) {
            check(way());
          }
        });
    return answer;
  }

  private synchronized Way way() {
    if (way.via() != null && !replicas().containsAll(List.of(way.leader(), way.via()))) {
      // Only members pass requests on to each other.
      way = new Way(way.leader(), null);
    }
    return way;
  }

  private synchronized boolean takeCheckTurn(long now) {
    if (now - nextCheckNanos < 0) {
      return false;
    }
    nextCheckNanos = now + CHECK_INTERVAL_NANOS;
    return true;
  }

  @Override
  public void leads(NodeId replica, long term) {
    List<Runnable> sends;
    synchronized (this) {
      if (term < leaderTerm) {
        return;
      }
      leaderTerm = term;
      sends = take(new Way(replica, null));
    }
    sends.forEach(Runnable::run);
  }

  @Override
  public void detour(Way silent, Way open) {
    List<Runnable> sends;
    synchronized (this) {
      sends = way.equals(silent) ? take(open) : List.of();
    }
    sends.forEach(Runnable::run);
  }

  private List<Runnable> take(Way newWay) {
    way = newWay;
    return calls.stream()
        .filter(call -> !newWay.equals(call.target) || call.sentNanos - lapsedNanos < 0)
        .filter(call -> !call.result.isDone())
        .map(Call::nextTry)
        .toList();
  }

  private void watch() {
    var actions = new ArrayList<Runnable>();
    synchronized (this) {
      long now = scheduler.nanos();
      calls.removeIf(call -> call.result.isDone());
      boolean refused = false;
      boolean slow = false;
      for (Call<?> call : calls) {
        slow |= now - call.firstSentNanos > SLOW_NANOS;
        if (call.target == null) {
          refused = true;
          boolean over =
              now - call.deadlineNanos >= 0
                  || (!call.mayHaveArrived && call.withdrawn.getAsBoolean());
          actions.add(over ? call.giveUp() : call.nextTry());
        }
      }
      Way present = way;
      if (refused || (slow && now - nextSurveyNanos >= 0)) {
        nextSurveyNanos = now + SLOW_NANOS / 2;
        NodeId except = refused ? null : present.leader();
        actions.add(() -> finder.survey(except));
      }
      if (detours && (slow || present.via() != null) && takeCheckTurn(now)) {
        actions.add(() -> check(present));
      }
      watching = !calls.isEmpty();
      if (watching) {
        rounds.add(this::watch);
      }
    }
    actions.forEach(Runnable::run);
  }

  private void check(Way present) {
    finder.check(present);
    if (present.via() != null) {
      finder.checkLink(present);
    }
  }

  /** One request and its tries. The route's lock guards it, and is never held while sending. */
  private final class Call<R> {
    final CompletableFuture<R> result = new CompletableFuture<>();
    final Function<Boolean, ? extends Request<R>> request;
    final BooleanSupplier withdrawn;
    final long firstSentNanos;
    final long deadlineNanos;

    /** Where the present try went, or null between tries. */
    @Nullable Way target;

    long sentNanos;

    /**
     * How long a try may take. A request that was lost is sent again, and a slow one gets longer.
     */
    long tryNanos;

    int tries;
    boolean mayHaveArrived;
    String problem = "";

    Call(
        Function<Boolean, ? extends Request<R>> request,
        Duration patience,
        BooleanSupplier withdrawn) {
      this.request = request;
      this.withdrawn = withdrawn;
      this.tryNanos = Math.max(SHORTEST_TRY_NANOS, patience.toNanos() / 10);
      this.firstSentNanos = scheduler.nanos();
      this.deadlineNanos = firstSentNanos + patience.toNanos();
    }

    Runnable nextTry() {
      mayHaveArrived |= target != null;
      if (historyLost.isDone()) {
        return giveUp();
      }
      boolean repeated = mayHaveArrived;
      Way to = way();
      int number = ++tries;
      target = to;
      sentNanos = scheduler.nanos();
      Duration timeout =
          Duration.ofNanos(
              Math.clamp(deadlineNanos - sentNanos, Rounds.INTERVAL.toNanos(), tryNanos));
      return () ->
          finder
              .send(to, request.apply(repeated), timeout, witness)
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
        if (refusal instanceof CallException.HistoryLost) {
          // It stays a call in flight, which the watch gives up.
          target = null;
          return () -> historyLost.complete("shard " + shard + " " + refusal.getMessage());
        }
        return retry(refusal);
      }
    }

    private Runnable retry(CallException refusal) {
      Way tried = target;
      if (scheduler.nanos() - sentNanos > tryNanos / 2) {
        tryNanos *= 2;
      }
      target = null;
      problem = refusal.getMessage();
      mayHaveArrived |= refusal instanceof CallException.OutcomeUnknown;
      if (way.equals(tried)) {
        // A shard that was put back from older copies goes on in a lower term.
        leaderTerm = 0;
      }
      if (way.equals(tried) && refusal instanceof CallException.NotLeader notLeader) {
        NodeId hint = notLeader.hint();
        way = hint != null && replicas().contains(hint) ? new Way(hint, null) : way;
        lapsedNanos = sentNanos;
      }
      if (tries > REDIRECTS_WITHOUT_PAUSE) {
        // After any other refusal the leader would answer at once, and the call would spin.
        return refusal instanceof CallException.NotLeader ? () -> finder.survey(null) : () -> {};
      }
      return way.equals(tried) ? () -> finder.survey(null) : nextTry();
    }

    Runnable giveUp() {
      String message = historyLost.getNow("shard " + shard + " is unavailable: " + problem);
      CallException failure =
          mayHaveArrived
              ? new CallException.OutcomeUnknown(message)
              : new CallException.NotDelivered(message);
      return () -> result.completeExceptionally(failure);
    }
  }
}
