package io.anabranch.catalog.backup;

import io.anabranch.base.SqlException;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.net.CallException;
import io.anabranch.protocol.Moment;
import io.anabranch.protocol.MomentMaker;
import io.anabranch.protocol.MomentRequests;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fixes a moment in each second in which production is written, and has production keep it, so that
 * a branch can be taken back there. While nothing is written it keeps the last one again every few
 * seconds, which tells an idle spell from one that nobody watched.
 */
public final class MomentDuty {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration WHILE_IDLE = Duration.ofSeconds(5);

  private final Leader leader;
  private final MomentMaker maker;
  private @Nullable Moment kept;
  private long keptAtNanos;

  public MomentDuty(Leader leader) {
    this.leader = leader;
    this.maker = new MomentMaker(leader.production().router(), leader.scheduler());
  }

  /** Runs until the term ends. */
  public void run() {
    while (leader.term().isActive()) {
      CompletableFuture<Void> next = leader.scheduler().after(PERIOD);
      try {
        if (leader.term().state().production().current().version() > 0) {
          look();
        }
        maker.takeSealed().forEach(this::keep);
      } catch (CallException | SqlException _) {
        // A shard that is down or refuses is reported elsewhere, and this second has no moment.
      }
      leader.scheduler().await(next);
    }
  }

  private void look() {
    Instant now = Instant.ofEpochMilli(leader.scheduler().epochMillis());
    if (kept == null) {
      maker.begin();
    } else if (!maker.beginIfChanged(kept)
        && leader.scheduler().nanos() - keptAtNanos >= WHILE_IDLE.toNanos()) {
      keep(kept.at(now));
    }
  }

  private void keep(Moment moment) {
    leader
        .production()
        .ask(MomentRequests.Keep.SHARD, new MomentRequests.Keep(moment.withoutCounters()));
    kept = moment;
    keptAtNanos = leader.scheduler().nanos();
  }
}
