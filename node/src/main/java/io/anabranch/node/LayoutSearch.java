package io.anabranch.node;

import com.google.common.collect.Sets;
import io.anabranch.base.Futures;
import io.anabranch.net.CallException;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.Peer;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.protocol.control.LayoutRequests.Later;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One round of asking, by a node that has no layout. Where no node has one, the cluster is either
 * new, and the cluster file places its replicas, or it has a new authority, and they stay where
 * they are. A layout of another authority alone proves nothing, since its folder may be a
 * stranger's.
 */
final class LayoutSearch {
  static final String EMPTY =
      "has an empty folder, and waits for the catalog or a shard node to say where the replicas are";
  static final String UNTRUSTED =
      "has a layout that is damaged or of another authority, and waits for the other nodes to confirm it or give one as recent. If its folder is of another cluster, give it its own or an empty one";

  private static final int OTHERS_ASKED = 2;

  private final Peer self;
  private final ClusterLayout founding;
  private final Optional<ClusterLayout> inherited;
  private final List<NodeId> catalog;
  private final List<NodeId> production;
  private final Map<NodeId, ClusterLayout> given = new HashMap<>();
  private final Set<NodeId> empty = new HashSet<>();

  /** Those whose folders have been in a cluster, but have no layout that counts. */
  private final Set<NodeId> used = new HashSet<>();

  /**
   * @param founding what the cluster file would make of a new cluster
   * @param inherited what this node saved under another authority
   */
  LayoutSearch(Peer self, ClusterLayout founding, Optional<ClusterLayout> inherited) {
    this.self = self;
    this.founding = founding;
    this.inherited = inherited;
    catalog = founding.catalog();
    production = founding.machinesOf(NodeKind.PRODUCTION_SHARD).stream().map(Machine::id).toList();
    (inherited.isPresent() ? used : empty).add(self.id());
  }

  /** Answers for a node that is searching itself. A folder that was used must not pass for new. */
  static Later answerWithoutLayout(LayoutFile file) {
    if (file.exists()) {
      throw new CallException.Refused("it " + UNTRUSTED);
    }
    return new Later(null, List.of());
  }

  CompletableFuture<Optional<ClusterLayout>> run(
      List<NodeId> informants, Function<NodeId, CompletableFuture<Later>> ask) {
    boolean decides = isFounder() || inherited.isPresent();
    var asked =
        new LinkedHashSet<>(
            decides ? informants : informants.stream().limit(OTHERS_ASKED).toList());
    asked.addAll(catalog);
    asked.remove(self.id());
    var result = new CompletableFuture<Optional<ClusterLayout>>();
    Futures.successes(
            asked.stream()
                .map(node ->
                    ask.apply(node)
                        .whenComplete((answer, failure) -> {
                          if (hear(node, answer, failure)) {
                            result.complete(conclusion());
                          }
                        }))
                .toList())
        .thenRun(() -> result.complete(conclusion()));
    return result;
  }

  /** Returns whether it has heard enough. The first answer may be that of a replaced machine. */
  private synchronized boolean hear(
      NodeId node, @Nullable Later answer, @Nullable Throwable failure) {
    if (answer != null && answer.layout() != null) {
      given.put(node, answer.layout());
    } else if (answer != null) {
      empty.add(node);
    } else if (failure != null && Futures.cause(failure) instanceof CallException.Refused) {
      used.add(node);
    }
    return mostOf(catalog, given.keySet());
  }

  private synchronized Optional<ClusterLayout> conclusion() {
    if (given.isEmpty()) {
      return inherited
          .filter(_ -> speaksForNewAuthority())
          .or(() -> Optional.of(founding).filter(_ -> isFounder() && isNew()));
    }
    // By an older layout than its own, a shard node would open replicas that have moved away.
    long least = self.kind().holdsShards() ? inherited.map(ClusterLayout::epoch).orElse(0L) : 0;
    return given.values().stream()
        .filter(layout -> layout.epoch() >= least)
        .max(
            Comparator.comparingLong(ClusterLayout::epoch)
                .thenComparingLong(LayoutSearch::generations));
  }

  private static long generations(ClusterLayout layout) {
    return layout.machines().stream().mapToLong(machine -> machine.address().generation()).sum();
  }

  private boolean isFounder() {
    return self.id().equals(catalog.getFirst());
  }

  /** An emptied catalog alone is no new cluster. */
  private boolean isNew() {
    return Sets.union(empty, used).containsAll(catalog)
        && mostOf(catalog, empty)
        && mostOf(production, empty);
  }

  /** The catalog does, or production if the catalog has lost its folders. */
  private boolean speaksForNewAuthority() {
    Set<NodeId> heard = Sets.union(empty, used);
    return switch (self.kind()) {
      case CATALOG -> mostOf(catalog, used) && mostOf(production, heard);
      case PRODUCTION_SHARD -> mostOf(catalog, empty) && mostOf(production, used);
      case PRODUCTION_GATEWAY, BRANCH_SHARD, BRANCH_GATEWAY -> false;
    };
  }

  static boolean mostOf(List<NodeId> nodes, Set<NodeId> some) {
    return 2 * nodes.stream().filter(some::contains).count() > nodes.size();
  }
}
