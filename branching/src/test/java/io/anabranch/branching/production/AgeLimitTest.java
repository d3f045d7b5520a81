package io.anabranch.branching.production;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class AgeLimitTest {
  private long elapsed;
  private long ahead;

  @Test
  void aJumpAheadCountsOnlyOnceItHasLasted() {
    var limit =
        new AgeLimit(
            Duration.ofSeconds(100), () -> (elapsed + ahead) * 1000, () -> elapsed * 1_000_000_000);
    for (; elapsed < 190; elapsed++) {
      ahead = elapsed < 90 ? 0 : 5000;
      assertThat(limit.oldest().getEpochSecond()).isEqualTo(elapsed - 100);
    }
    elapsed = 200;
    assertThat(limit.oldest().getEpochSecond()).isEqualTo(100);
    assertThat(limit.oldest().getEpochSecond()).isEqualTo(5100);
    ahead = 0;
    assertThat(limit.oldest().getEpochSecond()).isEqualTo(100);
  }
}
