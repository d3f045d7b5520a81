package io.anabranch.base.budget;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.anabranch.base.SystemScheduler;
import java.util.concurrent.CancellationException;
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
    buffers.stayWithin(() -> 0);
    try (var _ = readUnlessItWaits(1)) {
      assertThatThrownBy(() -> readUnlessItWaits(1)).hasMessage("it waited");
    }
  }

  @Test
  void pagesOfUnknownSizeAreReadInTurnAndAFailedReadFreesItsTurn() {
    assertThatThrownBy(() -> buffers.read(() -> readUnlessItWaits(1), _ -> 0, () -> {}))
        .hasMessage("it waited");
    readUnlessItWaits(1).close();
  }
}
