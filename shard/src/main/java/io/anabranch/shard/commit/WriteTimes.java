package io.anabranch.shard.commit;

import io.anabranch.shard.state.DatabaseSwitches;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.Term;
import java.util.ArrayList;
import java.util.List;

/** Tells the budget of every replica's node how long production's small commits take. */
public final class WriteTimes {
  /** Fewer are worth a message only now and then. */
  private static final int ENOUGH_TIMES = 25;

  private static final int MOST_TIMES = 500;
  private static final int MOST_TICKS_BETWEEN_REPORTS = 5;

  private final Term term;
  private final List<Long> nanos = new ArrayList<>();
  private int ticks;

  public WriteTimes(Term term) {
    this.term = term;
  }

  void record(long latencyNanos) {
    if (nanos.size() < MOST_TIMES) {
      nanos.add(latencyNanos);
    }
  }

  public void tick() {
    if (nanos.isEmpty() || (nanos.size() < ENOUGH_TIMES && ++ticks < MOST_TICKS_BETWEEN_REPORTS)) {
      return;
    }
    var report = new PeerRequests.WriteTimes(List.copyOf(nanos), !building());
    nanos.clear();
    ticks = 0;
    LocalShard shard = term.shard();
    shard.scheduler().budget().wrote(report.nanos(), report.undisturbed());
    shard.peers().forEach(peer -> shard.transport().send(peer, shard.shard(), report));
  }

  /** Followers may be building for a switch while the leader is not. */
  private boolean building() {
    return term.state().switches().values().stream().anyMatch(DatabaseSwitches::building);
  }
}
