package io.anabranch.simulation.story;

import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftGroup;
import io.anabranch.simulation.World;
import io.anabranch.simulation.cluster.Cluster;
import io.anabranch.simulation.cluster.Machine;
import io.anabranch.simulation.story.model.Connection;
import java.time.Duration;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Causes faults, and knows for how long each may disturb which cluster's transactions. */
final class Saboteur {
  /** A restart, the return of the lead, and the 5 s after which a silent gateway's locks go. */
  static final Duration AFTERMATH = Duration.ofSeconds(10);

  private final World world;
  private final Cluster cluster;
  private final Map<NodeKind, Long> disturbedUntil = new EnumMap<>(NodeKind.class);
  private final Set<NodeKind> lostADisk = EnumSet.noneOf(NodeKind.class);

  Saboteur(World world, Cluster cluster) {
    this.world = world;
    this.cluster = cluster;
  }

  void strike(Event.Fault fault, Machine victim) {
    Duration length = Duration.ofMillis(fault.millis());
    if (!victim.process().alive()) {
      return;
    }
    world.count("fault");
    disturb(victim.kind, length);
    switch (fault.kind()) {
      case CRASH -> victim.process().crash();
      case CRASH_ALL ->
          cluster.machines().stream()
              .filter(each -> each.kind == victim.kind)
              .forEach(each -> each.process().crash());
      case STOP -> victim.stopCleanly();
      case FREEZE -> victim.process().pause(length);
      case CUT_OFF ->
          cluster.network.cut((from, to) -> from.equals(victim.id) != to.equals(victim.id), length);
      case HAND_OVER -> victim.groups().forEach(RaftGroup::handOver);
      case LOSE_DISK -> {
        if (lostADisk.add(victim.kind)) {
          victim.loseDisk();
        }
      }
    }
  }

  void disturb(NodeKind kind, Duration length) {
    disturbedUntil.merge(kind, world.nanos() + length.plus(AFTERMATH).toNanos(), Math::max);
  }

  Duration untilCalm() {
    return Duration.ofNanos(
        disturbedUntil.values().stream().reduce(world.nanos(), Math::max) - world.nanos());
  }

  /** Faults of the catalog, or of the other cluster, excuse nothing. */
  boolean disturbs(String database) {
    var kinds =
        database.equals(Connection.PRODUCTION)
            ? Stream.of(NodeKind.PRODUCTION_SHARD, NodeKind.PRODUCTION_GATEWAY)
            : Stream.of(NodeKind.BRANCH_SHARD, NodeKind.BRANCH_GATEWAY);
    return kinds.anyMatch(kind -> world.nanos() < disturbedUntil.getOrDefault(kind, 0L));
  }
}
