package io.anabranch.simulation.raft;

import io.anabranch.base.Scheduler;
import io.anabranch.net.Message;
import io.anabranch.net.NodeId;
import io.anabranch.raft.Canvass;
import io.anabranch.raft.RaftStatus;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * Two rivals stand in one term. The third replica votes for one, goes back to a disk from before
 * that vote while it is still on its way, and is then asked by the other. Random faults hardly ever
 * bring this about, since it must all happen within one election timeout.
 */
class ForgottenVoteSimulationTest {
  private static final Duration NEVER = Duration.ofHours(1);
  private static final Duration LENGTH = Duration.ofSeconds(3);

  @Test
  void aTermHasOneLeader() {
    Seeds.run(
        1000,
        world -> world.run(LENGTH.multipliedBy(2), new Scenario(world)::play),
        "forgotten vote",
        "leader");
  }

  private static final class Scenario {
    private final World world;
    private final SimulatedNetwork network;
    private final List<Member> members;
    private final Member voter;
    private final Map<Long, NodeId> elected = new HashMap<>();
    private boolean forgot;

    Scenario(World world) {
      this.world = world;
      network = new SimulatedNetwork(world);
      members = Member.group(world, network, new History(world), 3);
      voter = world.pick(members);
    }

    void play(Scheduler director) {
      voter.longestDowntime = Duration.ofMillis(20);
      network.makeLate(this::lateness);
      members.forEach(Member::start);
      while (world.nanos() < LENGTH.toNanos()) {
        director.sleep(Duration.ofMillis(1));
        members.forEach(this::checkElection);
      }
    }

    private Duration lateness(NodeId from, NodeId to, Message message) {
      return switch (Canvass.of(message)) {
        case PRE_VOTE_REQUEST -> to.equals(voter.id) ? Duration.ZERO : NEVER;
        case VOTE_REQUEST -> to.equals(voter.id) ? withinAnElection() : NEVER;
        case VOTE -> {
          if (!forgot && from.equals(voter.id)) {
            forgot = true;
            world.count("forgotten vote");
            world.after(Duration.ofMillis(1), voter::forgetSinceLastImage);
          }
          yield withinAnElection();
        }
        case APPEND -> to.equals(voter.id) ? Duration.ZERO : NEVER;
        case TAKE_OVER, OTHER -> Duration.ZERO;
      };
    }

    private Duration withinAnElection() {
      return Duration.ofMillis(1 + world.random().nextInt(250));
    }

    /** A second leader of a term may never get as far as serving, which {@link History} sees. */
    private void checkElection(Member member) {
      RaftStatus status = member.machine.group().status();
      if (status.role() == RaftStatus.Role.LEADER) {
        NodeId first = elected.computeIfAbsent(status.term(), _ -> member.id);
        world.check(first.equals(member.id), "a term has one leader", status, first);
      }
    }
  }
}
