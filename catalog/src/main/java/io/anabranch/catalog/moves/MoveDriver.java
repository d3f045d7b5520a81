package io.anabranch.catalog.moves;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.anabranch.base.Failpoints;
import io.anabranch.base.Futures;
import io.anabranch.catalog.drive.Leader;
import io.anabranch.catalog.drive.Shards;
import io.anabranch.net.Done;
import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.net.layout.ClusterLayout;
import io.anabranch.net.layout.Machine;
import io.anabranch.net.layout.ShardLayout;
import io.anabranch.protocol.control.LayoutRequests;
import io.anabranch.protocol.control.LayoutRequests.Room;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Moves replicas towards the plan, a few at a time. A move is logged and posted, so that the new
 * node opens its replica and gateways look there too. The shard's leader is asked until its voters
 * have settled, and that is logged and posted, so that the old node deletes its replica.
 */
public final class MoveDriver {
  private static final int MOST_MOVES_OF_A_NODE = 2;
  private static final Duration POLL = Duration.ofMillis(100);
  private static final Duration IDLE = Duration.ofSeconds(10);
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration ROOMS_LIFE = Duration.ofSeconds(2);

  private final Leader leader;
  private final Layouts layouts;
  private final Healer healer;
  private long postedEpoch;
  private Map<Machine, Room> rooms = Map.of();
  private long roomsEpoch = -1;
  private long roomsAtNanos;

  public MoveDriver(Leader leader, Layouts layouts, Healer healer) {
    this.leader = leader;
    this.layouts = layouts;
    this.healer = healer;
  }

  /** Runs until the term ends. */
  public void run() {
    while (leader.term().isActive()) {
      ClusterLayout layout = layouts.latest();
      if (layout.epoch() > postedEpoch) {
        Failpoints.reach("move.posting");
        layouts.post(layout);
        postedEpoch = layout.epoch();
      }
      boolean busy = layout.shards().stream().anyMatch(ShardLayout::isMoving);
      if (busy) {
        Map<Integer, Membership> reached = askLeaders(layout);
        var vacancies = new Vacancies(rooms(layout), Vacancies.Margin.MOVE);
        layouts.update(
            latest ->
                startMoves(
                    latest.next(latest.machines(), settle(latest.shards(), reached)),
                    healer.silent(),
                    healer.ailing(),
                    vacancies),
            _ -> {});
        layouts.noteFull(vacancies.full());
      }
      leader.term().awaitUntil(_ -> layouts.latest().epoch() > layout.epoch(), busy ? POLL : IDLE);
    }
  }

  /** Asks the nodes of the moves that have yet to start. */
  private Map<Machine, Room> rooms(ClusterLayout layout) {
    if (layout.epoch() != roomsEpoch
        || leader.scheduler().nanos() - roomsAtNanos > ROOMS_LIFE.toNanos()) {
      boolean waiting =
          layout.shards().stream()
              .anyMatch(
                  shard -> shard.move() == null ? shard.isMoving() : shard.arriving().size() > 1);
      Set<NodeId> asked =
          layout.shards().stream()
              .filter(shard -> waiting && shard.isMoving())
              .flatMap(shard -> Stream.concat(shard.holders().stream(), shard.arriving().stream()))
              .filter(node -> !healer.silent().contains(node))
              .collect(Collectors.toSet());
      rooms =
          layouts.ask(
              layout.machines().stream().filter(machine -> asked.contains(machine.id())).toList(),
              new LayoutRequests.ReadRoom());
      roomsEpoch = layout.epoch();
      roomsAtNanos = leader.scheduler().nanos();
    }
    return rooms;
  }

