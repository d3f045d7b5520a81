package io.anabranch.simulation.cluster;

import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Holds up the builds of some machines for seconds. The lead then moves to a replica that has
 * finished, and switches swap without the slow ones, which stall until they have built.
 */
final class SlowBuilds {
  private final World world;
  private final boolean any;
  private final Map<Machine, Boolean> slow = new HashMap<>();

  SlowBuilds(World world) {
    this.world = world;
    any = world.chance(0.5);
  }

  void atStep(Machine machine, String step) {
    if (step.equals("switch.stalled")) {
      world.count("swap without a replica");
    } else if (any
        && step.equals("build.loaded")
        && slow.computeIfAbsent(machine, _ -> world.chance(0.35))) {
      world.count("slow build");
      machine.process().sleep(world.between(Duration.ofSeconds(1), Duration.ofSeconds(7)));
    }
  }
}
