package io.anabranch.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.anabranch.base.Loop;
import io.anabranch.store.rocks.Rocks;
import io.anabranch.store.rocks.Tuning;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreLoopTest {
  /** Runs tasks on the caller's thread, so that a failure reaches the test and stops no process. */
  private static final class CallersLoop implements Loop {
    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
  }

  @Test
  void aStepThatAClosingStoreRefusesIsDropped(@TempDir Path folder) throws InterruptedException {
    try (var tuning = new Tuning(4 << 20, 16 << 20, false);
        var rocks = new Rocks(folder, tuning, Rocks.Use.SERVE)) {
      Thread closer = Thread.ofPlatform().unstarted(rocks::close);
      var viewed = new AtomicBoolean();
      new StoreLoop(new CallersLoop(), rocks)
          .execute(() -> {
            closer.start();
            while (closer.getState() != Thread.State.WAITING) {
              Thread.onSpinWait();
            }
            rocks.view().close();
            viewed.set(true);
          });
      closer.join();
      assertThat(viewed).isFalse();
    }
  }
}
