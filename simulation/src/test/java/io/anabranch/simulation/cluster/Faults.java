package io.anabranch.simulation.cluster;

import io.anabranch.base.Scheduler;
import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.RaftGroup;
import io.anabranch.simulation.SimulatedDisk;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/** Crashes, pauses and cuts off machines: at random moments, and at the steps of each protocol. */
final class Faults {
  /**
   * A coordinator that stops here leaves shards armed, so these steps get more than their share.
   */
  private static final Set<String> WHILE_ARMED =
      Set.of("catalog.switch.armed", "catalog.switch.decided");

  private final World world;
  private final Cluster cluster;
  private final Exposure exposure;
  private final List<Machine> targets;
  private final Map<String, Integer> strikesLeft = new HashMap<>();
  private final Set<NodeKind> lostADisk = EnumSet.noneOf(NodeKind.class);
  private final SlowBuilds slowBuilds;
  private boolean over;

  Faults(World world, Cluster cluster, Exposure exposure) {
    this.exposure = exposure;
    this.world = world;
    this.cluster = cluster;
    slowBuilds = new SlowBuilds(world);
    targets =
        cluster.machines().stream()
            .filter(machine -> exposure == Exposure.ALL || !servesProduction(machine))
            .toList();
  }

  void run(Scheduler director, Duration length) {
    targets.forEach(machine -> machine.onFailpoint(this::atStep));
    Duration calm =
        world.pick(List.of(Duration.ofSeconds(1), Duration.ofSeconds(3), Duration.ofSeconds(10)));
    world.after(length, this::stop);
    if (exposure == Exposure.HANDOVERS) {
      cluster.machines().stream()
          .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
          .forEach(machine -> machine.onFailpoint(this::handOverAtHotRow));
      keepHandingOver();
    }
    while (true) {
      director.sleep(world.between(Duration.ofMillis(100), calm));
      if (over) {
        return;
      }
      Machine victim = world.pick(targets);
      if (victim.process().alive()) {
        world
            .pick(
                List.<Consumer<Machine>>of(
                    this::strike,
                    this::strike,
                    this::strike,
                    Machine::stopCleanly,
                    this::cutLink,
                    this::loseDisk,
                    this::moveLeaders,
                    this::upset))
            .accept(victim);
      }
    }
  }

  void stop() {
    over = true;
  }

  private static boolean servesProduction(Machine machine) {
    return machine.kind == NodeKind.PRODUCTION_SHARD || machine.kind == NodeKind.PRODUCTION_GATEWAY;
  }

  private void keepHandingOver() {
    if (!over) {
      world.count("handover of production");
      moveLeaders(
          world.pick(
              cluster.machines().stream()
                  .filter(machine -> machine.kind == NodeKind.PRODUCTION_SHARD)
                  .toList()));
      world.after(
          world.between(Duration.ofMillis(20), Duration.ofMillis(500)), this::keepHandingOver);
    }
  }

  /** A row is passed on for only a moment, which a handover at a random time would seldom meet. */
  private void handOverAtHotRow(Machine machine, String step) {
    if (!over && step.equals("commit.released") && world.chance(0.5)) {
      world.count("handover at a hot row");
      moveLeaders(machine);
    }
  }

  /** Each run picks a few steps, and strikes at some of the times that they are reached. */
  private void atStep(Machine machine, String step) {
    if (!over) {
      slowBuilds.atStep(machine, step);
    }
    if (machine.kind == NodeKind.CATALOG && world.chance(0.5)) {
      // Shards then take the next step at different times, with clients' writes in between.
      NodeId late =
          world.pick(
                  cluster.machines().stream()
                      .filter(other -> other.kind == NodeKind.PRODUCTION_SHARD)
                      .toList())
              .id;
      cluster.network.delay(
          (from, to) -> from.equals(machine.id) && to.equals(late),
          world.between(Duration.ofMillis(10), Duration.ofMillis(100)));
    }
    int left =
        strikesLeft.computeIfAbsent(
            step,
            _ ->
                world.chance(WHILE_ARMED.contains(step) ? 0.6 : 0.12)
                    ? 1 + world.random().nextInt(2)
                    : 0);
    if (!over && left > 0 && world.chance(0.5)) {
      strikesLeft.put(step, left - 1);
      world.count("fault at " + step.substring(0, step.lastIndexOf('.')));
      strike(machine);
    }
  }

  private void strike(Machine victim) {
    Duration length = length();
    switch (world.random().nextInt(6)) {
      case 0, 1, 2 -> victim.process().crash();
      case 3 -> {
        world.trace(() -> victim.id + " pauses for " + length);
        victim.process().pause(length);
      }
      case 4 ->
          cut(victim.id + " and all", (from, to) -> from.equals(victim.id) != to.equals(victim.id));
      default -> {
        boolean outward = world.chance(0.5);
        cut(
            victim.id + (outward ? " outward" : " inward"),
            (from, to) -> (outward ? from : to).equals(victim.id));
      }
    }
  }

  private void cutLink(Machine victim) {
    Machine other = world.pick(cluster.machines());
    cut(victim.id + " to " + other.id, (from, to) -> from.equals(victim.id) && to.equals(other.id));
  }

  private void cut(String what, java.util.function.BiPredicate<NodeId, NodeId> fromTo) {
    Duration length = length();
    world.trace(() -> "cut " + what + " for " + length);
    cluster.network.cut(fromTo, length);
  }

  private void loseDisk(Machine victim) {
    if (lostADisk.add(victim.kind)) {
      victim.loseDisk();
    }
  }

  private void upset(Machine victim) {
    switch (world.random().nextInt(5)) {
      case 0 ->
          targets.stream()
              .filter(machine -> machine.kind == victim.kind)
              .forEach(machine -> machine.process().crash());
      case 1 -> victim.disks().forEach(disk -> disk.fillFor(length()));
      case 2 -> victim.disks().forEach(SimulatedDisk::crashWhileSyncing);
      case 3 -> {
        if (victim.kind != NodeKind.CATALOG) {
          victim.groups().forEach(group -> group.rewind("a fault"));
        }
      }
      default -> {
        SimulatedProcess slowed = victim.process();
        slowed.stallWithChance(0.05);
        world.after(length(), () -> slowed.stallWithChance(0));
      }
    }
  }

  private void moveLeaders(Machine victim) {
    victim.groups().forEach(RaftGroup::handOver);
  }

  private Duration length() {
    return world.between(Duration.ofMillis(50), Duration.ofSeconds(4));
  }
}
