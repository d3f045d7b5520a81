package io.anabranch.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FirstCompilingTest {
  @Test
  void itEndsOnlyOnceALoadHasComeAndIsCompiled() {
    assertThat(FirstCompiling.hasEnded(4_000, 4_000)).as("idle since the start").isFalse();
    assertThat(FirstCompiling.hasEnded(14_000, 15_500)).as("still compiling").isFalse();
    assertThat(FirstCompiling.hasEnded(17_000, 17_100)).isTrue();
  }
}
