package io.anabranch.branching.seed;

import com.google.common.collect.Comparators;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.net.NodeId;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Asks for one more checkpoint beside a copy, at growing intervals. That costs production a flush,
 * which a copy that is nearly done cannot repay. It is for the copy's task.
 */
final class SecondLender {
  private static final Duration RUN_UP = Duration.ofSeconds(1);

  /** The checkpoint, the files that are sent twice and the seam take about 3 s of that. */
  private static final long LEAST_SECONDS_LEFT = 5;

  /** Few links bring so much in that time, so the copy does not wait to learn its pace. */
  private static final long LARGE_BYTES = 1 << 30;

  private static final Duration FIRST_PAUSE = Duration.ofSeconds(2);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(5);

  private final Scheduler scheduler;
  private final Lenders lenders;
  private @Nullable CompletableFuture<Optional<FeedRequests.Checkpoint>> asked;
  private Duration pause = FIRST_PAUSE;
  private long dueNanos;

  SecondLender(Scheduler scheduler, Lenders lenders) {
    this.scheduler = scheduler;
    this.lenders = lenders;
    dueNanos = scheduler.nanos();
  }

  /** Notes that the copy is only just getting under way, so that its pace is not yet known. */
  void awaitRunUp(long bytesLeft) {
    putOff(bytesLeft < LARGE_BYTES ? RUN_UP : Duration.ZERO);
  }

  private void putOff(Duration least) {
    long now = scheduler.nanos();
    dueNanos = now + Math.max(dueNanos - now, least.toNanos());
  }

  /** Asks a follower that is none of these, if that is due. */
  void want(Set<NodeId> others, @Nullable Long secondsLeft) {
    if (asked == null
        && scheduler.nanos() - dueNanos >= 0
        && (secondsLeft == null || secondsLeft >= LEAST_SECONDS_LEFT)) {
      asked =
          scheduler
              .spawn("second-lender", () -> lenders.leaseOnFollower(others))
              .exceptionally(_ -> Optional.empty());
    }
  }

  /** Returns each answer once. */
  Optional<FeedRequests.Checkpoint> take() {
    if (asked == null || !asked.isDone()) {
      return Optional.empty();
    }
    Optional<FeedRequests.Checkpoint> answer = asked.resultNow();
    asked = null;
    putOff(pause);
    pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE);
    return answer;
  }

  void cancel() {
    if (asked != null) {
      asked.thenAccept(answer -> answer.ifPresent(lenders::release));
      asked = null;
    }
  }
}
