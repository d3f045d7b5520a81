package io.anabranch.shard.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class MemoryAccountTest {
  private static final long MOST = Runtime.getRuntime().maxMemory() * 2 / 5;

  @Test
  void accountsShareOneBudgetThatSmallWorkIsExemptFrom() {
    try (var second = new MemoryAccount()) {
      try (var first = new MemoryAccount()) {
        first.add(MOST);
        assertThatThrownBy(() -> second.add(MOST)).hasMessage("out of memory");
        second.add(1000);
      }
      second.add(MOST);
      assertThat(second.used()).isEqualTo(MOST + 1000);
    }
  }
}
