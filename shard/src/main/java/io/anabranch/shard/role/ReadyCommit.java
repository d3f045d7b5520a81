package io.anabranch.shard.role;

import io.anabranch.store.Batch;

/** A commit whose work is partly done ahead. */
public interface ReadyCommit {
  /** Has the effect of {@link ShardRole#commit}, in a batch that writes no other row. */
  void apply(Batch batch, long epochMillis);
}
