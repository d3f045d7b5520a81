package io.anabranch.catalog.moves;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.anabranch.base.Scheduler;
import io.anabranch.catalog.drive.HeapShares;
import io.anabranch.catalog.state.Bystander;
import io.anabranch.catalog.state.CatalogState;
import io.anabranch.catalog.state.CatalogTerm;
import io.anabranch.catalog.state.Edit;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.protocol.control.HealthRequests;
import io.anabranch.protocol.control.LayoutRequests;
import io.anabranch.protocol.control.LayoutRequests.Room;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Watches the shard nodes, and plans new places for the replicas of one that stays silent. */
public final class Healer {
  private static final Duration INTERVAL = Duration.ofSeconds(5);

  /** A longer gap between two looks is a pause or a jump of the clock, and counts as this. */
  private static final Duration LONGEST_STEP = INTERVAL.multipliedBy(2);

  /**
   * If more than one node in so many is silent, the network or a zone has failed, and will return.
   */
  private static final int NODES_PER_LOSS = 20;

  private final CatalogTerm term;
  private final Layouts layouts;
  private final Scheduler scheduler;
  private final HeapShares heap;
  private volatile Silences silences;
  private volatile Set<NodeId> ailing = Set.of();
  private long lookedNanos;

  /** Only the time between two looks counts, so a term's first come soon, in case it is short. */
  private Duration pause = Duration.ofMillis(500);

  public Healer(
      CatalogTerm term,
      Layouts layouts,
      Scheduler scheduler,
      Duration rebuildAfter,
      HeapShares heap) {
    this.heap = heap;
    this.term = term;
    this.layouts = layouts;
    this.scheduler = scheduler;
    silences = Silences.inherited(rebuildAfter, term.state().machines().silences());
    lookedNanos = scheduler.nanos();
  }

  /** Returns the shard nodes that did not answer last time. */
  public Set<NodeId> silent() {
    return silences.silent();
  }

  /** Returns those that answer with a problem, among the nodes that leave a shard together. */
  public Set<NodeId> ailing() {
    return ailing;
  }

  private Set<NodeId> findAiling(ClusterLayout layout) {
    Set<NodeId> leaving =
        layout.shards().stream()
            .map(ShardLayout::leaving)
            .filter(nodes -> nodes.size() > 1)
            .flatMap(List::stream)
            .collect(Collectors.toSet());
    List<Machine> asked =
        layout.machines().stream()
            .filter(machine -> leaving.contains(machine.id()) && !silent().contains(machine.id()))
            .toList();
    return Maps.filterValues(
            layouts.ask(asked, new HealthRequests.CheckHealth()),
            health -> health.problem() != null)
        .keySet()
        .stream()
        .map(Machine::id)
        .collect(Collectors.toSet());
  }

  /** Waits a few seconds, and takes one look. */
  public void look() {
    scheduler.sleep(pause);
    pause = Comparators.min(pause.multipliedBy(2), INTERVAL);
    List<Machine> machines = layouts.latest().machines();
    Map<Machine, Room> rooms = layouts.ask(machines, new LayoutRequests.ReadRoom());
    long now = scheduler.nanos();
    Duration step = Duration.ofNanos(Math.clamp(now - lookedNanos, 0, LONGEST_STEP.toNanos()));
    lookedNanos = now;
    Silences seen = silences.after(step, machines, rooms);
    silences = seen;
    ailing = findAiling(layouts.latest());
    if (!seen.counted().equals(term.state().machines().silences())) {
      term.update(draft -> draft.add(new Edit.PutSilences(seen.counted())));
    }
    Set<NodeId> lost = seen.lost();
    if (!lost.isEmpty()) {
      CatalogState state = term.state();
      LoadingCache<HeapShares, Boolean> sufficient =
          CacheBuilder.newBuilder()
              .build(CacheLoader.from(shares -> shares.refusalInPlaceOf(heap, state).isEmpty()));
      layouts.update(
          layout ->
              Layouts.CLUSTERS.stream()
                  .flatMap(
                      kind -> heal(layout, kind, rooms, lost, sufficient::getUnchecked).stream())
                  .toList(),
          draft ->
              draft.audit(Bystander.SYSTEM_USER, "config.rebuild", "cluster", "silent: " + lost));
    }
  }

  /** Returns the present shares, with which those after any move are compared. */
  public HeapShares heap() {
    return heap;
  }

  static List<ShardLayout> heal(
      ClusterLayout layout,
      NodeKind kind,
      Map<Machine, Room> answers,
      Set<NodeId> lost,
      Predicate<HeapShares> suffices) {
    List<Machine> machines = layout.machinesOf(kind);
    List<ShardLayout> shards = layout.shardsOf(kind);
    Map<Machine, Room> rooms = Maps.filterKeys(answers, machine -> machine.kind() == kind);
    Set<NodeId> needed =
        shards.stream().flatMap(shard -> shard.planned().stream()).collect(Collectors.toSet());
    List<NodeId> missed =
        machines.stream()
            .filter(machine -> !rooms.containsKey(machine))
            .map(Machine::id)
            .filter(needed::contains)
            .toList();
    if (missed.size() > Math.max(1, machines.size() / NODES_PER_LOSS)) {
      return shards;
    }
    var vacancies = new Vacancies(rooms, Vacancies.Margin.HEALING);
    for (int shard = 0; shard < shards.size(); shard++) {
      for (NodeId node : shards.get(shard).arriving()) {
        vacancies.promiseRest(node, shard);
      }
    }
    for (NodeId node : missed) {
      if (lost.contains(node)) {
        shards = new Planner(machines, shards).rebuild(node, vacancies, suffices);
      }
    }
    return shards;
  }
}
