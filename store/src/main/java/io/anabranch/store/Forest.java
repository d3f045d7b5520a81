package io.anabranch.store;

import java.util.Map;
import java.util.Set;

/** Every tree and frozen view that a shard wants. A source precedes the trees derived from it. */
public record Forest(Map<TreeId, TreeDef> trees, Map<FreezeId, Set<TreeId>> freezes) {
  public static final Forest EMPTY = new Forest(Map.of(), Map.of());
}
