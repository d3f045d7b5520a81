package io.anabranch.shard.switching;

import com.google.common.collect.Comparators;
import io.anabranch.base.Futures;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.TreeDigests.Digest;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.PeerRequests.Digests;
import io.anabranch.shard.term.PeerRequests.Possession;
import io.anabranch.shard.term.Term;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds out whether enough replicas have built some trees, and whether they built the same. */
public final class ReplicaSurvey {
  /** A replica that lacks the trees stalls at the swap, so a slow one is worth a short wait. */
  private static final long STRAGGLER_NANOS = Duration.ofSeconds(5).toNanos();

  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(50);

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaSurvey.class);

  /** How the replicas' trees compare. */
  enum Agreement {
    AGREED,
    DISAGREED,
    TOO_FEW
  }

  private final Term term;
  private final LocalShard shard;
  private final int majority;

  public ReplicaSurvey(Term term) {
    this.term = term;
    this.shard = term.shard();
    this.majority = (shard.peers().size() + 1) / 2 + 1;
  }

  /** Completes once the trees are ready here and on a majority. Cancelling it stops the asking. */
  public CompletableFuture<Void> awaitTrees(Set<TreeId> trees) {
    var ready = new CompletableFuture<Void>();
    if (trees.isEmpty()) {
      ready.complete(null);
    } else {
      pollTrees(
          trees.stream().sorted(Comparator.comparingLong(TreeId::value)).toList(),
          ready,
          null,
          FIRST_PAUSE);
    }
    return ready;
  }

  /** Compares the trees at one log entry. A replica that a majority contradicts is fetched anew. */
  CompletableFuture<Agreement> compare(Set<TreeId> trees) {
    if (trees.isEmpty() || shard.peers().isEmpty()) {
      return CompletableFuture.completedFuture(Agreement.AGREED);
    }
    return term.propose(
            new ShardCommand.Digest(
                trees.stream().sorted(Comparator.comparingLong(TreeId::value)).toList()))
        .thenCompose(index -> {
          var noted = new LinkedHashMap<NodeId, List<Digest>>();
          List<Digest> own = shard.digests().at(index);
          long deadline = term.nanos() + CALL_TIMEOUT.toNanos() * 2;
          CompletableFuture<?>[] calls =
              shard.peers().stream()
                  .map(peer ->
                      digestsOf(peer, index, deadline, FIRST_PAUSE)
                          .thenAccept(answer -> {
                            if (answer.digests() != null) {
                              noted.put(peer, answer.digests());
                            }
                          }))
                  .toArray(CompletableFuture<?>[]::new);
          return CompletableFuture.allOf(calls)
              .handle((_, _) -> own == null ? Agreement.TOO_FEW : judge(own, noted));
        });
  }

  private Agreement judge(List<Digest> own, Map<NodeId, List<Digest>> peers) {
    List<NodeId> differing =
        peers.keySet().stream().filter(peer -> !own.equals(peers.get(peer))).toList();
    if (!differing.isEmpty()) {
      LOG.error(
          "Shard {}: the replicas built different trees: here {}, others {}",
          shard.shard(),
          own,
          peers);
    }
    String reason = "its trees differ from those of a majority";
    if (1 + peers.size() - differing.size() >= majority) {
      differing.forEach(
          peer -> shard.transport().send(peer, shard.shard(), new PeerRequests.Discard(reason)));
      return Agreement.AGREED;
    }
    if (peers.values().stream()
        .anyMatch(digests -> Collections.frequency(peers.values(), digests) >= majority)) {
      shard.raft().refetch(reason);
      return Agreement.TOO_FEW;
    }
    return differing.isEmpty() ? Agreement.TOO_FEW : Agreement.DISAGREED;
  }

  private CompletableFuture<Digests> digestsOf(
      NodeId peer, long index, long deadline, Duration pause) {
    return ask(peer, new PeerRequests.ReadDigests(index))
        .thenCompose(answer ->
            answer.applied() || term.nanos() - deadline > 0
                ? CompletableFuture.completedFuture(answer)
                : term.after(pause)
                    .thenCompose(_ -> digestsOf(peer, index, deadline, longer(pause))));
  }

  private void pollTrees(
      List<TreeId> trees,
      CompletableFuture<Void> ready,
      @Nullable Long majoritySince,
      Duration pause) {
    if (ready.isDone()) {
      return;
    }
    if (!Trees.ready(shard.store(), trees)) {
      term.schedule(pause, () -> pollTrees(trees, ready, null, longer(pause)));
      return;
    }
    Futures.successes(
            shard.peers().stream()
                .map(peer -> ask(peer, new PeerRequests.HasTrees(trees)))
                .toList())
        .thenAccept(answers -> {
          boolean enough = 1 + Collections.frequency(answers, Possession.READY) >= majority;
          long since = majoritySince == null ? term.nanos() : majoritySince;
          if (enough
              && (!answers.contains(Possession.BUILDING)
                  || term.nanos() - since > STRAGGLER_NANOS)) {
            ready.complete(null);
          } else {
            term.schedule(
                pause, () -> pollTrees(trees, ready, enough ? since : null, longer(pause)));
          }
        });
  }

  private <R> CompletableFuture<R> ask(NodeId peer, Request<R> request) {
    return term.onLoop(shard.transport().call(peer, shard.shard(), request, CALL_TIMEOUT));
  }

  private static Duration longer(Duration pause) {
    return Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE);
  }
}
