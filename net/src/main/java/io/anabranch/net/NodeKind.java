package io.anabranch.net;

import io.anabranch.base.WireTag;
import java.util.Set;

/** What a node is. Each kind has a credential of its own, and no kind can pose as another. */
public enum NodeKind {
  @WireTag(0x9f46b0)
  PRODUCTION_SHARD,
  @WireTag(0x671c56)
  PRODUCTION_GATEWAY,
  @WireTag(0x1f9226)
  BRANCH_SHARD,
  @WireTag(0xf3f330)
  BRANCH_GATEWAY,
  @WireTag(0x5b371b)
  CATALOG;

  public static final Set<NodeKind> ANY = Set.of(values());

  /** Nothing that a branch node says may change another kind of node, or take it out of service. */
  public boolean believes(NodeKind other) {
    return isOfBranches() || !other.isOfBranches();
  }

  public boolean holdsShards() {
    return this == PRODUCTION_SHARD || this == BRANCH_SHARD;
  }

  public boolean isGateway() {
    return this == PRODUCTION_GATEWAY || this == BRANCH_GATEWAY;
  }

  private boolean isOfBranches() {
    return this == BRANCH_SHARD || this == BRANCH_GATEWAY;
  }
}
