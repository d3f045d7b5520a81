package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompiledPoolTest {
  private final CompiledPool pool = new CompiledPool(100);
  private final CompiledPool.Cache<String, Integer> one = pool.newCache();
  private final CompiledPool.Cache<String, Integer> other = pool.newCache();

  @Test
  void cachesShareOneLimitAndNoValues() {
    one.put("a", 1, 40);
    other.put("a", 2, 40);
    assertThat(one.get("a")).isEqualTo(1);

    other.put("b", 3, 40);
    assertThat(one.get("a")).isNull();
    assertThat(other.get("a")).isEqualTo(2);
    assertThat(other.get("b")).isEqualTo(3);
  }

  @Test
  void replacedClearedAndOversizedValuesTakeNoRoom() {
    one.put("old", 1, 50);
    other.put("a", 2, 50);
    other.put("a", 3, 50);
    other.clear();
    other.put("huge", 4, 51);
    other.put("b", 5, 50);

    assertThat(one.get("old")).isEqualTo(1);
    assertThat(other.get("a")).isNull();
    assertThat(other.get("huge")).isNull();
    assertThat(other.get("b")).isEqualTo(5);
  }
}
