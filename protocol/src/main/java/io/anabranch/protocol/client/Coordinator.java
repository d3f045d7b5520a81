package io.anabranch.protocol.client;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.net.CallException;
import io.anabranch.net.Mark;
import io.anabranch.protocol.Router;
import io.anabranch.protocol.sql.CommitRequests.Commit;
import io.anabranch.protocol.sql.CommitRequests.Conclude;
import io.anabranch.protocol.sql.CommitRequests.Turn;
import io.anabranch.protocol.sql.CommitRequests.Vote;
import io.anabranch.protocol.sql.StatementRequests;
import io.anabranch.protocol.sql.StatementRequests.Seen;
import io.anabranch.protocol.sql.StatementRequests.Step;
import io.anabranch.protocol.sql.TransactionId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Commits one transaction: asks all its shards for their votes at once, and then tells them the
 * outcome. It decides nothing and keeps nothing, so shards that stop hearing from it reach the same
 * outcome by asking each other.
 */
final class Coordinator {
  private final ClusterClient cluster;
  private final TransactionId id;
  private final SortedMap<Integer, Step> steps;
  private final SortedMap<Integer, Seen> seenAtFirst = new TreeMap<>();
  private final SortedMap<Integer, Vote> votes = new TreeMap<>();
  private long cutId;
  private long stamp;

  /** Takes the transaction's last step on each shard on which it wrote or locked anything. */
  Coordinator(ClusterClient cluster, TransactionId id, SortedMap<Integer, Step> steps) {
    this.cluster = cluster;
    this.id = id;
    this.steps = steps;
    steps.keySet().forEach(shard -> seenAtFirst.put(shard, cluster.seen(shard)));
  }

  /**
   * Returns the transaction's positions, once every shard has applied it. It has committed a round
   * sooner, but a commit that began after an acknowledgement at that point could get a lower
   * position. After any error but 40003 it has committed nowhere, and never will.
   *
   * @param hottest the one shard that may defer its vote, since only one can be the last
   */
  SortedMap<Integer, Long> commit(int hottest) {
    Turn itsTurn = steps.size() == 1 ? Turn.LAST : Turn.TOGETHER_UNLESS_HOT;
    var calls = new TreeMap<Integer, CompletableFuture<Vote>>();
    // Others may be waiting there, so it hears first.
    calls.put(hottest, ask(hottest, itsTurn, Objects.requireNonNull(seenAtFirst.get(hottest))));
    seenAtFirst.forEach(
        (shard, seen) -> calls.computeIfAbsent(shard, _ -> ask(shard, Turn.TOGETHER, seen)));
    collect(calls);
    if (Objects.requireNonNull(votes.get(hottest)).state() == Vote.State.DEFERRED) {
      askLast(hottest);
    }

    if (steps.size() > 1) {
      Failpoints.reach("commit.voted");
    }
    return awaitAnswer(conclude());
  }

  private void askLast(int shard) {
    Failpoints.reach("commit.deferred");
    long logIndex = Objects.requireNonNull(seenAtFirst.get(shard)).logIndex();
    CompletableFuture<Vote> call = ask(shard, Turn.LAST, new Seen(cutId, logIndex, stamp));
    try {
      count(shard, awaitAnswer(call));
    } catch (SqlException e) {
      // Silence is no refusal here, since a late copy of the first request may yet prepare.
      if (e.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN) {
        abortExcept(shard);
      }
      throw e;
    }
  }

  private CompletableFuture<Vote> ask(int shard, Turn turn, Seen seen) {
    Step step = Objects.requireNonNull(steps.get(shard));
    List<Integer> others = steps.keySet().stream().filter(other -> other != shard).toList();
    boolean askedBefore = votes.containsKey(shard);
    Map<Integer, Mark> voted = marks();
    return cluster
        .router()
        .callWith(
            shard,
            again -> new Commit(step, others, turn, seen, again || askedBefore, voted),
            Router.PATIENCE);
  }

  /** Waits for all the votes, or for the first refusal, which frees the other shards' rows. */
  private void collect(SortedMap<Integer, CompletableFuture<Vote>> calls) {
    var over = new CompletableFuture<Void>();
    for (CompletableFuture<Vote> call : calls.values()) {
      call.whenComplete((_, _) -> {
        if (isRefused(call) || calls.values().stream().allMatch(CompletableFuture::isDone)) {
          over.complete(null);
        }
      });
    }
    cluster.scheduler().await(over);
    calls.forEach((shard, call) -> {
      if (isRefused(call)) {
        calls.values().forEach(other -> other.cancel(false));
        abortExcept(shard);
        cluster.await(call);
      }
    });
    calls.forEach((shard, call) -> count(shard, awaitAnswer(call)));
  }

  /** A request that reached nobody is as good as a refusal, since nobody else asks for votes. */
  private static boolean isRefused(CompletableFuture<Vote> call) {
    return call.state() == Future.State.FAILED
        && switch (Futures.cause(call.exceptionNow())) {
          case SqlException error -> error.state() != SqlState.STATEMENT_COMPLETION_UNKNOWN;
          case CallException.NotDelivered _ -> true;
          default -> false;
        };
  }

  private <R> R awaitAnswer(CompletableFuture<R> call) {
    try {
      return cluster.scheduler().await(call);
    } catch (CallException e) {
      throw Errors.unknownOutcome(e.getMessage());
    }
  }

  private void count(int shard, Vote vote) {
    votes.put(shard, vote);
    cutId = Math.max(cutId, vote.seen().cutId());
    stamp = Math.max(stamp, vote.stamp());
    cluster.saw(shard, vote.seen());
    cluster.sawStamp(stamp);
  }

  private Map<Integer, Mark> marks() {
    return ImmutableMap.copyOf(Maps.transformValues(votes, Vote::mark));
  }

  private void abortExcept(int refusing) {
    cluster.awaitAtMost(
        Transaction.UNDO_WAIT,
        steps.keySet().stream()
            .filter(shard -> shard != refusing)
            .map(shard -> cluster.router().call(shard, Conclude.abort(id)))
            .toList());
  }

  private CompletableFuture<SortedMap<Integer, Long>> conclude() {
    var request = new Conclude(id, true, cutId, stamp, marks());
    var positions = new ArrayList<CompletableFuture<Map.Entry<Integer, Long>>>();
    votes.forEach((shard, vote) ->
        positions.add(
            vote.state() == Vote.State.COMMITTED
                ? CompletableFuture.completedFuture(Map.entry(shard, vote.position()))
                : cluster
                    .router()
                    .call(shard, request)
                    .thenApply(position -> Map.entry(shard, position.value()))));
    return CompletableFuture.allOf(positions.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          var written = new TreeMap<Integer, Long>();
          positions.stream()
              .map(CompletableFuture::resultNow)
              .filter(entry -> entry.getValue() != StatementRequests.NO_POSITION)
              .forEach(entry -> written.put(entry.getKey(), entry.getValue()));
          return written;
        });
  }
}
