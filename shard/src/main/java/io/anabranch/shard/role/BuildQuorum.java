package io.anabranch.shard.role;

/**
 * The replicas that must have some trees before the step that needs them is logged. The leader is
 * always one of them. Any other replica goes on logging and voting, and applies that step once it
 * has built the trees.
 */
public enum BuildQuorum {
  /** The shard answers at once after the loss of any one replica. */
  MAJORITY,

  /** If the leader is lost, the shard waits until another replica has built the trees. */
  SERVING_REPLICA;

  /** Returns how many of a shard's replicas that makes. */
  public int of(int replicas) {
    return this == MAJORITY ? replicas / 2 + 1 : 1;
  }
}
