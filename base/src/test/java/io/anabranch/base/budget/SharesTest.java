package io.anabranch.base.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SharesTest {
  private static final long STEP_NANOS = Budget.STEP.toNanos();
  private static final int PROCESSORS = 2;

  private final Shares shares = new Shares(PROCESSORS, 0);

  @Test
  void aBuildThatACopyHasSqueezedStillHoldsTheCopyAtItsFloor() {
    step(0.4);

    assertThat(shares.granted(Priority.BEHIND)).isLessThanOrEqualTo(Shares.floor(Priority.BEHIND));
  }

  @Test
  void workBehindWaitsOutAShortGapAndThenTakesTheMachine() {
    step(2);
    step(0);
    assertThat(shares.granted(Priority.BEHIND)).isLessThanOrEqualTo(Shares.floor(Priority.BEHIND));

    for (int i = 0; i < 10; i++) {
      step(0);
    }
    assertThat(shares.granted(Priority.BEHIND)).isGreaterThanOrEqualTo(PROCESSORS);
  }

  @Test
  void lesserWorkWaitsForABuildOfAMinuteAndGetsItsFloorBesideOneOfHours() {
    for (int i = 0; i < 600; i++) {
      step(2);
    }
    assertThat(shares.isDeferred(Priority.HOUSEKEEPING)).isTrue();
    assertThat(shares.granted(Priority.HOUSEKEEPING))
        .isPositive()
        .isLessThan(Shares.floor(Priority.HOUSEKEEPING) / 2);

    for (int i = 0; i < 600; i++) {
      step(2);
    }
    for (Priority lesser : List.of(Priority.BEHIND, Priority.HOUSEKEEPING)) {
      assertThat(shares.isDeferred(lesser)).isFalse();
      assertThat(shares.granted(lesser)).isEqualTo(Shares.floor(lesser));
    }
  }

  @Test
  void fillsThatArePutOffTrickleByTheShardAndOnlyWhereNoWritesAre() {
    shares.shareAmong(48);
    step(2);
    double ofMany = shares.granted(Priority.BEHIND);
    shares.shareAmong(3);
    step(2);
    assertThat(shares.granted(Priority.BEHIND)).isPositive().isLessThan(ofMany / 4);
    shares.divide(0, 1, false);
    assertThat(shares.granted(Priority.BEHIND)).isEqualTo(ofMany);
  }

  @Test
  void workInBurstsCannotPutOffLesserWorkForEver() {
    for (int burst = 0; burst < 20; burst++) {
      for (int i = 0; i < 130; i++) {
        step(i < 30 ? 0 : 2);
      }
    }
    assertThat(shares.granted(Priority.BEHIND)).isEqualTo(Shares.floor(Priority.BEHIND));
  }

  private void step(double awaitedProcessors) {
    shares.count(Priority.AWAITED, (long) (awaitedProcessors * STEP_NANOS));
    shares.measure(STEP_NANOS);
    shares.divide(PROCESSORS, 1, true);
  }
}
