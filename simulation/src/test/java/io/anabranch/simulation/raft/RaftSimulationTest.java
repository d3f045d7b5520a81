package io.anabranch.simulation.raft;

import io.anabranch.base.Scheduler;
import io.anabranch.raft.RaftStatus;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** One Raft group under every fault that it promises to survive, and then left to recover. */
class RaftSimulationTest {
  @Test
  void keepsEveryAcknowledgedCommandAndRecovers() {
    Seeds.run(
        10_000,
        world -> world.run(Duration.ofMinutes(5), new Scenario(world, 0)::play),
        "snapshot",
        "rewind",
        "old disk",
        "empty disk",
        "damaged disk",
        "torn write",
        "write to a full disk",
        "clean stop",
        "refused write",
        "read");
  }

  /** Removed replicas run on, or return with old disks, beside the same faults. */
  @Test
  void doesSoWhileItsReplicasMove() {
    Seeds.run(
        3_000,
        world ->
            world.run(
                Duration.ofMinutes(5), new Scenario(world, world.pick(List.of(1, 2, 3)))::play),
        "move",
        "move given up",
        "move undone",
        "fault at move.adding",
        "fault at move.promoting",
        "fault at move.removing",
        "snapshot",
        "old disk",
        "empty disk",
        "old disk of a removed replica");
  }

  /** Only under such load does a leader hold entries and barriers back. */
  @Test
  void doesSoUnderBursts() {
    Seeds.run(
        400,
        world -> {
          var scenario = new Scenario(world, world.pick(List.of(0, 0, 1)));
          scenario.members.forEach(member -> member.burst = 12);
          world.run(Duration.ofMinutes(5), scenario::play);
        },
        "old disk",
        "read");
  }

  /** Its stop tokens also lie with nodes outside it, which crash too. */
  @Test
  void doesSoWithNotaries() {
    Seeds.run(
        1_000,
        world -> {
          var scenario = new Scenario(world, world.pick(List.of(0, 0, 1)));
          var notaries = new Notaries(world, scenario.network, scenario.members);
          scenario.certainFaults.add(Member::stopCleanly);
          scenario.certainFaults.add(_ -> notaries.crashOne());
          world.run(Duration.ofMinutes(5), scenario::play);
        },
        "old disk",
        "clean stop");
  }

  private static final class Scenario {
    private final World world;
    private final SimulatedNetwork network;
    private final History history;
    private final List<Member> members;
    private final int size;
    private final Mover mover;
    private final List<Consumer<Member>> certainFaults =
        new ArrayList<>(List.of(member -> member.process.crash()));
    private boolean healing;

    Scenario(World world, int spares) {
      this.world = world;
      network = new SimulatedNetwork(world);
      history = new History(world);
      size = world.pick(List.of(1, 3, 3, 3, 3, 3, 5, 5));
      members = Member.group(world, network, history, size, spares);
      mover = new Mover(world, members);
    }

    void play(Scheduler director) {
      if (members.size() > size) {
        members.forEach(member -> member.atFailpoint = point -> strikeAtStep(member, point));
        world.after(Duration.ofMillis(1), mover::run);
      }
      members.forEach(Member::start);
      network.loseWithChance(world.pick(List.of(0.0, 0.0, 0.01, 0.1)));
      // Each run has its own mix, because one kind of fault can hide what another would show.
      var faults = new ArrayList<>(certainFaults);
      allFaults(director).stream().filter(_ -> world.chance(0.6)).forEach(faults::add);
      Duration calm = world.pick(List.of(Duration.ofMillis(800), Duration.ofSeconds(3)));
      while (world.nanos() < Duration.ofSeconds(25).toNanos()) {
        director.sleep(world.between(Duration.ofMillis(10), calm));
        Member victim = victim();
        if (victim.process.alive()) {
          world.pick(faults).accept(victim);
        }
      }
      recover(director);
    }

    /** The fault comes as the step is saved, is on its way, or has reached only some. */
    private void strikeAtStep(Member leader, String point) {
      if (point.startsWith("move.") && !healing && world.chance(0.2)) {
        world.count("fault at " + point);
        Member victim = world.chance(0.5) ? leader : world.pick(mover.involved());
        List<Runnable> faults =
            List.of(
                () -> victim.process.crash(),
                victim::stopCleanly,
                () -> isolate(victim, length()),
                () -> victim.process.pause(length()),
                this::split,
                () -> ifOthersAreWhole(victim, victim::rollBack));
        world.after(
            world.between(Duration.ofNanos(1000), Duration.ofMillis(10)),
            () -> {
              if (victim.process.alive()) {
                world.pick(faults).run();
              }
            });
      }
    }

    private Member victim() {
      var leaders =
          members.stream()
              .filter(member -> member.machine.group().status().role() == RaftStatus.Role.LEADER)
              .toList();
      return world.pick(!leaders.isEmpty() && world.chance(0.4) ? leaders : members);
    }

