package io.anabranch.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SaturationTest {
  private Saturation saturation = new Saturation();

  @Test
  void backgroundWorkGivesWayFirstAndTheLimitEndsWithTheRefusals() {
    assertThat(lowestLimit(10, _ -> look(2000, 300))).isEqualTo(Saturation.NO_LIMIT);
    assertThat(saturation.isNear()).isTrue();
    assertThat(lowestLimit(10, _ -> look(2000, 300))).isBetween(299, 300);

    lowestLimit(9, _ -> look(10, 300));
    assertThat(saturation.limitAfter(look(2000, 300))).isEqualTo(Saturation.NO_LIMIT);
    assertThat(saturation.isNear()).isFalse();
  }

  @Test
  void fewerTransactionsAreAcceptedTheMoreStepsEachHas() {
    int limit =
        lowestLimit(
            20,
            _ -> {
              saturation.began(300);
              return look(3000, 900);
            });

    assertThat(limit).isBetween(299, 300);
  }

  @Test
  void aBurstMayTakeLongToDrain() {
    assertUnlimited(i -> look(4000 - 30 * i, 30));
  }

  @Test
  void aStallIsNoSaturation() {
    assertUnlimited(i -> look(100 * i, 0));
  }

  @Test
  void fewClientsMayWaitForAnyTime() {
    assertUnlimited(_ -> look(256, 1));
  }

  @Test
  void manyClientsMayWaitForASlowDisk() {
    assertUnlimited(_ ->
        new Saturation.Look(
            ShardTerm.TICK, 2000, 250, false, Duration.ofMillis(400), false, false));
  }

  @Test
  void writesBehindAFollowersFullWindowMayWaitForOverFourSyncs() {
    assertUnlimited(_ ->
        new Saturation.Look(
            ShardTerm.TICK, 1100, 125, false, Duration.ofMillis(200), false, false));
  }

  @Test
  void anExcusedBacklogDoesNotCount() {
    assertUnlimited(
        i -> new Saturation.Look(ShardTerm.TICK, 2000, 250, false, Duration.ZERO, i < 90, false));
  }

  @Test
  void theUsualLoadOnlyMakesBackgroundWorkGiveWay() {
    assertUnlimited(
        _ -> new Saturation.Look(ShardTerm.TICK, 2000, 250, false, Duration.ZERO, false, true));
    assertThat(saturation.isNear()).isTrue();
  }

  @Test
  void aSuccessorHasASecondToWorkOffItsBacklog() {
    saturation = Saturation.inherited();
    var excused = new Saturation.Look(ShardTerm.TICK, 2000, 250, false, Duration.ZERO, true, false);
    assertThat(lowestLimit(9, _ -> excused)).isEqualTo(Saturation.NO_LIMIT);
    assertThat(saturation.limitAfter(excused)).isBetween(249, 250);
  }

  private void assertUnlimited(IntFunction<Saturation.Look> looks) {
    assertThat(lowestLimit(100, looks)).isEqualTo(Saturation.NO_LIMIT);
  }

  private int lowestLimit(int count, IntFunction<Saturation.Look> looks) {
    return IntStream.range(0, count)
        .mapToObj(looks)
        .mapToInt(saturation::limitAfter)
        .min()
        .orElseThrow();
  }

  private static Saturation.Look look(int backlog, int done) {
    return new Saturation.Look(ShardTerm.TICK, backlog, done, false, Duration.ZERO, false, false);
  }
}
