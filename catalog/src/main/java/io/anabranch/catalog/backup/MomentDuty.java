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
 * a branch can be taken back there.
 */
public final class MomentDuty {
  private static final Duration PERIOD = Duration.ofSeconds(1);
  private static final Duration LONG_IDLE = Duration.ofSeconds(5);

  private final Leader leader;
  private final MomentMaker maker;
  private @Nullable Moment kept;
  private Instant idleUntil = Instant.EPOCH;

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

  /** The end of an idle spell is kept too, which tells it from an outage by this clock alone. */
  private void look() {
    Instant now = Instant.ofEpochMilli(leader.scheduler().epochMillis());
    if (kept == null) {
      maker.begin();
    } else if (!maker.beginIfChanged(kept)) {
      idleUntil = now;
    } else if (idleUntil.isAfter(kept.time().plus(LONG_IDLE))) {
      keep(kept.at(idleUntil));
    }
  }

  private void keep(Moment moment) {
    leader
        .production()
        .ask(MomentRequests.Keep.SHARD, new MomentRequests.Keep(moment.withoutCounters()));
    kept = moment;
    idleUntil = moment.time();
  }
}
