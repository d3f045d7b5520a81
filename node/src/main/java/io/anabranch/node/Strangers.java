package io.anabranch.node;

import io.anabranch.net.NodeId;
import io.anabranch.net.Peer;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.ForgottenMove;
import io.anabranch.net.layout.KnownLayout;
import io.anabranch.net.layout.ShardLayout;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * A catalog node's watch for shard nodes that its layout lacks, and that hold replicas by a later
 * one. If no member of the cluster has that layout, the cluster was put back to before a move.
 *
 * <p>The stranger's layout is not adopted, since that would delete what was written to the older
 * copies in the meantime.
 */
final class Strangers {
  private final KnownLayout known;
  private final Function<NodeId, CompletableFuture<Optional<ClusterLayout>>> layoutOf;
  private final Supplier<CompletableFuture<Integer>> catchUp;
  private final Map<Peer, List<ForgottenMove>> suspects = new ConcurrentHashMap<>();
  private final Set<Peer> beingAsked = ConcurrentHashMap.newKeySet();

  /**
   * @param layoutOf gives a node's layout, unless that is earlier than the known one
   * @param catchUp takes any later layout from the members, and counts the catalog nodes heard
   */
  Strangers(
      KnownLayout known,
      Function<NodeId, CompletableFuture<Optional<ClusterLayout>>> layoutOf,
      Supplier<CompletableFuture<Integer>> catchUp) {
    this.known = known;
    this.layoutOf = layoutOf;
    this.catchUp = catchUp;
  }

  void heardFrom(Peer caller, long epoch) {
    ClusterLayout own = known.get();
    if (caller.kind().holdsShards() && epoch >= own.epoch() && !own.has(caller.id())) {
      suspects.putIfAbsent(caller, List.of());
      examine(caller);
    }
  }

  /** A finding lasts only while its stranger answers. */
  void examineAll() {
    suspects.keySet().forEach(this::examine);
  }

  private void examine(Peer suspect) {
    if (beingAsked.add(suspect)) {
      layoutOf
          .apply(suspect.id())
          .exceptionally(_ -> Optional.empty())
          .thenCompose(theirs ->
              theirs.isEmpty() || movesTo(suspect, theirs.get(), ShardLayout::holders).isEmpty()
                  ? CompletableFuture.completedFuture(List.<ForgottenMove>of())
                  : catchUp.get().thenApply(heard -> judge(suspect, theirs.get(), heard)))
          .thenAccept(moves -> record(suspect, moves))
          .whenComplete((_, _) -> beingAsked.remove(suspect));
    }
  }

  /** A move that has only begun may be known to no catalog node but the one that posted it. */
  private List<ForgottenMove> judge(Peer stranger, ClusterLayout theirs, int catalogHeard) {
    if (theirs.epoch() < known.get().epoch()) {
      // This node was behind itself, and the stranger may have been drained since.
      return List.of();
    }
    int all = theirs.catalog().size();
    if (catalogHeard == all) {
      return movesTo(stranger, theirs, ShardLayout::holders);
    }
    return 2 * catalogHeard > all
        ? movesTo(stranger, theirs, shard -> shard.settled().voters())
        : List.of();
  }

  private static List<ForgottenMove> movesTo(
      Peer node, ClusterLayout layout, Function<ShardLayout, List<NodeId>> replicas) {
    return IntStream.range(0, layout.shardCount())
        .filter(
            shard -> replicas.apply(layout.shardsOf(node.kind()).get(shard)).contains(node.id()))
        .mapToObj(shard -> new ForgottenMove(node, shard))
        .toList();
  }

  private synchronized void record(Peer suspect, List<ForgottenMove> moves) {
    if (moves.isEmpty() || known.get().has(suspect.id())) {
      suspects.remove(suspect);
    } else {
      suspects.put(suspect, moves);
    }
    known.noteForgotten(suspects.values().stream().flatMap(List::stream).toList());
  }
}
