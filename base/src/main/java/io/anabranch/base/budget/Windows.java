package io.anabranch.base.budget;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * The p99 of some latencies, from several windows of them. It takes one of the better windows, so
 * that a cold start, a stall or a neighbour's build does not set what counts as usual.
 */
final class Windows {
  private static final int MOST_SAMPLES = 4096;
  private static final int BETTER_ONE_IN = 3;

  private final long leastSteps;
  private final int leastSamples;
  private final int mostWindows;
  private final long[] samples = new long[MOST_SAMPLES];
  private final Deque<Long> p99s = new ArrayDeque<>();
  private int count;
  private int steps;
  private long p99;
  private long endedAt;

  Windows(Duration leastLength, int leastSamples, int mostWindows) {
    leastSteps = leastLength.dividedBy(Budget.STEP);
    this.leastSamples = leastSamples;
    this.mostWindows = mostWindows;
  }

  void add(long nanos) {
    samples[count++ % MOST_SAMPLES] = nanos;
  }

  void endStep(long now) {
    steps += count > 0 ? 1 : 0;
    if (steps < leastSteps || count < leastSamples) {
      return;
    }
    int held = Math.min(count, MOST_SAMPLES);
    Arrays.sort(samples, 0, held);
    p99s.add(Math.max(1, samples[held * 99 / 100]));
    if (p99s.size() > mostWindows) {
      p99s.remove();
    }
    p99 = p99s.stream().sorted().skip(p99s.size() / BETTER_ONE_IN).findFirst().orElseThrow();
    endedAt = now;
    count = 0;
    steps = 0;
  }

  /** Returns 0 until the first window has ended. */
  long p99() {
    return p99;
  }

  long endedAt() {
    return endedAt;
  }
}
