package io.anabranch.shard.commit;

import io.anabranch.shard.state.SwitchRecord;
import io.anabranch.shard.state.Trees;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.Term;
import io.anabranch.store.Store;

/**
 * Compares the latency of commits with its usual value, and tells every replica's builder. The
 * usual value is learned only while nothing is being built.
 */
public final class PressureMeter {
  private static final int ENOUGH_SAMPLES = 200;

  /** A window ends sooner than the builder forgets a report. */
  private static final int MAX_WINDOW_TICKS = 15;

  private final Term term;
  private final LatencyTail tail = new LatencyTail();
  private int windowTicks;

  public PressureMeter(Term term) {
    this.term = term;
  }

  void record(long latencyNanos) {
    tail.record(latencyNanos);
  }

  public void tick() {
    if (tail.windowCount() == 0
        || (tail.windowCount() < ENOUGH_SAMPLES && ++windowTicks < MAX_WINDOW_TICKS)) {
      return;
    }
    windowTicks = 0;
    if (!building()) {
      tail.learn();
      return;
    }
    double ratio = tail.compare();
    LocalShard shard = term.shard();
    shard.store().reportPressure(ratio);
    shard
        .peers()
        .forEach(
            peer -> shard.transport().send(peer, shard.shard(), new PeerRequests.Pressure(ratio)));
  }

  /** Followers may still be building for a switch when the leader has finished. */
  private boolean building() {
    Store store = term.shard().store();
    return term.state().switches().all().values().stream().anyMatch(SwitchRecord::active)
        || !Trees.complete(store, store.forest().trees().keySet());
  }
}
