package io.anabranch.base.budget;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleProcessorsTest {
  @TempDir Path proc;

  @Test
  void onlyTheProcessorsThatItMayRunOnCount() throws IOException {
    Files.createDirectory(proc.resolve("self"));
    Files.writeString(proc.resolve("self/status"), "Name:\tjava\nCpus_allowed_list:\t0,2-3\n");
    var idle = new IdleProcessors(proc);
    writeTicks(0);
    assertThat(idle.get()).isEqualTo(Unused.ALL_IDLE);
    writeTicks(10);
    assertThat(idle.get()).isEqualTo(new Unused(0.5, 1.0 / 6));
  }

  @Test
  void aSystemThatDoesNotSayCountsAsIdle() {
    assertThat(new IdleProcessors(proc).get()).isEqualTo(Unused.ALL_IDLE);
  }

  /**
   * Of the three, one is busy and half of that nice, one waits for the disk, and the host takes
   * half of the last.
   */
  private void writeTicks(int ticks) throws IOException {
    Files.writeString(
        proc.resolve("stat"),
        """
        cpu  1 1 1 1 1 1 1 1 0 0
        cpu0 %2$d %2$d 0 7 0 0 0 0 0 0
        cpu1 0 0 0 %1$d 0 0 0 0 0 0
        cpu2 0 0 0 7 %1$d 0 0 0 0 0
        cpu3 0 0 0 %2$d 0 0 0 %2$d 0 0
        intr 5 0 0
        """
            .formatted(ticks, ticks / 2));
  }
}
