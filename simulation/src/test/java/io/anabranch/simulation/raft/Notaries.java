package io.anabranch.simulation.raft;

import io.anabranch.net.NodeId;
import io.anabranch.net.NodeKind;
import io.anabranch.raft.Notary;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.SimulatedProcess;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Three nodes outside a group that hold its stop tokens, and restart when they crash. */
final class Notaries {
  final List<NodeId> ids = List.of(new NodeId("w0"), new NodeId("w1"), new NodeId("w2"));

  private final World world;
  private final SimulatedNetwork network;
  private final Map<NodeId, SimulatedProcess> processes = new HashMap<>();
  private int lives;

  Notaries(World world, SimulatedNetwork network, List<Member> members) {
    this.world = world;
    this.network = network;
    ids.forEach(this::start);
    members.forEach(member -> member.notaries = ids);
  }

  void crashOne() {
    SimulatedProcess victim = Objects.requireNonNull(processes.get(world.pick(ids)));
    if (victim.alive()) {
      victim.crash();
    }
  }

  private void start(NodeId id) {
    var process = new SimulatedProcess(world, id + "." + lives++);
    process.onCrash(() -> world.after(Duration.ofSeconds(1), () -> start(id)));
    processes.put(id, process);
    Notary.serve(network.join(process, id, NodeKind.CATALOG), Set.of(NodeKind.PRODUCTION_SHARD));
  }
}
