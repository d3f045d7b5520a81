package io.anabranch.branching.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.anabranch.base.Bytes;
import io.anabranch.base.Scheduler;
import io.anabranch.branching.log.FeedRequests;
import io.anabranch.branching.log.LogRun;
import io.anabranch.branching.log.LogTail;
import io.anabranch.shard.role.Wholeness;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  private Duration now = Duration.ZERO;
  private final Freshness freshness =
      new Freshness(
          Reflection.newProxy(
              Scheduler.class,
              (_, method, _) -> method.getName().equals("nanos") ? now.toNanos() : now.toMillis()));

  @Test
  void aBranchThatStandsStillLagsThoughTheLogsTimesAreDaysAhead() {
    var paused = new LogTail(4, 0, Duration.ofDays(3).toMillis());
    for (int position = 4; position <= 5_005; position++) {
      now = now.plusSeconds(1);
      freshness.heard(
          new FeedRequests.LogPage(1, position, 0, new LogRun(Bytes.EMPTY), Wholeness.WHOLE),
          List.of(),
          position);
    }
    // Old sightings are thinned out, so the lag may read somewhat low, and never high.
    assertThat(freshness.lagMillis(paused, false)).isBetween(4_500_000L, 5_000_000L);
  }
}
