package io.anabranch.branching.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrialScheduleTest {
  private static final long SPEED = 1 << 20;

  @Test
  void aLongCopyAtASteadySpeedTriesAgainAtGrowingIntervals() {
    assertThat(trialsOfACopyOf(2500))
        .containsExactly(0, 11, 32, 73, 154, 315, 636, 1237, 1838, 2439);
  }

  @Test
  void aShortCopyTriesOnceAndAVeryShortOneNever() {
    assertThat(trialsOfACopyOf(60)).containsExactly(0);
    assertThat(trialsOfACopyOf(5)).isEmpty();
  }

  /** Returns the seconds at which a copy makes a trial, if only the first is prompted. */
  private static List<Integer> trialsOfACopyOf(int seconds) {
    var schedule = new TrialSchedule();
    return IntStream.range(0, seconds)
        .filter(second -> schedule.isDue(SPEED, (seconds - second) * SPEED, second == 0))
        .boxed()
        .toList();
  }
}
