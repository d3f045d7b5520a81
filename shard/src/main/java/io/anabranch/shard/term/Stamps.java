package io.anabranch.shard.term;

import io.anabranch.shard.state.ShardCommand;
import java.util.concurrent.CompletableFuture;

/**
 * The leader's hand on the shard's stamp. The stamp rises only by an entry in the log, and a commit
 * has the stamp of its place there, so a rise binds every later leader too.
 */
public final class Stamps {
  private final ShardTerm term;
  private long proposed;
  private CompletableFuture<?> latestRise = CompletableFuture.completedFuture(null);

  Stamps(ShardTerm term) {
    this.term = term;
  }

  /** Returns the lowest stamp that shows all that is applied here. */
  public long current() {
    LocalShard shard = term.shard();
    return shard.versions().lowestCurrentStamp(term.state().stamp(), shard.store().appliedIndex());
  }

  /** Returns the stamp of a commit that is proposed now. */
  public long ofNextEntry() {
    return Math.max(proposed, term.state().stamp());
  }

  /** Makes whatever is logged from now on have at least this stamp. */
  public void raiseTo(long stamp) {
    if (stamp > ofNextEntry()) {
      proposed = stamp;
      latestRise = term.propose(new ShardCommand.Advance(stamp), true);
    }
  }

  /** Completes once no commit can get this stamp or a lower one, unless it has prepared. */
  public CompletableFuture<?> fence(long stamp) {
    if (stamp < term.state().stamp()) {
      return CompletableFuture.completedFuture(null);
    }
    raiseTo(stamp + 1);
    return term.onLoop(latestRise);
  }
}
