package io.anabranch.branching.seed;

import io.anabranch.branching.log.FeedRequests;
import io.anabranch.net.NodeId;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Production's replicas, as sources of checkpoints. */
public interface Lenders {
  /** Waits for a new checkpoint, and asks a replica whose files could not be used last. */
  FeedRequests.Checkpoint leaseCheckpoint(@Nullable NodeId failed);

  /** Waits for a checkpoint of a follower that is none of these, if one can give it. */
  Optional<FeedRequests.Checkpoint> leaseOnFollower(Set<NodeId> others);

  /** Answers at once, from what was last heard. */
  boolean leads(NodeId replica);

  void release(FeedRequests.Checkpoint checkpoint);
}
