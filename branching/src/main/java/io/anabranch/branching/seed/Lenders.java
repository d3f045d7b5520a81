package io.anabranch.branching.seed;

import io.anabranch.branching.log.FeedRequests;
import io.anabranch.net.NodeId;
import org.jspecify.annotations.Nullable;

/** Production's replicas, as sources of checkpoints. */
public interface Lenders {
  /** Waits for a new checkpoint, and asks a replica whose files could not be used last. */
  FeedRequests.Checkpoint leaseCheckpoint(@Nullable NodeId failed);

  void release(FeedRequests.Checkpoint checkpoint);
}
