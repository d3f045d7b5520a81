package io.anabranch.shard.role;

import io.anabranch.store.Batch;

/** A commit whose work is partly done ahead. */
public interface ReadyCommit {
  /** Does the same as {@link ShardRole#commit}, in a batch that writes no other row. */
  long apply(Batch batch, long epochMillis);
}
