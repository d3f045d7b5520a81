package io.anabranch.catalog.drive;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.api.MergeStatus.SlowestShard;
import io.anabranch.catalog.drive.Forecast.Estimate;
import io.anabranch.protocol.BranchRequests.MirrorReport;
import io.anabranch.protocol.Misfit;
import io.anabranch.protocol.SwitchRequests.Phase;
import io.anabranch.protocol.SwitchRequests.Progress;
import io.anabranch.protocol.SwitchRequests.Wait;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ForecastTest {
  private static final Progress READY = Progress.of(Phase.READY, null);
  private final Forecast forecast = new Forecast();

  @Test
  void goesByTheShardThatWillEndLastAndNotByTheOneThatHasDoneLeast() {
    at(0, done(0), done(0.5));
    assertThat(at(8, done(0.5), done(0.625))).contains(estimate(1, 0.625, 24.0));
    assertThat(at(9, READY, READY)).isEmpty();
  }

  @Test
  void promisesNoTimeOnceAShardHasStopped() {
    at(0, done(0), done(0));
    at(1, done(0.125), done(0.875));
    at(10, done(0.25), done(0.875));
    assertThat(at(20, done(0.5), done(0.875))).contains(estimate(1, 0.875, null));
  }

  @Test
  void keepsWhatItKnewThroughAChangeOfLeaderAndStartsOverWhenAShardGoesBack() {
    at(0, READY, done(0.25));
    at(2, READY, done(0.5));
    assertThat(at(3, READY, Progress.of(Phase.BUILDING, null))).contains(estimate(1, 0.5, 4.0));
    at(4, READY, done(0.125));
    assertThat(at(5, READY, done(0.25))).contains(estimate(1, 0.25, 6.0));
  }

  @Test
  void aCopyEndsWithItsSlowestShardHoweverMuchTheOthersHaveDone() {
    forecast.updateCopies(List.of(copied(0), copied(0), copied(0)), 0);
    Estimate estimate =
        forecast
            .updateCopies(
                List.of(copied(100), copied(25), copied(90)), Duration.ofSeconds(10).toNanos())
            .orElseThrow();
    assertThat(estimate.slowest().shard()).isEqualTo(1);
    assertThat(estimate.secondsLeft()).isEqualTo(30.0);
    var failing = new MirrorReport(false, 25, 100, 0, 0, "cannot reach production", null);
    assertThat(
            forecast.updateCopies(
                List.of(copied(100), failing, copied(95)), Duration.ofSeconds(11).toNanos()))
        .isEmpty();
  }

  private static MirrorReport copied(int percent) {
    return new MirrorReport(percent == 100, percent, 100, 0, 0, null, null);
  }

  private Optional<Estimate> at(int second, Progress... shards) {
    return forecast.update(List.of(shards), Duration.ofSeconds(second).toNanos());
  }

  private static Progress done(double share) {
    return new Progress(
        Phase.BUILDING, 0, 0, 0, Misfit.Listing.NONE, 0, 0, null, new Wait(share, "a replica"));
  }

  private static Estimate estimate(int shard, double done, Double secondsLeft) {
    return new Estimate(new SlowestShard(shard, done, "a replica"), secondsLeft);
  }
}
