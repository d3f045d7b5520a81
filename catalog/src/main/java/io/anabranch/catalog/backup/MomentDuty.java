package io.anabranch.catalog.backup;

import io.anabranch.base.SqlException;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.net.CallException;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentMaker;
import io.anabranch.protocol.MomentRequests;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Fixes a moment in each second in which production is written, and has production keep it, so that
 * a branch can be taken back there.
 */
public record MomentDuty(Leader leader) {
  private static final Duration PERIOD = Duration.ofSeconds(1);

  /** Runs until the term ends. */
  public void run() {
    var maker = new MomentMaker(leader.production().router(), leader.scheduler());
    Optional<Moment> kept = Optional.empty();
    while (leader.term().isActive()) {
      CompletableFuture<Void> next = leader.scheduler().after(PERIOD);
      try {
        if (leader.term().state().production().current().version() > 0) {
          kept.ifPresentOrElse(maker::beginIfChanged, maker::begin);
        }
        for (Moment moment : maker.takeSealed()) {
          leader
              .production()
              .ask(MomentRequests.Keep.SHARD, new MomentRequests.Keep(moment.withoutCounters()));
          kept = Optional.of(moment);
        }
      } catch (CallException | SqlException _) {
        // A shard that is down or refuses is reported elsewhere, and this second has no moment.
      }
      leader.scheduler().await(next);
    }
  }
}
