package io.anabranch.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FollowerPaceTest {
  private static final long MILLISECOND = 1_000_000;
  private final FollowerPace pace = new FollowerPace(3);
  private long index;
  private long now;

  private void firstAnswers() {
    now += 10 * MILLISECOND;
    pace.observe(index + 1, index, now);
  }

  private void bothAnswer(int times, long millisApart) {
    for (int i = 0; i < times; i++) {
      firstAnswers();
      now += millisApart * MILLISECOND;
      index++;
      pace.observe(index, index, now);
    }
  }

  @Test
  void followersAreInStepOnlyAfterEnoughCloseAnswersInARow() {
    bothAnswer(2, 1);
    assertThat(pace.inStep(now)).isFalse();
    bothAnswer(1, 1);
    assertThat(pace.inStep(now)).isTrue();
    bothAnswer(1, 3);
    bothAnswer(2, 1);
    assertThat(pace.inStep(now)).isFalse();
    bothAnswer(1, 1);
    assertThat(pace.inStep(now + 1000 * MILLISECOND)).isTrue();
  }

  @Test
  void aFollowerThatStopsAnsweringIsNoticedWithoutItsAnswer() {
    bothAnswer(3, 1);
    firstAnswers();
    assertThat(pace.inStep(now + MILLISECOND)).isTrue();
    assertThat(pace.inStep(now + 3 * MILLISECOND)).isFalse();
  }
}
