package io.anabranch.shard.leader;

import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.state.Trees;
import io.anabranch.store.Store;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Compares the latency of commits with its usual value, and tells every replica's builder. The
 * usual value is learned only while nothing is being built.
 */
final class PressureMeter {
  private static final int MAX_SAMPLES = 1024;

  /** A window ends at the first tick with this many samples, or after a second. */
  private static final int ENOUGH_SAMPLES = 50;

  private static final int MAX_WINDOW_TICKS = 10;
  private static final double QUANTILE = 0.95;
  private static final int USUAL_WINDOWS = 101;

  private final Term term;
  private final long[] samples = new long[MAX_SAMPLES];
  private final Deque<Long> quietWindows = new ArrayDeque<>();
  private int sampleCount;
  private int windowTicks;
  private double reported = 1;

  PressureMeter(Term term) {
    this.term = term;
  }

  void record(long latencyNanos) {
    samples[sampleCount++ % MAX_SAMPLES] = latencyNanos;
  }

  void tick() {
    if (sampleCount < ENOUGH_SAMPLES && ++windowTicks < MAX_WINDOW_TICKS) {
      return;
    }
    int count = Math.min(sampleCount, MAX_SAMPLES);
    sampleCount = 0;
    windowTicks = 0;
    if (count == 0) {
      report(1);
      return;
    }
    Arrays.sort(samples, 0, count);
    long tail = samples[(int) (count * QUANTILE)];
    if (!building()) {
      quietWindows.add(tail);
      if (quietWindows.size() > USUAL_WINDOWS) {
        quietWindows.remove();
      }
      report(1);
    } else if (!quietWindows.isEmpty()) {
      long usual =
          quietWindows.stream().sorted().skip(quietWindows.size() / 2).findFirst().orElseThrow();
      report((double) tail / Math.max(1, usual));
    }
  }

  /** Followers may still be building for a switch when the leader has finished. */
  private boolean building() {
    Store store = term.shard().store();
    return term.state().switches().all().values().stream().anyMatch(SwitchRecord::active)
        || !Trees.complete(store, store.forest().trees().keySet());
  }

  private void report(double ratio) {
    if (ratio == 1 && reported == 1) {
      return;
    }
    reported = ratio;
    LocalShard shard = term.shard();
    shard.store().reportPressure(ratio);
    shard
        .peers()
        .forEach(
            peer -> shard.transport().send(peer, shard.shard(), new PeerRequests.Pressure(ratio)));
  }
}
