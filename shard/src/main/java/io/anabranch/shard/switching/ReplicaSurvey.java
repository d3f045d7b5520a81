package io.anabranch.shard.switching;

import com.google.common.collect.Comparators;
import io.anabranch.net.NodeId;
import io.anabranch.shard.role.BuildQuorum;
import io.anabranch.shard.state.ShardCommand;
import io.anabranch.shard.state.TreeProgress;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.switching.DigestComparison.Agreement;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.ShardTerm;
import io.anabranch.store.TreeId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Finds out whether enough replicas have built some trees, and whether they built the same. */
public final class ReplicaSurvey {
  private static final Duration CALL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration TIME_TO_APPLY = Duration.ofSeconds(1);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(2);
  private static final Duration USUAL_PAUSE = Duration.ofMillis(50);

  /**
   * Past the usual pause, each is longer by one part in so many, which is then about what it adds
   * to the wait. All of a node's shards may wait for minutes, and their asking would fill it.
   */
  private static final int GROWTH_ONE_IN = 8;

  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);

  private final ShardTerm term;
  private final LocalShard shard;

  public ReplicaSurvey(ShardTerm term) {
    this.term = term;
    this.shard = term.shard();
  }

  /** Returns how many replicas make a quorum. */
  int size(BuildQuorum quorum) {
    return quorum.of(shard.peers().size() + 1);
  }

  /**
   * Completes once the trees are ready here and on the rest of a quorum, with no wait for any other
   * replica. Cancelling it stops the asking.
   */
  public CompletableFuture<Void> awaitTrees(Set<TreeId> trees, BuildQuorum quorum) {
    var ready = new CompletableFuture<Void>();
    poll(sorted(trees), trees.isEmpty() ? 0 : size(quorum) - 1, ready, FIRST_PAUSE);
    return ready;
  }

  /** Compares the trees at one log entry, if a quorum is more than this replica. */
  CompletableFuture<Agreement> compare(Set<TreeId> trees, BuildQuorum quorum) {
    if (trees.isEmpty() || size(quorum) == 1) {
      return CompletableFuture.completedFuture(Agreement.AGREED);
    }
    return term.propose(new ShardCommand.Digest(sorted(trees)))
        .thenCompose(index -> {
          announceCommits();
          return term.onLoop(DigestComparison.at(shard, index, TIME_TO_APPLY));
        });
  }

  /**
   * On an idle shard, followers would hear only with the next heartbeat that an entry has
   * committed, and apply it no sooner. A read barrier sends one now.
   */
  private void announceCommits() {
    var _ = term.confirm();
  }

  /** Gives nothing if the peer does not answer. */
  CompletableFuture<Optional<TreeProgress>> progressOf(NodeId peer, List<TreeId> trees) {
    return term.onLoop(
        shard
            .transport()
            .call(peer, shard.shard(), new PeerRequests.ReadProgress(trees), CALL_TIMEOUT)
            .handle((progress, _) -> Optional.ofNullable(progress)));
  }

  private void poll(
      List<TreeId> trees, int peersNeeded, CompletableFuture<Void> ready, Duration pause) {
    if (ready.isDone()) {
      return;
    }
    if (!Trees.ready(shard.store(), trees)) {
      term.schedule(pause, () -> poll(trees, peersNeeded, ready, longer(pause)));
    } else if (peersNeeded == 0) {
      ready.complete(null);
    } else {
      announceCommits();
      var missing = new AtomicInteger(peersNeeded);
      shard.peers().forEach(peer -> pollPeer(peer, trees, missing, ready, FIRST_PAUSE));
    }
  }

  /** Each peer is asked at its own pace, so one that is silent does not hide another's answer. */
  private void pollPeer(
      NodeId peer,
      List<TreeId> trees,
      AtomicInteger missing,
      CompletableFuture<Void> ready,
      Duration pause) {
    if (ready.isDone()) {
      return;
    }
    progressOf(peer, trees)
        .thenAccept(progress -> {
          if (progress.filter(TreeProgress::ready).isEmpty()) {
            term.schedule(pause, () -> pollPeer(peer, trees, missing, ready, longer(pause)));
          } else if (missing.decrementAndGet() == 0) {
            poll(trees, 0, ready, FIRST_PAUSE);
          }
        });
  }

  static List<TreeId> sorted(Set<TreeId> trees) {
    return trees.stream().sorted(Comparator.comparingLong(TreeId::value)).toList();
  }

  static Duration longer(Duration pause) {
    return pause.compareTo(USUAL_PAUSE) < 0
        ? Comparators.min(pause.multipliedBy(2), USUAL_PAUSE)
        : Comparators.min(pause.plus(pause.dividedBy(GROWTH_ONE_IN)), LONGEST_PAUSE);
  }
}
