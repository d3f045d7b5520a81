package io.anabranch.branching.feed;

import io.anabranch.base.Scheduler;
import io.anabranch.branching.mirror.MirrorData;
import io.anabranch.branching.support.Waiters;
import io.anabranch.shard.role.ShardHost;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** A branch shard's state and log, for the tasks that feed it. */
public record MirrorHost(ShardHost shard, Supplier<MirrorData> state, Waiters waiters) {
  /** Returns the state. Only for the loop. */
  public MirrorData data() {
    return state.get();
  }

  public Scheduler scheduler() {
    return shard.scheduler();
  }

  /** Runs something on the loop and waits for its result. */
  public <T> T onLoop(Supplier<T> task) {
    return scheduler().await(CompletableFuture.supplyAsync(task, shard.loop()));
  }

  /** Starts something on the loop and waits until it has ended. */
  public void awaitOnLoop(Supplier<CompletableFuture<Void>> task) {
    scheduler().await(onLoop(task));
  }
}