  /** Returns the memberships that have settled, by their place in the layout's shards. */
  private Map<Integer, Membership> askLeaders(ClusterLayout layout) {
    var reached = new ConcurrentHashMap<Integer, Membership>();
    var calls = new ArrayList<CompletableFuture<Done>>();
    for (int i = 0; i < layout.shards().size(); i++) {
      int place = i;
      ShardLayout.Move move = layout.shards().get(place).move();
      if (move != null) {
        Shards cluster = place < layout.shardCount() ? leader.production() : leader.branches();
        calls.add(
            cluster
                .withPatience(PATIENCE)
                .call(
                    layout.numberAt(place),
                    new LayoutRequests.Reconfigure(move.order(), move.voters()))
                .thenApply(answer -> {
                  if (answer.settled() != null) {
                    reached.put(place, answer.settled());
                  }
                  return Done.DONE;
                }));
      }
    }
    leader.scheduler().await(Futures.successes(calls));
    if (!reached.isEmpty()) {
      Failpoints.reach("move.settled");
    }
    return reached;
  }

  private static List<ShardLayout> settle(
      List<ShardLayout> shards, Map<Integer, Membership> reached) {
    var next = new ArrayList<>(shards);
    reached.forEach((place, membership) -> {
      ShardLayout shard = shards.get(place);
      if (shard.move() != null && shard.move().order() == membership.order()) {
        next.set(place, shard.settledAs(membership));
      }
    });
    return next;
  }

  /** Redirects the moves that the plan has left behind, and starts those whose turn has come. */
  static List<ShardLayout> startMoves(
      ClusterLayout layout, Set<NodeId> silent, Set<NodeId> ailing, Vacancies vacancies) {
    List<ShardLayout> shards = layout.shards();
    Map<NodeId, String> zones =
        layout.machines().stream().collect(Collectors.toMap(Machine::id, Machine::zone));
    var next = new ArrayList<ShardLayout>();
    Multiset<NodeId> busy = HashMultiset.create();
    for (int place = 0; place < shards.size(); place++) {
      ShardLayout shard = shards.get(place);
      for (NodeId node : joining(shard)) {
        vacancies.promiseRest(node, layout.numberAt(place));
      }
      // A move that waits for a node keeps no other waiting.
      if (shard.move() != null && Collections.disjoint(shard.move().voters(), silent)) {
        busy.addAll(shard.holders());
      }
    }
    for (int place = 0; place < shards.size(); place++) {
      ShardLayout shard = shards.get(place);
      int number = layout.numberAt(place);
      List<NodeId> voters = nextVoters(shard, zones, silent, ailing);
      ShardLayout moving = shard.movingTo(layout.epoch(), voters);
      if (shard.move() != null) {
        next.add(shard.move().voters().equals(voters) ? shard : moving);
      } else if (!silent.containsAll(shard.arriving())
          && joining(moving).stream().allMatch(node -> vacancies.admits(node, number))
          && moving.holders().stream().allMatch(node -> busy.count(node) < MOST_MOVES_OF_A_NODE)) {
        joining(moving).forEach(node -> vacancies.promise(node, number));
        busy.addAll(moving.holders());
        next.add(moving);
      } else {
        next.add(shard);
      }
    }
    return next;
  }

  private static List<NodeId> joining(ShardLayout shard) {
    return shard.holders().stream()
        .filter(node -> !shard.settled().voters().contains(node))
        .toList();
  }

  /**
   * Swaps one voter, within its zone if it can. A silent or ailing one leaves first, since those
   * that stay must be sound.
   */
  private static List<NodeId> nextVoters(
      ShardLayout shard, Map<NodeId, String> zones, Set<NodeId> silent, Set<NodeId> ailing) {
    var voters = new ArrayList<>(shard.settled().voters());
    if (!shard.arriving().isEmpty()) {
      Comparator<NodeId> bySilence = Comparator.comparing(silent::contains);
      List<NodeId> staying = shard.move() == null ? List.of() : shard.move().voters();
      NodeId leaving =
          Collections.max(
              shard.leaving(),
              bySilence
                  .thenComparing(ailing::contains)
                  .thenComparing(node -> !staying.contains(node)));
      voters.set(
          voters.indexOf(leaving),
          Collections.min(
              shard.arriving(),
              bySilence.thenComparing(
                  node -> !Objects.equals(zones.get(node), zones.get(leaving)))));
    }
    return voters;
  }
}