    private List<Consumer<Member>> allFaults(Scheduler director) {
      return List.of(
          member -> member.disk.crashWhileSyncing(),
          _ -> members.forEach(member -> member.process.crash()),
          Member::stopCleanly,
          Member::takeImage,
          member -> ifOthersAreWhole(member, member::rollBack),
          member -> ifOthersAreWhole(member, member::rollBack),
          member -> ifOthersAreWhole(member, member::rot),
          member -> ifOthersAreWhole(member, member::refetch),
          member -> member.disk.fillFor(length()),
          member -> member.process.pause(length()),
          member -> member.machine.stall(length()),
          member -> member.machine.wedge(),
          _ ->
              members.stream()
                  .filter(member -> member.process.alive())
                  .forEach(member -> member.machine.wedge()),
          member -> member.machine.group().handOver(),
          member -> isolate(member, length()),
          member -> network.cut((from, _) -> from.equals(member.id), length()),
          member -> network.cut((_, to) -> to.equals(member.id), length()),
          _ -> split(),
          member -> network.blockPort(member.id, length()),
          _ -> split(),
          member -> ambush(member, director),
          _ -> huntLeaders(director));
    }

    /**
     * Leaves a deposed leader believing that it leads, next to a voter that forgot the election.
     */
    private void ambush(Member deposed, Scheduler director) {
      Member voter = world.pick(members);
      voter.takeImage();
      deposed.process.pause(Duration.ofMillis(900));
      network.cut(
          (from, to) ->
              from.equals(deposed.id) != to.equals(deposed.id)
                  && !from.equals(voter.id)
                  && !to.equals(voter.id),
          length().plusSeconds(1));
      director.sleep(world.between(Duration.ofMillis(350), Duration.ofMillis(900)));
      if (voter.process.alive()) {
        ifOthersAreWhole(voter, voter::forgetSinceLastImage);
        if (world.chance(0.5)) {
          network.cut((from, to) -> to.equals(voter.id) && !from.equals(deposed.id), length());
        }
      }
    }

    /** Cuts off each leader in its first moments, which leaves logs of many unfinished terms. */
    private void huntLeaders(Scheduler director) {
      long huntedTerm = 0;
      for (long end = world.nanos() + length().plusSeconds(1).toNanos(); world.nanos() < end; ) {
        director.sleep(Duration.ofMillis(1));
        for (Member member : members) {
          RaftStatus status = member.machine.group().status();
          if (status.role() == RaftStatus.Role.LEADER && status.term() > huntedTerm) {
            huntedTerm = status.term();
            world.after(
                world.between(Duration.ofNanos(1000), Duration.ofMillis(20)),
                () -> isolate(member, Duration.ofMillis(600)));
          }
        }
      }
    }

    private void isolate(Member member, Duration length) {
      network.cut((from, to) -> from.equals(member.id) != to.equals(member.id), length);
    }

    private void split() {
      var side = members.stream().map(member -> member.id).filter(_ -> world.chance(0.4)).toList();
      var other =
          members.stream()
              .map(member -> member.id)
              .filter(id -> !side.contains(id) && world.chance(0.7))
              .toList();
      boolean oneWay = world.chance(0.3);
      network.cut(
          (from, to) ->
              (side.contains(from) && other.contains(to))
                  || (!oneWay && side.contains(to) && other.contains(from)),
          length());
    }

    /** No protocol survives the loss of a majority's data. */
    private void ifOthersAreWhole(Member member, Runnable loss) {
      List<Member> involved = mover.involved();
      if (members.stream()
              .filter(other -> other == member || (involved.contains(other) && !other.whole()))
              .count()
          <= size / 2) {
        if (!involved.contains(member)) {
          world.count("old disk of a removed replica");
        }
        loss.run();
      }
    }

    private Duration length() {
      return world.between(Duration.ofMillis(50), Duration.ofSeconds(4));
    }

    private void recover(Scheduler director) {
      healing = true;
      network.loseWithChance(0);
      director.sleep(Duration.ofSeconds(5));
      long before = history.acknowledged();
      within(director, "a healed group takes writes", () -> history.acknowledged() > before);
      within(director, "the last move ends", mover::finish);
      members.forEach(member -> member.writing = false);
      within(
          director,
          "every replica catches up",
          () ->
              mover.involved().stream()
                  .allMatch(member ->
                      member.machine.group().status().caughtUp()
                          && member.machine.state().count() == history.length()));
    }

    private void within(Scheduler director, String promise, BooleanSupplier kept) {
      long deadline = world.nanos() + Duration.ofSeconds(40).toNanos();
      while (!kept.getAsBoolean() && world.nanos() < deadline) {
        director.sleep(Duration.ofMillis(100));
      }
      world.check(
          kept.getAsBoolean(),
          promise,
          members.stream().map(member -> member.machine.group().status()).toList());
    }
  }
}
