package io.anabranch.shard.commit;

import io.anabranch.base.budget.Budget;
import io.anabranch.base.budget.Commits;
import io.anabranch.shard.state.DatabaseSwitches;
import io.anabranch.shard.term.LocalShard;
import io.anabranch.shard.term.PeerRequests;
import io.anabranch.shard.term.ShardTerm;
import java.time.Duration;

/** Tells the budget of every replica's node how long production's small commits take. */
public final class WriteTimes {
  /** Fewer are worth a message only now and then. */
  private static final int ENOUGH_TIMES = 25;

  /** Unless they took so long in all. */
  private static final long ENOUGH_NANOS = Duration.ofMillis(100).toNanos();

  private static final int MOST_TICKS_BETWEEN_REPORTS = 5;

  private final ShardTerm term;
  private int count;
  private long nanos;
  private long slowestNanos;
  private int ticks;

  public WriteTimes(ShardTerm term) {
    this.term = term;
  }

  void record(long latencyNanos) {
    count++;
    slowestNanos = Math.max(slowestNanos, latencyNanos);
    nanos += latencyNanos;
  }

  public void tick() {
    boolean enough = count >= ENOUGH_TIMES || nanos >= ENOUGH_NANOS;
    if (count == 0 || (!enough && ++ticks < MOST_TICKS_BETWEEN_REPORTS)) {
      return;
    }
    LocalShard shard = term.shard();
    boolean undisturbed = !building();
    hear(shard, new Commits(count, nanos, slowestNanos, undisturbed, /* ledHere= */ true));
    var report =
        new PeerRequests.WriteTimes(
            new Commits(count, nanos, slowestNanos, undisturbed, /* ledHere= */ false));
    count = 0;
    nanos = 0;
    slowestNanos = 0;
    ticks = 0;
    shard.peers().forEach(peer -> shard.transport().send(peer, shard.shard(), report));
  }

  /** Tells one replica's node. Any thread. */
  public static void hear(LocalShard shard, Commits commits) {
    Budget budget = shard.scheduler().budget();
    budget.wrote(commits);
    if (shard.isCold()) {
      budget.readsFromDisk();
    }
  }

  /** Followers may be building for a switch while the leader is not. */
  private boolean building() {
    return term.state().switches().values().stream().anyMatch(DatabaseSwitches::building);
  }
}
