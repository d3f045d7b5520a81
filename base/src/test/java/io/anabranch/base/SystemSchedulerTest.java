package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SystemSchedulerTest {
  private static final int TASKS = Runtime.getRuntime().availableProcessors() + 1;
  private static final CountDownLatch ARRIVED = new CountDownLatch(TASKS);

  /** It is ready only once every task is running, as a class's lock may wait for any of them. */
  private static final class Awaited {
    static final boolean MET =
        Uninterruptibles.awaitUninterruptibly(ARRIVED, Duration.ofMinutes(1));
  }

  @Test
  void onlyAnErrorInAVitalTaskStopsTheProcess() {
    List<String> halted = new CopyOnWriteArrayList<>();
    var scheduler = new SystemScheduler((name, _) -> halted.add(name));
    Supplier<Boolean> broken =
        () -> {
          throw new NoClassDefFoundError("of a test");
        };

    for (var task :
        List.of(scheduler.spawn("query", broken), scheduler.spawnVital("feed", broken))) {
      assertThatThrownBy(() -> scheduler.await(task)).isInstanceOf(NoClassDefFoundError.class);
    }

    assertThat(halted).containsExactly("feed");
    scheduler.shutDown();
  }

  @Test
  void moreTasksThanProcessorsCanWaitForOneClass() {
    var scheduler = new SystemScheduler();
    var tasks =
        IntStream.range(0, TASKS)
            .mapToObj(_ ->
                scheduler.spawn(
                    "task",
                    () -> {
                      ARRIVED.countDown();
                      return Awaited.MET;
                    }))
            .toList();

    assertThat(tasks).map(scheduler::await).containsOnly(true);
    scheduler.shutDown();
  }
}
