package io.anabranch.store.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import org.junit.jupiter.api.Test;

class BuildMemoryTest {
  @Test
  void buildsShareTheRoomForLongKeysAndShortKeysNeedNone() {
    var memory = new BuildMemory(30_000);
    Bytes key = Bytes.wrap(new byte[20_000]);
    try (var first = memory.share();
        var second = memory.share()) {
      first.keep(key);
      assertThatThrownBy(() -> second.keep(key)).hasMessageContaining("long keys");
      assertThat(second.keep(Bytes.wrap(new byte[1_000])).length()).isEqualTo(1_000);
    }
    assertThat(memory.share().keep(key)).isEqualTo(key);
  }
}
