package io.anabranch.base.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SystemScheduler;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class BuffersTest {
  private final Buffers buffers = new Buffers(new SystemScheduler(), 80_000);

  private Buffers.Loan<Long> readUnlessItWaits(long bytes) {
    return buffers.read(
        () -> bytes,
        length -> length,
        () -> {
          throw new CancellationException("it waited");
        });
  }

  @Test
  void nothingIsReadWhileEarlierPagesHoldAllTheRoom() {
    try (var _ = readUnlessItWaits(1_000)) {
      try (var _ = readUnlessItWaits(1_000_000)) {
        assertThatThrownBy(() -> readUnlessItWaits(1)).hasMessage("it waited");
      }
      readUnlessItWaits(1).close();
    }
  }

  @Test
  void whileClientsHoldTheirWholeBudgetOnePageIsLent() {
    buffers.takeFrom(bytes -> assertThat(bytes).isZero(), () -> 0);
    try (var _ = readUnlessItWaits(1)) {
      assertThatThrownBy(() -> readUnlessItWaits(1)).hasMessage("it waited");
    }
  }

  @Test
  void pagesThatPileUpAreChargedToTheClientsAccountAsFarAsItHasRoom() {
    var charged = new AtomicLong();
    buffers.takeFrom(charged::addAndGet, () -> 8_000 - charged.get());
    try (var _ = readUnlessItWaits(1_000)) {
      assertThat(charged).hasValue(0);
      try (var _ = readUnlessItWaits(100)) {
        assertThat(charged.get()).isBetween(5_500L, 6_000L);
        try (var _ = readUnlessItWaits(1_000_000)) {
          assertThat(charged).hasValue(8_000);
        }
      }
    }
    assertThat(charged).hasValue(0);
  }

  @Test
  void pagesOfUnknownSizeAreReadInTurnAndAFailedReadFreesItsTurn() {
    assertThatThrownBy(() -> buffers.read(() -> readUnlessItWaits(1), _ -> 0, () -> {}))
        .hasMessage("it waited");
    readUnlessItWaits(1).close();
  }
}
