package io.anabranch.net;

import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;

/**
 * How far one group had come when it last answered a caller that keeps what it learns. Each request
 * carries that, and a group that has lost it refuses with {@link CallException.HistoryLost}.
 */
public final class Witness {
  private final AtomicReference<Mark> latest = new AtomicReference<>(Mark.START);

  public Mark latest() {
    return Objects.requireNonNull(latest.get());
  }

  public void saw(Mark mark) {
    latest.accumulateAndGet(mark, (known, shown) -> shown.isAfter(known) ? shown : known);
  }
}
