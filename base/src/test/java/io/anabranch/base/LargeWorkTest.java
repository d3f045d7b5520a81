package io.anabranch.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class LargeWorkTest {
  private final LargeWork work = new LargeWork(1 << 20, Long.MAX_VALUE);

  @Test
  void largeWorkWaitsForItsTurnAndSmallWorkDoesNot() throws InterruptedException {
    var ran = new AtomicBoolean();
    var large = new Thread(() -> work.run(() -> ran.getAndSet(handle(1 << 20))));
    work.run(() -> {
      handle(1 << 20);
      handle(2 << 20);
      large.start();
      while (large.isAlive() && large.getState() != Thread.State.WAITING) {
        Thread.onSpinWait();
      }
      assertThat(CompletableFuture.supplyAsync(() -> work.run(() -> handle(1 << 19))).join())
          .isTrue();
      return assertThat(ran).isFalse();
    });

    large.join();
    assertThat(ran).isTrue();
  }

  private static boolean handle(int bytes) {
    LargeWork.expect(bytes);
    return true;
  }

  @Test
  void workThatMustStaySmallIsGivenUpAtItsFirstLargeValue() {
    var work = new LargeWork(1 << 20, Long.MAX_VALUE);
    for (int bytes : new int[] {2 << 20, 100}) {
      String result =
          work.runIfSmall(() -> {
            LargeWork.expect(bytes);
            return "done";
          });
      assertThat(result).isEqualTo(bytes == 100 ? "done" : null);
    }
  }
}
