package io.anabranch.shard.leader;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.ShardRequests;
import io.anabranch.protocol.ShardRequests.CounterUsers;
import io.anabranch.protocol.ShardRequests.Lease;
import io.anabranch.protocol.ShardRequests.Leased;
import io.anabranch.raft.TermJumps;
import io.anabranch.shard.state.Applier;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.ShardState.CounterKey;
import io.anabranch.shard.term.PeerRequests.CopyCounters;
import io.anabranch.shard.term.PeerRequests.CounterValues;
import io.anabranch.shard.term.PeerRequests.ReadCounters;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Leases the numbers of serial columns. Rows on every shard hold them, so every shard keeps a copy
 * of the counters, from which a leader takes back what its own shard has lost. No lease waits for
 * its copies.
 */
final class Counters {
  private static final Duration BEFORE_RETRY = Duration.ofSeconds(1);

  /** How long a request waits for the copies before it is told which is missing. */
  private static final Duration WAIT_FOR_COPIES = Duration.ofSeconds(1);

  private final ShardTerm term;
  private final List<Copy> copies;
  private final CompletableFuture<?> ready;
  private final long ledSinceNanos;
  private final Map<NodeId, Long> usedAtNanos = new LinkedHashMap<>();

  Counters(ShardTerm term) {
    this.term = term;
    this.ledSinceNanos = term.nanos();
    boolean leases = term.shard().shard() == Lease.SHARD;
    copies =
        IntStream.range(0, leases ? term.shard().router().shardCount() : 0)
            .filter(shard -> shard != Lease.SHARD)
            .mapToObj(Copy::new)
            .toList();
    ready = copies.isEmpty() ? CompletableFuture.completedFuture(null) : compareAll();
  }

  CompletableFuture<Leased> lease(Peer caller, Lease request) {
    if (term.shard().role().doubtsLock(request.database())) {
      return CompletableFuture.failedFuture(
          new CallException.NotDelivered(
              "the catalog has yet to say whether the branch is locked"));
    }
    if (request.floor() == 0 && request.count() == 0) {
      // It takes nothing, and only asks whether the database may be written.
      return read(caller, new ShardRequests.ReadCounter(request.database(), request.counterId()))
          .thenApply(next -> {
            term.shard().role().requireWritable(request.database());
            return next;
          });
    }
    noteUser(caller);
    return whenReady()
        .thenCompose(_ -> {
          term.database(request.database());
          term.shard().role().requireWritable(request.database());
          return term.propose(new ShardCommand.Lease(request));
        })
        .thenApply(first -> {
          if (first == Applier.EXHAUSTED) {
            throw new SqlException(
                SqlState.SEQUENCE_GENERATOR_LIMIT_EXCEEDED,
                "the counter has reached its maximum value");
          }
          CounterKey key = term.state().counterKey(request.database(), request.counterId());
          copies.forEach(copy -> copy.send(Map.of(key, first + request.count())));
          return new Leased(first);
        });
  }

  CompletableFuture<Leased> read(Peer caller, ShardRequests.ReadCounter request) {
    noteUser(caller);
    return whenReady()
        .thenCompose(_ -> term.confirm())
        .thenApply(_ -> {
          term.database(request.database());
          return new Leased(
              term.state()
                  .counter(term.state().counterKey(request.database(), request.counterId())));
        });
  }

  private void noteUser(Peer caller) {
    if (caller.kind() != NodeKind.CATALOG) {
      usedAtNanos.put(caller.id(), term.nanos());
    }
  }

  CompletableFuture<CounterUsers> users(ShardRequests.ReadCounterUsers request) {
    return term.confirm()
        .thenApply(_ -> {
          long since = term.nanos() - request.within().toNanos();
          usedAtNanos.values().removeIf(at -> at - since < 0);
          return new CounterUsers(
              ledSinceNanos - since > 0 ? null : List.copyOf(usedAtNanos.keySet()));
        });
  }

  CompletableFuture<CounterValues> read() {
    return term.confirm()
        .thenApply(_ -> new CounterValues(new LinkedHashMap<>(term.state().counters().all())));
  }

  /** Logs those of the values that are higher than this shard's. */
  CompletableFuture<Done> raise(Map<CounterKey, Long> values) {
    var higher = new LinkedHashMap<>(values);
    higher
        .entrySet()
        .removeIf(entry ->
            entry.getValue() <= term.state().counter(entry.getKey())
                || term.shard().role().database(entry.getKey().database()) == null);
    return higher.isEmpty()
        ? CompletableFuture.completedFuture(Done.DONE)
        : term.propose(new ShardCommand.RaiseCounters(higher, 0)).thenApply(_ -> Done.DONE);
  }

  /** Every term is noted, or elections and cold starts would add up to look like a larger jump. */
  private CompletableFuture<?> compareAll() {
    copies.forEach(copy -> term.later(copy::compare));
    return heardEnough()
        .thenRun(() -> term.propose(new ShardCommand.RaiseCounters(Map.of(), term.number())));
  }

  /**
   * An ordinary election loses nothing. After a cold start the folders may be older copies, and
   * nothing on this shard can tell.
   */
  private CompletableFuture<?> heardEnough() {
    return TermJumps.jumpMayLieBetween(term.state().countersComparedInTerm(), term.number())
        ? CompletableFuture.allOf(
            copies.stream().map(copy -> copy.compared).toArray(CompletableFuture<?>[]::new))
        : term.after(Duration.ZERO);
  }

  private CompletableFuture<?> whenReady() {
    if (ready.isDone()) {
      return ready;
    }
    return CompletableFuture.anyOf(ready, term.after(WAIT_FOR_COPIES))
        .thenRun(() -> {
          List<Integer> silent =
              copies.stream()
                  .filter(copy -> !copy.compared.isDone())
                  .map(copy -> copy.shard)
                  .toList();
          if (!ready.isDone() && !silent.isEmpty()) {
            throw Lease.copyMissing(silent.getFirst());
          }
        });
  }

  /** Another shard's copy. One message is under way at a time, with all that has gathered. */
  private final class Copy {
    private final int shard;
    private final CompletableFuture<Void> compared = new CompletableFuture<>();
    private final Map<CounterKey, Long> unsent = new LinkedHashMap<>();
    private boolean sending;

    Copy(int shard) {
      this.shard = shard;
    }

    void compare() {
      term.call(shard, new ReadCounters(), Router.PATIENCE)
          .thenCompose(theirs -> {
            var ahead = new LinkedHashMap<>(term.state().counters().all());
            ahead
                .entrySet()
                .removeIf(own -> own.getValue() <= theirs.values().getOrDefault(own.getKey(), 0L));
            send(ahead);
            return raise(theirs.values());
          })
          .whenComplete((_, failure) -> {
            if (failure == null) {
              compared.complete(null);
            } else {
              term.schedule(BEFORE_RETRY, this::compare);
            }
          });
    }

    void send(Map<CounterKey, Long> values) {
      values.forEach((key, value) -> unsent.merge(key, value, Math::max));
      if (!sending) {
        sendUnsent();
      }
    }

    private void sendUnsent() {
      sending = !unsent.isEmpty();
      if (sending) {
        var values = new LinkedHashMap<>(unsent);
        term.call(shard, new CopyCounters(values), Router.PATIENCE)
            .whenComplete((_, failure) -> {
              if (failure == null) {
                values.forEach(unsent::remove);
                sendUnsent();
              } else {
                term.schedule(BEFORE_RETRY, this::sendUnsent);
              }
            });
      }
    }
  }
}
