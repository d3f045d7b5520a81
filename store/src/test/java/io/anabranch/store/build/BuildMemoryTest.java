package io.anabranch.store.build;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.Bytes;
import org.junit.jupiter.api.Test;

class BuildMemoryTest {
  @Test
  void onlyALargeHeapLetsARowGrowPastWhatOneChangeMayMake() {
    BuildMemory.requireRoomForRow(8 << 20, 40 << 20, 100 << 20);
    BuildMemory.requireRoomForRow(70 << 20, 70 << 20, 330 << 20);
    BuildMemory.requireRoomForRow(40 << 20, 70 << 20, 1 << 30);

    assertThatThrownBy(() -> BuildMemory.requireRoomForRow(40 << 20, 70 << 20, 330 << 20))
        .hasMessageContaining("70 MB");
  }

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
