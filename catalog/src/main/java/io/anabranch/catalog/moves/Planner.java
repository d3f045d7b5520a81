package io.anabranch.catalog.moves;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.net.NodeId;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.layout.ShardLayout;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Changes the plan for one cluster's shards, a replica at a time, and only where that gains. */
final class Planner {
  private final List<ShardLayout> shards;
  private final List<List<NodeId>> plans = new ArrayList<>();
  private final Map<NodeId, String> zones = new HashMap<>();
  private final Set<NodeId> staying = new LinkedHashSet<>();
  private final Multiset<NodeId> load = HashMultiset.create();

  Planner(List<Machine> machines, List<ShardLayout> shards) {
    this.shards = shards;
    for (Machine machine : machines) {
      zones.put(machine.id(), machine.zone());
      if (!machine.draining()) {
        staying.add(machine.id());
      }
    }
    for (ShardLayout shard : shards) {
      plans.add(new ArrayList<>(shard.planned()));
      load.addAll(shard.planned());
    }
  }

  /**
   * Empties the draining nodes, spreads each shard over zones, and evens out replicas and leaders.
   */
  List<ShardLayout> rebalance() {
    for (List<NodeId> plan : plans) {
      for (NodeId node : List.copyOf(plan)) {
        if (!staying.contains(node)) {
          replace(plan, node, bestPlace(plan, node, _ -> true).orElseThrow());
        }
      }
    }
    boolean improved;
    do {
      // A replica that must move anyway can go elsewhere for nothing.
      improved = improve(/* onlyMoving= */ true) || improve(/* onlyMoving= */ false);
    } while (improved);
    return result();
  }

  /**
   * Finds other nodes for the replicas of a lost one, where that keeps zones as far apart.
   *
   * @param suffices says whether a replica can do with some heap
   */
  List<ShardLayout> rebuild(NodeId lost, Vacancies vacancies, Predicate<HeapShares> suffices) {
    for (int number = 0; number < plans.size(); number++) {
      int shard = number;
      List<NodeId> plan = plans.get(shard);
      if (plan.size() > 1 && plan.contains(lost)) {
        bestPlace(
                plan,
                lost,
                node ->
                    vacancies.hasAnswered(node)
                        && !vacancies.lacksDisk(node, shard)
                        && neighbours(plan, lost, node) <= neighbours(plan, lost, lost)
                        && vacancies
                            .heap(node, load.count(node) + 1)
                            .map(suffices::test)
                            .orElse(true))
            .ifPresent(node -> {
              replace(plan, lost, node);
              vacancies.promise(node, shard);
            });
      }
    }
    return result();
  }

  /** Takes a replica off the fullest node that has one with a better place. */
  private boolean improve(boolean onlyMoving) {
    record Held(int shard, NodeId node) {}
    List<Held> replicas =
        IntStream.range(0, plans.size())
            .boxed()
            .flatMap(shard -> plans.get(shard).stream().map(node -> new Held(shard, node)))
            .filter(
                held -> onlyMoving != shards.get(held.shard).settled().voters().contains(held.node))
            .sorted(Comparator.comparingInt(held -> -load.count(held.node)))
            .toList();
    int least = staying.stream().mapToInt(load::count).min().orElseThrow();
    for (Held held : replicas) {
      List<NodeId> plan = plans.get(held.shard);
      int crowding = neighbours(plan, held.node, held.node);
      if (crowding > 0 || load.count(held.node) > least + 1) {
        Optional<NodeId> better =
            bestPlace(
                plan,
                held.node,
                node ->
                    neighbours(plan, held.node, node) < crowding
                        || (neighbours(plan, held.node, node) == crowding
                            && load.count(node) + 1 < load.count(held.node)));
        if (better.isPresent()) {
          replace(plan, held.node, better.get());
          return true;
        }
      }
    }
    return false;
  }

  private Optional<NodeId> bestPlace(List<NodeId> plan, NodeId leaving, Predicate<NodeId> allowed) {
    return staying.stream()
        .filter(node -> !plan.contains(node) && allowed.test(node))
        .min(
            Comparator.<NodeId>comparingInt(node -> neighbours(plan, leaving, node))
                .thenComparingInt(load::count));
  }

  /** Counts the replicas that would share a node's zone. */
  private int neighbours(List<NodeId> plan, NodeId leaving, NodeId node) {
    int count = 0;
    for (NodeId other : plan) {
      count +=
          !other.equals(leaving)
                  && staying.contains(other)
                  && Objects.equals(zones.get(other), zones.get(node))
              ? 1
              : 0;
    }
    return count;
  }

  private void replace(List<NodeId> plan, NodeId from, NodeId to) {
    plan.set(plan.indexOf(from), to);
    load.remove(from);
    load.add(to);
  }

  private List<ShardLayout> result() {
    Multiset<NodeId> led = HashMultiset.create(plans.stream().map(List::getFirst).toList());
    boolean improved = true;
    while (improved) {
      improved = false;
      for (List<NodeId> plan : plans) {
        NodeId idlest = Collections.min(plan, Comparator.comparingInt(led::count));
        if (led.count(idlest) + 1 < led.count(plan.getFirst())) {
          led.remove(plan.getFirst());
          led.add(idlest);
          Collections.swap(plan, 0, plan.indexOf(idlest));
          improved = true;
        }
      }
    }
    return IntStream.range(0, plans.size())
        .mapToObj(shard -> shards.get(shard).withPlan(plans.get(shard)))
        .toList();
  }
}
