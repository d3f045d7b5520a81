package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CarriersTest {
  private static final int THREADS = 3 * Runtime.getRuntime().availableProcessors();
  private static final CountDownLatch ARRIVED = new CountDownLatch(THREADS);

  /** It is ready only once every thread has run, as a class's lock may wait for any of them. */
  private static final class Awaited {
    static final boolean MET =
        Uninterruptibles.awaitUninterruptibly(ARRIVED, Duration.ofMinutes(1));
  }

  @Test
  void moreVirtualThreadsThanCarriersCanWaitForOneClass() {
    Carriers.watch();
    var threads =
        IntStream.range(0, THREADS)
            .mapToObj(_ ->
                CompletableFuture.supplyAsync(
                    () -> {
                      ARRIVED.countDown();
                      return Awaited.MET;
                    },
                    Thread::startVirtualThread))
            .toList();
    assertThat(threads).map(CompletableFuture::join).containsOnly(true);
  }
}
