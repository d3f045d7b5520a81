package io.anabranch.cli;

import io.anabranch.api.Operation;
import io.anabranch.api.config.CommandContext;
import java.time.Duration;

/** Shows rows or bytes, the rate and the time left on standard error. */
final class ProgressBar implements CommandContext.Progress {
  private static final int WIDTH = 24;
  private static final String CLEAR_LINE = "\r\u001b[K";

  /** The launcher tests standard error, which Java cannot. */
  private static final boolean TERMINAL = Boolean.getBoolean("anabranch.terminal");

  private static final long INTERVAL_NANOS = Duration.ofMillis(TERMINAL ? 100 : 5000).toNanos();

  private String activity = "";
  private long startNanos;
  private long startDone;
  private long shownNanos;

  @Override
  public synchronized void update(String newActivity, long done, long total, Operation.Unit unit) {
    long now = System.nanoTime();
    if (!newActivity.equals(activity)) {
      activity = newActivity;
      startNanos = now;
      startDone = done;
    } else if (now - shownNanos < INTERVAL_NANOS) {
      return;
    }
    shownNanos = now;
    String line =
        Words.plain(activity)
            + measure(
                done,
                total,
                unit,
                now == startNanos ? 0 : (done - startDone) * 1e9 / (now - startNanos));
    System.err.print(TERMINAL ? CLEAR_LINE + line : line + "\n");
  }

  @Override
  public synchronized void close() {
    if (TERMINAL) {
      System.err.print(CLEAR_LINE);
    }
  }

  private static String measure(long done, long total, Operation.Unit unit, double rate) {
    var text = new StringBuilder();
    if (total > 0) {
      double share = Math.clamp((double) done / total, 0, 1);
      int filled = (int) (share * WIDTH);
      text.append(" [")
          .repeat('#', filled)
          .repeat('.', WIDTH - filled)
          .append("] ")
          .append((int) (share * 100))
          .append('%');
    }
    if (done > 0) {
      text.append("  ").append(amount(done, unit));
    }
    if (rate > 0) {
      text.append(", ").append(amount((long) rate, unit)).append("/s");
    }
    if (rate > 0 && total > done) {
      text.append(", ").append(Words.seconds((total - done) / rate)).append(" left");
    }
    return text.toString();
  }

  private static String amount(long count, Operation.Unit unit) {
    return unit == Operation.Unit.BYTES ? Words.bytes(count) : Words.count(count) + " rows";
  }
}
