package io.anabranch.branching.seed;

import io.anabranch.base.Failpoints;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogEvent;
import io.anabranch.branching.mirror.Adoption;
import io.anabranch.branching.mirror.MirrorCommand;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.seed.SeedRequests.Answer;
import io.anabranch.net.Done;
import io.anabranch.net.NodeId;
import io.anabranch.net.Request;
import io.anabranch.shard.role.ShardHost;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * On the leader, for one term, watches the other replicas fill in the adopted seed. It keeps
 * production's checkpoint as a second copy until a majority has the seed, and logs that moment. It
 * belongs to the loop unless a method says otherwise.
 */
public final class SeedWatch {
  private static final Duration FIRST_PAUSE = Duration.ofMillis(20);
  private static final Duration LONGEST_PAUSE = Duration.ofMillis(500);
  private static final Duration OWN_COPY_PAUSE = Duration.ofMillis(50);
  private static final Duration RENEWAL = Duration.ofSeconds(10);
  private static final Duration HURRY_LASTS = Duration.ofSeconds(2);

  /** A replica keeps its whole log until it has the seed: this much, or the seed's size if more. */
  private static final long LEAST_BACKLOG_LIMIT = 1L << 30;

  private final ShardHost host;
  private final Supplier<MirrorData> data;
  private final SeedCopier copier;
  private final BiConsumer<NodeId, Request<Done>> tellLender;
  private final AtomicLong backlogBytes = new AtomicLong();
  private @Nullable Round round;
  private boolean stopped;
  private volatile long hurriedUntilNanos;
  private volatile boolean backlogFull;

  /** The watch over one generation. */
  private final class Round {
    final long generation;
    final Progress filling = new Progress(host.scheduler());
    Duration pause = FIRST_PAUSE;
    long renewAtNanos = host.scheduler().nanos();

    Round(long generation) {
      this.generation = generation;
    }
  }

  public SeedWatch(
      ShardHost host,
      Supplier<MirrorData> data,
      SeedCopier copier,
      BiConsumer<NodeId, Request<Done>> tellLender) {
    this.host = host;
    this.data = data;
    this.copier = copier;
    this.tellLender = tellLender;
    hurriedUntilNanos = host.scheduler().nanos();
  }

  public void stateChanged() {
    Adoption adoption = data.get().lost().mirror() ? null : data.get().adoption();
    if (adoption == null) {
      round = null;
      backlogFull = false;
    } else if (round == null || round.generation != adoption.generation()) {
      round = new Round(adoption.generation());
      backlogBytes.set(0);
      backlogFull = false;
      ask(round);
    }
  }

  public void stop() {
    stopped = true;
  }

  /** Says that something waits for a majority to have the seed. Any thread. */
  public void hurry() {
    hurriedUntilNanos = host.scheduler().nanos() + HURRY_LASTS.toNanos();
  }

  /**
   * Returns whether the mirror may pass a swap of production's, and hurries what that waits for. A
   * swap may hold a branch, which would need a rebase if those rows were lost. So it waits for a
   * majority, unless the leader itself is still copying, which can take hours.
   */
  public boolean allows(LogEvent.Swapped swap) {
    if (copier.lacksTables()) {
      return copier.hasTablesOf(swap);
    }
    hurry();
    return data.get().isSecured();
  }

  /** Counts what the feed adds to the log. Any thread. */
  public void logged(int bytes) {
    backlogBytes.addAndGet(bytes);
  }

  /** Returns whether the feed must wait for a replica that is still copying. Any thread. */
  public boolean backlogFull() {
    return backlogFull;
  }

  private @Nullable Adoption watched(Round of) {
    return !stopped && of.equals(round) ? data.get().adoption() : null;
  }

  private void ask(Round of) {
    Adoption adoption = watched(of);
    if (adoption == null) {
      return;
    }
    long now = host.scheduler().nanos();
    if (!adoption.secured() && now - of.renewAtNanos >= 0) {
      of.renewAtNanos = now + RENEWAL.toNanos();
      copier.files().keep(adoption.checkpointId());
      tellLender.accept(
          adoption.lender(), new FeedRequests.RenewCheckpoint(adoption.checkpointId()));
    }
    if (copier.lacksTables()) {
      host.loop().schedule(OWN_COPY_PAUSE, () -> ask(of));
      return;
    }
    boolean awaited =
        (!adoption.secured() && (now - hurriedUntilNanos < 0 || data.get().mirror().seed() != null))
            || backlogBytes.get() > backlogLimit(adoption) / 4;
    copier
        .peers()
        .ask(new SeedRequests.Offer(of.generation, awaited))
        .thenAcceptAsync(answers -> heard(of, answers.values()), host.loop());
  }

  private void heard(Round of, Collection<Answer> answers) {
    Adoption adoption = watched(of);
    if (adoption == null) {
      return;
    }
    long holders = answers.stream().filter(Answer::hasRows).count();
    answers.stream()
        .filter(answer -> !answer.hasRows())
        .forEach(answer -> of.filling.reach(holders * adoption.bytes() + answer.bytesCopied()));
    // A replica whose copy has stopped is no reason to hold up the feed.
    backlogFull =
        holders < answers.size()
            && of.filling.moving()
            && backlogBytes.get() > backlogLimit(adoption);
    if (!adoption.secured() && copier.peers().isMajorityWith(holders)) {
      secure(adoption).whenComplete((_, _) -> askLater(of));
    } else if (holders < copier.peers().all().size()) {
      askLater(of);
    }
  }

  private CompletableFuture<Void> secure(Adoption adoption) {
    Failpoints.reach("seed.securing");
    return host.propose(new MirrorCommand.SeedSecured(adoption.generation()).encode())
        .thenRun(() ->
            tellLender.accept(
                adoption.lender(), new FeedRequests.ReleaseCheckpoint(adoption.checkpointId())));
  }

  /** A small seed is filled in within moments, so the first answers are asked for soonest. */
  private void askLater(Round of) {
    host.loop().schedule(of.pause, () -> ask(of));
    Duration longer = of.pause.plus(FIRST_PAUSE);
    of.pause = longer.compareTo(LONGEST_PAUSE) < 0 ? longer : LONGEST_PAUSE;
  }

  private static long backlogLimit(Adoption adoption) {
    return Math.max(LEAST_BACKLOG_LIMIT, adoption.bytes());
  }
}
