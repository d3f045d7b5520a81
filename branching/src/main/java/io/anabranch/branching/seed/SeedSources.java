package io.anabranch.branching.seed;

import io.anabranch.base.Scheduler;
import io.anabranch.branching.seed.SeedRequests.Answer;
import io.anabranch.branching.seed.SeedRequests.Holding;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides where a replica gets a seed that the log has adopted without it: from a peer's files,
 * else in a snapshot, else from production's checkpoint. It goes on without the rows only if every
 * replica says that it has none, since a silent one may hold rows that cannot be made again. Only a
 * {@link SeedWitness} can rule that out.
 */
final class SeedSources {
  /** What to do next. */
  sealed interface Step {}

  /** Copies the files. */
  record Copy(NodeId source) implements Step {}

  /** Lets an earlier replica finish first, which makes a majority in half the time. */
  record AwaitTurn() implements Step {}

  /** Asks the leader for a snapshot. */
  record TakeSnapshot() implements Step {}

  /** Waits for replicas that may have the rows. */
  record AwaitPeers(List<NodeId> silent) implements Step {}

  /** Adopts the seed without its rows. */
  record GoWithout() implements Step {}

  /** A silent replica has this long to come back, since its copy saves a new one. */
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  /** These take half a minute. A peer that has the rows lends a snapshot only once it leads. */
  private static final int MOST_WAITS_FOR_AN_OFFER = 60;

  private final Scheduler scheduler;
  private final List<NodeId> peers;
  private final List<NodeId> before;
  private final NodeId lender;
  private final Map<NodeId, Progress> progress = new HashMap<>();
  private final Set<NodeId> spoiled = new HashSet<>();
  private final Set<NodeId> failed = new HashSet<>();
  private @Nullable Long waitsSinceNanos;
  private int waitsForAnOffer;

  SeedSources(Scheduler scheduler, List<NodeId> peers, List<NodeId> before, NodeId lender) {
    this.scheduler = scheduler;
    this.peers = peers;
    this.before = before;
    this.lender = lender;
  }

  /** Passes a source over until all others have been tried. */
  void failed(NodeId source) {
    failed.add(source);
  }

  /** Passes a source over for good, since its files arrived damaged. */
  void spoiled(NodeId source) {
    spoiled.add(source);
  }

  /** Notes that a snapshot is on its way. */
  void snapshotComes() {
    waitsForAnOffer = 0;
  }

  Step next(Map<NodeId, Answer> answers) {
    Step step = nextOfFiles(answers);
    if (step.equals(new Copy(lender)) && awaitsSnapshot(answers)) {
      failed.clear();
      return new TakeSnapshot();
    }
    return step;
  }

  /** Takes any files before a snapshot, even production's. */
  Step nextOfFiles(Map<NodeId, Answer> answers) {
    if (isDeleted(answers)) {
      return new GoWithout();
    }
    boolean leaderIsCopying =
        answers.values().stream().anyMatch(Answer::canServe)
            && answers.values().stream().noneMatch(Answer::hasRows);
    if (leaderIsCopying) {
      // A peer that only waits for the leader has not stopped.
      progress.clear();
      return new AwaitTurn();
    }
    if (before.stream().anyMatch(peer -> isCopying(peer, answers))) {
      return new AwaitTurn();
    }
    // The last in the list is the least likely to lead, and so has the most time to spare.
    for (NodeId peer : peers.reversed()) {
      Answer answer = answers.get(peer);
      if (answer != null && answer.holding() == Holding.FILES && isUsable(peer)) {
        return new Copy(peer);
      }
    }
    if (isUsable(lender)) {
      return new Copy(lender);
    }
    failed.clear();
    if (answers.values().stream().anyMatch(Answer::hasRows)) {
      return new TakeSnapshot();
    }
    List<NodeId> silent = peers.stream().filter(peer -> !answers.containsKey(peer)).toList();
    return silent.isEmpty() ? new GoWithout() : new AwaitPeers(silent);
  }

  /** A snapshot would link the very files that have arrived damaged from its lender. */
  private boolean awaitsSnapshot(Map<NodeId, Answer> answers) {
    return answers.entrySet().stream()
            .anyMatch(answer -> answer.getValue().hasRows() && !spoiled.contains(answer.getKey()))
        && waitsForAnOffer++ < MOST_WAITS_FOR_AN_OFFER;
  }

  /** Notes a wait for silent peers, and returns true each time that it has lasted long enough. */
  boolean losesPatience() {
    long now = scheduler.nanos();
    long since = Objects.requireNonNullElse(waitsSinceNanos, now);
    boolean isLost = now - since >= PATIENCE.toNanos();
    waitsSinceNanos = isLost ? now : since;
    return isLost;
  }

  static boolean isDeleted(Map<NodeId, Answer> answers) {
    return answers.values().stream().anyMatch(answer -> answer.holding() == Holding.DELETED);
  }

  private boolean isUsable(NodeId source) {
    return !failed.contains(source) && !spoiled.contains(source);
  }

  private boolean isCopying(NodeId peer, Map<NodeId, Answer> answers) {
    Answer answer = answers.get(peer);
    if (answer == null || answer.hasRows()) {
      return false;
    }
    Progress known = progress.computeIfAbsent(peer, _ -> new Progress(scheduler));
    known.reach(answer.bytesCopied());
    return known.moving();
  }
}
