package io.anabranch.shard.switching;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReplicaSurveyTest {
  @Test
  void aLongWaitAsksSeldomAndIsMadeLittleLongerByThat() {
    Duration pause = Duration.ofMillis(2);
    int asks = 0;
    for (long waited = 0; waited < 60_000; waited += pause.toMillis(), asks++) {
      pause = ReplicaSurvey.longer(pause);
      assertThat(pause.toMillis()).isLessThanOrEqualTo(50 + waited / 8);
    }
    assertThat(asks).isLessThan(150);
  }
}
