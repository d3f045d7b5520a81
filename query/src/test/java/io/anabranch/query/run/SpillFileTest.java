package io.anabranch.query.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SqlException;
import io.anabranch.base.SqlState;
import io.anabranch.model.expr.Environment;
import io.anabranch.model.type.Type;
import io.anabranch.model.type.Zone;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SpillFileTest {
  @Test
  void aSpillStopsBeforeItFillsTheDisk(@TempDir Path folder) {
    var free = new AtomicLong(516L << 20);
    RowSource rows =
        RowSource.of(Collections.nCopies(10_000, List.<Object>of("x".repeat(1020))))
            .map(row -> {
              free.addAndGet(-1024);
              return row;
            });
    try (var execution = new Execution(new Host(folder, free), new ParameterSlots(0), List.of())) {
      assertThatThrownBy(() -> SpillFile.of(execution, List.of(Type.TEXT), rows).close())
          .isInstanceOfSatisfying(
              SqlException.class, e -> assertThat(e.state()).isEqualTo(SqlState.DISK_FULL));
    }
    assertThat(free.get() >> 20).isBetween(510L, 511L);
  }

  private record Host(Path scratch, AtomicLong free) implements Execution.Host {
    @Override
    public long freeScratchBytes() {
      return free.get();
    }

    @Override
    public Environment environment() {
      return Environment.DEFAULT;
    }

    @Override
    public Zone zone() {
      return environment().zone();
    }

    @Override
    public MemoryBudget memory() {
      return new MemoryBudget(0);
    }

    @Override
    public long nanos() {
      return 0;
    }

    @Override
    public void checkCancelled() {}

    @Override
    public void yieldAndCheck() {}

    @Override
    public void close() {}
  }
}
