package io.anabranch.net;

import java.util.Set;

/** What a node is. Each kind has a credential of its own, and no kind can pose as another. */
public enum NodeKind {
  PRODUCTION_SHARD,
  PRODUCTION_GATEWAY,
  BRANCH_SHARD,
  BRANCH_GATEWAY,
  CATALOG;

  public static final Set<NodeKind> ANY = Set.of(values());
}
