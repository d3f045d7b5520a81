package io.anabranch.protocol;

import io.anabranch.base.Scheduler;
import io.anabranch.net.Mark;
import io.anabranch.net.NodeId;
import io.anabranch.net.Transport;
import io.anabranch.net.Witness;
import io.anabranch.protocol.sql.StatementRequests.FollowerAnswer;
import io.anabranch.protocol.sql.StatementRequests.Queried;
import io.anabranch.protocol.sql.StatementRequests.QueryFollower;
import io.anabranch.protocol.sql.StatementRequests.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes short queries to the followers that one shard's leader has named, and back to the leader if
 * a follower gives no answer that will do. Times only choose who is asked. Any thread may use it.
 */
public final class Readers {
  /** After so long a query goes to the leader, whose answer names them anew. */
  private static final long NAMED_NANOS = Duration.ofMillis(500).toNanos();

  private static final Duration PATIENCE = Duration.ofMillis(150);
  private static final long REST_AFTER_REFUSAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long REST_AFTER_SILENCE_NANOS = Duration.ofSeconds(3).toNanos();

  private static final class Follower {
    final NodeId id;
    int inFlight;
    long restedAtNanos;

    Follower(NodeId id, long nowNanos) {
      this.id = id;
      restedAtNanos = nowNanos;
    }
  }

  private final Transport transport;
  private final Scheduler scheduler;
  private final int shard;
  private final Witness witness;
  private final Future<?> historyLost;
  private final Map<NodeId, Follower> known = new HashMap<>();
  private volatile List<Follower> named = List.of();
  private long namedAtNanos;
  private int turn;

  Readers(
      Transport transport, Scheduler scheduler, int shard, Witness witness, Future<?> historyLost) {
    this.historyLost = historyLost;
    this.transport = transport;
    this.scheduler = scheduler;
    this.shard = shard;
    this.witness = witness;
  }

  /** Runs a query of production's newest rows, of which its transaction has written none. */
  public CompletableFuture<Queried> query(
      Statement statement, Supplier<CompletableFuture<Queried>> onLeader) {
    Follower follower = named.isEmpty() || historyLost.isDone() ? null : choose();
    if (follower == null) {
      return onLeader.get().thenApply(this::heard);
    }
    Mark seen = witness.latest();
    long sentNanos = scheduler.nanos();
    return transport
        .call(follower.id, shard, new QueryFollower(statement), PATIENCE, null)
        .handle((answer, failure) -> {
          ended(follower, failure != null, sentNanos);
          Queried whole = failure == null ? accept(answer, seen) : null;
          return whole != null
              ? CompletableFuture.completedFuture(whole)
              : onLeader.get().thenApply(this::heard);
        })
        .thenCompose(queried -> queried);
  }

  /** Only a leader can tell whether its log holds what this caller saw in another term. */
  private @Nullable Queried accept(FollowerAnswer answer, Mark seen) {
    if (answer.mark().term() != seen.term() || seen.isAfter(answer.mark())) {
      return null;
    }
    witness.saw(answer.mark());
    return answer.whole();
  }

  private Queried heard(Queried queried) {
    List<NodeId> readers = queried.readers();
    if (readers != null || !named.isEmpty()) {
      name(readers == null ? List.of() : readers);
    }
    return queried;
  }

  private synchronized void name(List<NodeId> readers) {
    namedAtNanos = scheduler.nanos();
    named =
        readers.stream()
            .map(id -> known.computeIfAbsent(id, _ -> new Follower(id, namedAtNanos)))
            .toList();
  }

  /** Takes the one with the fewest queries under way. */
  private synchronized @Nullable Follower choose() {
    long now = scheduler.nanos();
    if (now - namedAtNanos > NAMED_NANOS) {
      // One query is enough to ask, and the rest would come to the leader in a burst.
      namedAtNanos = now;
      return null;
    }
    List<Follower> followers = named;
    Follower best = null;
    turn++;
    for (int i = 0; i < followers.size(); i++) {
      Follower next = followers.get(Math.floorMod(turn + i, followers.size()));
      if (now - next.restedAtNanos >= 0 && (best == null || next.inFlight < best.inFlight)) {
        best = next;
      }
    }
    if (best != null) {
      best.inFlight++;
    }
    return best;
  }

  private synchronized void ended(Follower follower, boolean failed, long sentNanos) {
    follower.inFlight--;
    if (failed) {
      long now = scheduler.nanos();
      boolean silent = now - sentNanos >= PATIENCE.toNanos();
      long rested = now + (silent ? REST_AFTER_SILENCE_NANOS : REST_AFTER_REFUSAL_NANOS);
      follower.restedAtNanos =
          rested - follower.restedAtNanos > 0 ? rested : follower.restedAtNanos;
    }
  }
}
