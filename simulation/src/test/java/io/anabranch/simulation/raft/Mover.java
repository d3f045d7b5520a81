package io.anabranch.simulation.raft;

import io.anabranch.net.Membership;
import io.anabranch.net.NodeId;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Moves a group's replicas without pause, as a catalog would that keeps changing its mind. */
final class Mover {
  private final World world;
  private final List<Member> members;

  /** The settled voters, and all that have been asked for since. */
  private final Set<NodeId> involved = new LinkedHashSet<>();

  private Membership settled;
  private List<NodeId> wanted;
  private long order;
  private boolean stopping;

  Mover(World world, List<Member> members) {
    this.world = world;
    this.members = members;
    settled = members.getFirst().told;
    wanted = settled.voters();
    involved.addAll(wanted);
  }

  /** Returns the machines that may hold a vote. */
  List<Member> involved() {
    return members.stream().filter(member -> involved.contains(member.id)).toList();
  }

  /** Starts no further move, and returns whether the last has ended. */
  boolean finish() {
    stopping = true;
    return settled.order() == order;
  }

  void run() {
    world.after(world.between(Duration.ofMillis(1), Duration.ofMillis(100)), this::run);
    if (!stopping && world.chance(settled.order() == order ? 0.5 : 0.01)) {
      chooseMove();
    }
    for (Member member : members) {
      if (member.leads() && settled.order() != order) {
        member
            .machine
            .group()
            .reconfigure(order, wanted)
            .thenAccept(reached -> reached.ifPresent(this::settle));
      }
    }
  }

  private void chooseMove() {
    Member joining = world.pick(members);
    var next = new ArrayList<>(settled.voters());
    if (!next.contains(joining.id)) {
      next.set(world.random().nextInt(next.size()), joining.id);
      joining.retired = false;
      joining.told = settled;
      if (involved.add(joining.id) && joining.process.alive()) {
        joining.process.crash();
      }
    }
    if (settled.order() != order) {
      world.count("move given up");
    }
    wanted = next;
    order++;
  }

  private void settle(Membership reached) {
    if (reached.order() != order || settled.order() == order) {
      return;
    }
    world.count(reached.voters().equals(settled.voters()) ? "move undone" : "move");
    settled = reached;
    for (Member member : involved()) {
      // The others never learn that they were removed, and run on.
      if (!wanted.contains(member.id) && world.chance(0.5)) {
        member.deleteReplica(reached);
        if (wanted.size() > 1 && world.chance(0.5)) {
          world.after(
              world.between(Duration.ofMillis(1), Duration.ofSeconds(5)),
              () -> member.retired = false);
        }
      }
    }
    involved.retainAll(wanted);
  }
}
