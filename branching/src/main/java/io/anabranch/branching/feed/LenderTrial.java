package io.anabranch.branching.feed;

import com.google.common.math.LongMath;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.mirror.MirrorState;
import io.anabranch.branching.seed.SeedCopier;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out whether another production follower would lend a seed sooner. Two replicas hold
 * different files, so leaving a lender means starting again on each table that has not arrived.
 * Only a trial can tell a slow lender or link from a slow receiver, so a long copy makes one as it
 * starts, another whenever its speed has halved, and more by a {@link TrialSchedule}. One task uses
 * it at a time.
 */
final class LenderTrial {
  private static final Logger LOG = LoggerFactory.getLogger(LenderTrial.class);
  private static final Duration RUN_UP = Duration.ofMillis(500);
  private static final Duration WINDOW = Duration.ofSeconds(1);

  /** Speeds measured over one second are rough, so a rival must win clearly. */
  private static final double MARGIN = 0.8;

  /** Writes feel a lender that has come to lead, so it is left unless that loses more than this. */
  private static final double MOST_SECONDS_LOST = 10;

  private static final int PATIENCE_PER_CHANGE = 8;

  private final Scheduler scheduler;
  private final ProductionLink production;
  private final SeedCopier copier;
  private FeedRequests.@Nullable Checkpoint lastWinner;
  private long lastGeneration;
  private int changes;
  private double speedOfLastWinner = Double.POSITIVE_INFINITY;

  LenderTrial(Scheduler scheduler, ProductionLink production, SeedCopier copier) {
    this.scheduler = scheduler;
    this.production = production;
    this.copier = copier;
  }

  /** Watches a copy while this replica leads, and returns a checkpoint that would beat it. */
  Optional<FeedRequests.Checkpoint> watch(MirrorState.Seed seed, BooleanSupplier leading) {
    long total = seed.checkpoint().manifest().totalBytes();
    if (!seed.checkpoint().equals(lastWinner) && seed.generation() != lastGeneration) {
      speedOfLastWinner = Double.POSITIVE_INFINITY;
      changes = 0;
    }
    lastGeneration = seed.generation();
    BooleanSupplier copying = () -> leading.getAsBoolean() && copier.isCopying(seed.generation());
    // A slow disk here looks like a slow lender, so each lender gets longer than the last.
    long runUps = LongMath.saturatedPow(PATIENCE_PER_CHANGE, Math.max(0, changes - 1));
    do {
      scheduler.sleep(RUN_UP);
    } while (--runUps > 0 && copying.getAsBoolean());
    var schedule = new TrialSchedule();
    while (copying.getAsBoolean() && copier.bytesCopied() < total) {
      Optional<FeedRequests.Checkpoint> present = copier.awaitedCheckpoint();
      boolean fetching = copier.isFetching();
      Speedometer alone = new Speedometer(copier.bytesCopied());
      scheduler.sleep(WINDOW);
      // While it flushes or stages, the copy asks its lender for nothing.
      if (!fetching
          || !copier.isFetching()
          || present.isEmpty()
          || !present.equals(copier.awaitedCheckpoint())) {
        continue;
      }
      double speed = alone.read(copier.bytesCopied());
      NodeId lender = present.get().holder();
      boolean sparesLeader =
          production.leads(lender)
              && copier.bytesNeededFrom(present.get()) - (total - copier.bytesCopied())
                  < MOST_SECONDS_LOST * speed;
      boolean prompted = sparesLeader || speed < speedOfLastWinner / 2;
      if (schedule.isDue(speed, total - copier.bytesCopied(), prompted) && copying.getAsBoolean()) {
        speedOfLastWinner = speed;
        Optional<FeedRequests.Checkpoint> rival = production.leaseRival(lender);
        if (rival.isPresent() && (sparesLeader || wins(rival.get(), total, speed))) {
          lastWinner = rival.get();
          changes++;
          return rival;
        }
        rival.ifPresent(copier::dropTrial);
        rival.ifPresent(production::release);
      }
    }
    return Optional.empty();
  }

  /** The copy goes on meanwhile, and what the rival sends is kept if it wins. */
  private boolean wins(FeedRequests.Checkpoint rival, long total, double speedAlone) {
    Failpoints.reach("seed.trial");
    AtomicLong held = new AtomicLong();
    CompletableFuture<Void> fetch =
        copier.tryOut(rival, bytes -> held.accumulateAndGet(bytes, Math::max));
    scheduler.sleep(RUN_UP);
    Speedometer ours = new Speedometer(copier.bytesCopied());
    Speedometer theirs = new Speedometer(held.get());
    scheduler.sleep(WINDOW);
    fetch.cancel(false);
    double speedBeside = ours.read(copier.bytesCopied());
    double speed = Math.max(speedAlone, speedBeside);
    // What the rival took from the copy shows a limit of this machine, which it would have alone.
    double rivalSpeed = theirs.read(held.get()) + speed - speedBeside;
    double secondsLeft = (total - copier.bytesCopied()) / Math.max(1, speed);
    double rivalSeconds = (copier.bytesNeededFrom(rival) - held.get()) / Math.max(1, rivalSpeed);
    boolean wins = held.get() > 0 && rivalSeconds + WINDOW.toSeconds() < MARGIN * secondsLeft;
    speedOfLastWinner = wins ? rivalSpeed : speed;
    LOG.info(
        "The seed comes at {} MB/s, and would come from {} at {} MB/s",
        Math.round(speed / 1e6),
        rival.holder(),
        Math.round(rivalSpeed / 1e6));
    return wins;
  }

  /** Measures bytes a second from its making. */
  private final class Speedometer {
    private final long startNanos = scheduler.nanos();
    private final long startBytes;

    Speedometer(long startBytes) {
      this.startBytes = startBytes;
    }

    double read(long bytes) {
      return Math.max(0, bytes - startBytes) * 1e9 / Math.max(1, scheduler.nanos() - startNanos);
    }
  }
}
