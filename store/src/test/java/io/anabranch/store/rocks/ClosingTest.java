package io.anabranch.store.rocks;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ClosingTest {
  @TempDir Path folder;

  /** Such a task runs on a shard's loop, where an exception stops the process. */
  @Test
  @Timeout(30)
  void aTaskThatIsRefusedAViewByClosingIsDropped() throws InterruptedException {
    try (Tuning tuning = new Tuning(4 << 20, 16 << 20, false)) {
      Rocks rocks = new Rocks(folder, tuning, Rocks.Use.SERVE);
      Thread closer = Thread.ofPlatform().unstarted(rocks::close);

      rocks.ifOpen(() -> {
        closer.start();
        while (closer.isAlive()) {
          rocks.view().close();
        }
      });

      assertThat(closer.join(Duration.ofSeconds(20))).isTrue();
    }
  }
}
