package io.anabranch.cli;

import io.anabranch.api.MergeStatus;
import io.anabranch.api.Operation;
import io.anabranch.api.config.CommandContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Shows rows or bytes, the rate and the time left on standard error. */
final class ProgressBar implements CommandContext.Progress {
  private static final int WIDTH = 24;
  private static final String CLEAR_LINE = "\r\u001b[K";

  /** The launcher tests standard error, which Java cannot. */
  private static final boolean TERMINAL = Boolean.getBoolean("anabranch.terminal");

  private static final long INTERVAL_NANOS = Duration.ofMillis(TERMINAL ? 100 : 5000).toNanos();

  /** The rate is that of about so long. */
  private static final long PACE_NANOS = Duration.ofSeconds(3).toNanos();

  private record Shown(long nanos, long done) {}

  private final Deque<Shown> shown = new ArrayDeque<>();
  private String activity = "";
  private long shownNanos;

  @Override
  public synchronized void update(String newActivity, long done, long total, Operation.Unit unit) {
    long now = System.nanoTime();
    if (isDue(newActivity, now)) {
      shown.add(new Shown(now, done));
      // The pace of many shards together says nothing about the one that is left.
      while (shown.size() > 2 && now - shown.getFirst().nanos() > PACE_NANOS) {
        shown.removeFirst();
      }
      Shown from = shown.getFirst();
      double rate = now == from.nanos() ? 0 : (done - from.done()) * 1e9 / (now - from.nanos());
      print(measure(done, total, unit, rate));
    }
  }

  @Override
  public void update(Operation step) {
    MergeStatus.SlowestShard slowest = step.slowestShard();
    if (slowest == null) {
      update(step.activity(), step.done(), step.total(), step.unit());
    } else {
      show(
          step.activity(),
          slowest.done(),
          amount(step.done(), step.unit()) + ", " + Reports.outlook(slowest, step.secondsLeft()));
    }
  }

  @Override
  public void update(String newActivity, double share, @Nullable Number secondsLeft) {
    show(
        newActivity,
        share,
        secondsLeft == null
            ? ""
            : Words.seconds(secondsLeft.doubleValue()) + " left on the slowest shard");
  }

  /** Shows work whose share and outlook the server has worked out. */
  synchronized void show(String newActivity, double share, String outlook) {
    if (isDue(newActivity, System.nanoTime())) {
      print((bar(share) + "  " + outlook).stripTrailing());
    }
  }

  private boolean isDue(String newActivity, long now) {
    if (!newActivity.equals(activity)) {
      activity = newActivity;
      shown.clear();
    } else if (now - shownNanos < INTERVAL_NANOS) {
      return false;
    }
    shownNanos = now;
    return true;
  }

  private void print(String figures) {
    String line = Words.plain(activity) + figures;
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
      text.append(bar((double) done / total));
    }
    if (done > 0) {
      text.append("  ").append(amount(done, unit));
    }
    if (rate >= 1) {
      text.append(", ").append(amount((long) rate, unit)).append("/s");
    }
    if (rate > 0 && total > done) {
      text.append(", ").append(Words.seconds((total - done) / rate)).append(" left");
    }
    return text.toString();
  }

  private static String bar(double unclamped) {
    double share = Math.clamp(unclamped, 0, 1);
    int filled = (int) (share * WIDTH);
    return " ["
        + "#".repeat(filled)
        + ".".repeat(WIDTH - filled)
        + "] "
        + (int) (share * 100)
        + "%";
  }

  private static String amount(long count, Operation.Unit unit) {
    return switch (unit) {
      case BYTES -> Words.bytes(count);
      case ROWS -> Words.count(count) + " rows";
      case REPLICAS -> Words.count(count) + " replicas";
    };
  }
}
