package io.anabranch.net.layout;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Topology;
import java.util.AbstractList;
import java.util.List;
import java.util.function.Consumer;

/** The latest layout that a process has heard of. Any thread may use it. */
public final class KnownLayout {
  private final Consumer<ClusterLayout> keeper;
  private final Topology topology;
  private volatile ClusterLayout layout;
  private volatile List<ForgottenMove> forgotten = List.of();

  /**
   * The keeper gets each later layout before anyone else can see it, and may refuse by throwing.
   */
  public KnownLayout(ClusterLayout first, Consumer<ClusterLayout> keeper) {
    this.keeper = keeper;
    layout = first;
    topology =
        new Topology(
            holders(NodeKind.PRODUCTION_SHARD), holders(NodeKind.BRANCH_SHARD), first.catalog());
  }

  public ClusterLayout get() {
    return layout;
  }

  /** Returns a view, in which each look at a shard gives its present replicas. */
  public Topology topology() {
    return topology;
  }

  /** Takes a layout if it is later. May block. */
  public synchronized void offer(ClusterLayout heard) {
    if (heard.epoch() > layout.epoch()) {
      keeper.accept(heard);
      layout = heard;
    }
  }

  /**
   * Takes an earlier layout in place of one that the cluster has lost, unless a later came
   * meanwhile.
   */
  public synchronized void goBack(ClusterLayout lost, ClusterLayout earlier) {
    if (layout.epoch() == lost.epoch()) {
      keeper.accept(earlier);
      layout = earlier;
    }
  }

  public void noteForgotten(List<ForgottenMove> moves) {
    forgotten = List.copyOf(moves);
  }

  /** Returns the moves that the catalog has forgotten, and of which this layout knows nothing. */
  public List<ForgottenMove> forgotten() {
    return forgotten.stream().filter(move -> !layout.has(move.to().id())).toList();
  }

  private List<List<NodeId>> holders(NodeKind kind) {
    return new AbstractList<>() {
      @Override
      public List<NodeId> get(int shard) {
        return layout.shardsOf(kind).get(shard).holders();
      }

      @Override
      public int size() {
        return layout.shardCount();
      }
    };
  }
}
