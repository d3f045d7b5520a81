package io.anabranch.shard.txn;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowCostsTest {
  private static final int SLICE = 2_048;
  private final RowCosts costs = new RowCosts();

  @Test
  void rowsOfOneCostFillASlice() {
    assertThat(costs.rowsInSlice(SLICE, 2)).isEqualTo(1_024);
    add(100_000, 14);
    assertThat(costs.rowsInSlice(SLICE, 2)).isEqualTo(128);
  }

  @Test
  void aFewCostlyRowsSlowNoDrain() {
    add(2_000_000, 0);
    add(10, 2_000);
    assertThat(costs.rowsInSlice(SLICE, 2)).isEqualTo(1_024);
  }

  @Test
  void aRunOfCostlyRowsThatTheAverageHidesFitsNoSingleSlice() {
    add(2_000_000, 0);
    add(700, 2_000);
    assertThat(costs.rowsInSlice(SLICE, 2)).isEqualTo(25);
  }

  private void add(int rows, int cost) {
    IntStream.range(0, rows).forEach(_ -> costs.add(cost));
  }
}
