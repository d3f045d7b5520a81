package io.anabranch.node;

import java.io.IOException;
import java.util.Map;
import io.anabranch.raft.RaftGroup;
/** The shard replicas of one node. */
final class ShardService {
  private ShardService() {}
  static Service start(NodeRuntime node) throws IOException {
    return new Service() {
      @Override public Map<Integer, RaftGroup<?>> replicas() { return Map.of(); }
      @Override public void close() {}
    };
  }
}
