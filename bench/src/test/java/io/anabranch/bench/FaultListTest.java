package io.anabranch.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.bench.cycle.Timeline.Phase;
import io.anabranch.bench.cycle.Timeline.Role;
import org.junit.jupiter.api.Test;

/** A list of faults loads as editors save it, or the error names the line. */
class FaultListTest {
  @Test
  void readsAListWithAByteOrderMarkAndCarriageReturns() {
    assertThat(FaultList.parse("\uFEFF10 12.5 power loss\r\n\r\n20\t21\tpartition"))
        .containsExactly(
            new Phase("power loss", Role.OTHER, 10_000, 12_500, 0),
            new Phase("partition", Role.OTHER, 20_000, 21_000, 0));
  }

  @Test
  void namesABadLine() {
    assertThatThrownBy(() -> FaultList.parse("noon 12 power loss"))
        .hasMessageContaining("noon 12 power loss");
    assertThatThrownBy(() -> FaultList.parse("12 10 partition"))
        .hasMessageContaining("ends before it starts");
  }
}
