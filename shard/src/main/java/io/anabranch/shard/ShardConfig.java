package io.anabranch.shard;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftTuning;
import io.anabranch.shard.term.StagingLimits;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Where one replica of a shard lives, and who its neighbours are.
 *
 * @param kind which cluster it belongs to
 * @param replicas the replicas of every shard of that cluster, by shard number
 * @param membership as in {@link io.anabranch.raft.RaftConfig}, and so are the next three
 */
public record ShardConfig(
    Path folder,
    int shard,
    NodeKind kind,
    List<List<NodeId>> replicas,
    Membership membership,
    Supplier<Optional<NodeId>> preference,
    BooleanSupplier founded,
    Supplier<List<NodeId>> notaries,
    RaftTuning tuning,
    StagingLimits stagingLimits) {
  /** Describes a founder of its group. */
  public ShardConfig(
      Path folder,
      int shard,
      NodeKind kind,
      List<List<NodeId>> replicas,
      @Nullable NodeId preferredLeader,
      RaftTuning tuning,
      StagingLimits stagingLimits) {
    this(
        folder,
        shard,
        kind,
        replicas,
        Membership.founding(replicas.get(shard)),
        () -> Optional.ofNullable(preferredLeader),
        () -> false,
        List::of,
        tuning,
        stagingLimits);
  }

  public ShardConfig(
      Path folder,
      int shard,
      NodeKind kind,
      List<List<NodeId>> replicas,
      @Nullable NodeId preferredLeader) {
    this(folder, shard, kind, replicas, preferredLeader, RaftTuning.DEFAULT, StagingLimits.DEFAULT);
  }
}
