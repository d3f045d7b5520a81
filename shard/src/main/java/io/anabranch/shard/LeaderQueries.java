package io.anabranch.shard;

import io.anabranch.base.Scheduler;
import io.anabranch.protocol.ShardRequests.Standing;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Answers those who look for the leader. A replica that does not lead keeps them waiting a little,
 * so that they hear the moment it does. Any thread may ask.
 */
final class LeaderQueries {
  private static final Duration LONGEST_WAIT = Duration.ofMillis(500);
  private static final Standing FOLLOWING = new Standing(false, 0);

  private final Scheduler scheduler;
  private Standing present = FOLLOWING;
  private CompletableFuture<Standing> next = CompletableFuture.completedFuture(FOLLOWING);

  LeaderQueries(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  synchronized CompletableFuture<Standing> ask() {
    if (present.leading()) {
      return CompletableFuture.completedFuture(present);
    }
    if (next.isDone()) {
      var answer = new CompletableFuture<Standing>();
      scheduler.after(LONGEST_WAIT).thenRun(() -> answer.complete(FOLLOWING));
      next = answer;
    }
    return next;
  }

  void startLeading(long term) {
    var standing = new Standing(true, term);
    CompletableFuture<Standing> waiting;
    synchronized (this) {
      present = standing;
      waiting = next;
    }
    waiting.complete(standing);
  }

  synchronized void stopLeading() {
    present = FOLLOWING;
  }
}
