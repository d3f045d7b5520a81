package io.anabranch.shard;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftTuning;
import io.anabranch.shard.term.StagingLimits;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where one replica of a shard lives, and who its neighbours are.
 *
 * @param kind which cluster it belongs to
 * @param replicas the replicas of every shard of that cluster, by shard number
 */
public record ShardConfig(
    Path folder,
    int shard,
    NodeKind kind,
    List<List<NodeId>> replicas,
    @Nullable NodeId preferredLeader,
    RaftTuning tuning,
    StagingLimits stagingLimits) {
  public ShardConfig(
      Path folder,
      int shard,
      NodeKind kind,
      List<List<NodeId>> replicas,
      @Nullable NodeId preferredLeader) {
    this(folder, shard, kind, replicas, preferredLeader, RaftTuning.DEFAULT, StagingLimits.DEFAULT);
  }
}
