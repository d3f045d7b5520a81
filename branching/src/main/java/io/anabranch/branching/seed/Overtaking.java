package io.anabranch.branching.seed;

import com.google.common.collect.Maps;
import io.anabranch.base.Scheduler;
import io.anabranch.base.budget.Copies;
import io.anabranch.branching.seed.SeedRequests.Answer;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a follower copies a first seed from production beside its leader. It does so
 * once, if its node has finished its own copies and the leader is far behind them. The lead then
 * goes to whichever is ahead. So a slow machine holds a branch up for about twice the usual time at
 * most (journal/stragglers.md). Any thread.
 */
final class Overtaking {
  /** A second copy runs compiled code, and a slow machine is also slow to join its files. */
  private static final double SHARE_OF_OWN_TIME = 2.0 / 3;

  /** Less would go into starting the copy and handing over. */
  private static final long LEAST_SECONDS_LEFT = 3;

  /** If it has had no more bytes than the leader by then, the lender is what is slow. */
  private static final long TRIAL_NANOS = Duration.ofSeconds(4).toNanos();

  private record Start(NodeId leader, long nanos, long ownBytes) {}

  /** A peer's copy, from its first bytes on. */
  private final class PeersCopy {
    final long seenAtNanos = scheduler.nanos();
    long bytes;
    final TimeLeft timeLeft = new TimeLeft(scheduler::nanos, () -> bytesTotal - bytes);

    /** Its first moments say little of its pace. */
    boolean isFarBehind(Duration own) {
      long left = Objects.requireNonNullElse(timeLeft.seconds(), 0L);
      return scheduler.nanos() - seenAtNanos >= own.toNanos() / 2
          && left > LEAST_SECONDS_LEFT
          && left * 1000 >= SHARE_OF_OWN_TIME * own.toMillis();
    }
  }

  private final Scheduler scheduler;
  private final Copies copies;
  private final long bytesTotal;
  private final LongSupplier ownBytes;
  private final long sinceNanos;
  private final Map<NodeId, PeersCopy> copiesOfPeers = new HashMap<>();
  private @Nullable Start start;
  private boolean tried;

  Overtaking(Scheduler scheduler, long bytesTotal, LongSupplier ownBytes) {
    this.scheduler = scheduler;
    this.bytesTotal = bytesTotal;
    this.ownBytes = ownBytes;
    copies = scheduler.budget().copies();
    sinceNanos = scheduler.nanos();
  }

  /** Takes the peers' latest answers, and returns whether the copy begins now. */
  synchronized boolean begins(Map<NodeId, Answer> answers) {
    if (tried || answers.values().stream().anyMatch(this::hasAllBytes)) {
      return false;
    }
    Maps.filterValues(answers, answer -> answer.bytesCopied() > 0)
        .forEach((peer, answer) ->
            copiesOfPeers.computeIfAbsent(peer, _ -> new PeersCopy()).bytes = answer.bytesCopied());
    Map<NodeId, PeersCopy> moving =
        Map.copyOf(Maps.filterValues(copiesOfPeers, copy -> copy.timeLeft.seconds() != null));
    if (moving.size() != 1) {
      return false;
    }
    var leader = moving.entrySet().iterator().next();
    if (copies.timeFor(bytesTotal, sinceNanos).filter(leader.getValue()::isFarBehind).isEmpty()
        || !copies.beginAlone(this)) {
      return false;
    }
    start = new Start(leader.getKey(), scheduler.nanos(), ownBytes.getAsLong());
    tried = true;
    return true;
  }

  /**
   * Takes later answers, and returns whether the copy only takes from what another gets: the
   * leader, or a follower that began at the same moment and whose turn comes first.
   */
  synchronized boolean hinders(Map<NodeId, Answer> answers, List<NodeId> before) {
    if (answers.values().stream().anyMatch(Answer::hasRows)) {
      end();
    }
    Start since = start;
    if (since == null) {
      return false;
    }
    Answer leader = answers.get(since.leader());
    return before.stream()
            .anyMatch(peer -> !peer.equals(since.leader()) && gained(peer, answers) > 0)
        || (leader != null
            && !hasAllBytes(leader)
            && scheduler.nanos() - since.nanos() >= TRIAL_NANOS
            && ownBytes.getAsLong() - since.ownBytes() <= gained(since.leader(), answers));
  }

  /** Returns how many bytes a peer has had since this copy began. */
  private long gained(NodeId peer, Map<NodeId, Answer> answers) {
    Answer now = answers.get(peer);
    PeersCopy then = copiesOfPeers.get(peer);
    return now == null ? 0 : now.bytesCopied() - (then == null ? 0 : then.bytes);
  }

  /** Returns whether the shard may be waiting for this copy. */
  synchronized boolean isUnderWay() {
    return start != null;
  }

  synchronized void end() {
    start = null;
    copies.note(this, false);
  }

  private boolean hasAllBytes(Answer answer) {
    return answer.hasRows() || answer.bytesCopied() >= bytesTotal;
  }
}
