package io.anabranch.shard.term;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.anabranch.base.Loop;
import io.anabranch.base.SystemScheduler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class HoldUpsTest {
  private final CountDownLatch sightings = new CountDownLatch(6);

  @Test
  void aSlowWriteNamesTheTaskThatHeldTheLoop() {
    var scheduler = new SystemScheduler();
    var report = new CompletableFuture<String>();
    var write = new CompletableFuture<Void>();
    try (Loop loop = scheduler.loop("test")) {
      new HoldUps(scheduler, () -> counted(loop.longTask()), report::complete).watch(write);
      loop.execute(this::dawdle);
      loop.execute(() -> write.complete(null));

      assertThat(report)
          .succeedsWithin(Duration.ofSeconds(60))
          .asString()
          .contains("HoldUpsTest.dawdle");
    }
  }

  private Optional<String> counted(Optional<String> task) {
    task.ifPresent(_ -> sightings.countDown());
    return task;
  }

  private void dawdle() {
    var _ = Uninterruptibles.awaitUninterruptibly(sightings, Duration.ofSeconds(30));
  }
}
