package io.anabranch.net.tcp;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.channel.DefaultEventLoop;
import io.netty.util.concurrent.ScheduledFuture;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UnhurriedTasksTest {
  @Test
  void aTaskRunsAlthoughItsCallerIsHeldUpPastTheTimer() throws InterruptedException {
    var thread =
        new DefaultEventLoop() {
          @Override
          public ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
            ScheduledFuture<?> timer = super.schedule(task, delay, unit);
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200));
            return timer;
          }
        };
    var ran = new CountDownLatch(1);

    new UnhurriedTasks(thread).execute(ran::countDown);

    assertThat(ran.await(20, SECONDS)).isTrue();
    thread.shutdownGracefully(0, 1, SECONDS).await();
  }
}
