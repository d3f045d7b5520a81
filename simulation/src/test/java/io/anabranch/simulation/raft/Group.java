package io.anabranch.simulation.raft;

import io.anabranch.base.Scheduler;
import io.anabranch.raft.RaftTuning;
import io.anabranch.simulation.Seeds;
import io.anabranch.simulation.SimulatedNetwork;
import io.anabranch.simulation.World;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A group that has started and taken writes, for a scenario to do one thing to. */
final class Group {
  private static final int SEEDS = 200;
  private static final Duration PATIENCE = Duration.ofSeconds(40);

  final World world;
  final Scheduler director;
  final SimulatedNetwork network;
  final History history;
  final List<Member> members;

  private Group(World world, Scheduler director, int size, int spares, Consumer<Member> setUp) {
    this.world = world;
    this.director = director;
    network = new SimulatedNetwork(world);
    history = new History(world);
    members = Member.group(world, network, history, size, spares);
    members.forEach(setUp.andThen(Member::start));
    takesWrites();
  }

  static void run(int size, Consumer<Group> scenario, String... mustReach) {
    runWithSpares(size, 0, scenario, mustReach);
  }

  /** The last of its members are then no founders. */
  static void runWithSpares(int size, int spares, Consumer<Group> scenario, String... mustReach) {
    run(size, spares, _ -> {}, scenario, mustReach);
  }

  static void runInspectingEvery(Duration period, Consumer<Group> scenario) {
    run(3, 0, member -> member.tuning = new RaftTuning(64, 512, 0, 512, period), scenario);
  }

  /** Its messages and its cache hold as much as a real group's. */
  static void runWithRoom(int size, int processors, Consumer<Group> scenario) {
    RaftTuning real = RaftTuning.DEFAULT;
    var tuning =
        new RaftTuning(real.fragmentBytes(), 64 << 10, real.cacheBytes(), real.retainBytes());
    run(
        size,
        0,
        member -> {
          member.tuning = tuning;
          member.processors = processors;
        },
        scenario);
  }

  private static void run(
      int size, int spares, Consumer<Member> setUp, Consumer<Group> scenario, String... mustReach) {
    Seeds.run(
        SEEDS,
        world ->
            world.run(
                Duration.ofMinutes(5),
                director -> scenario.accept(new Group(world, director, size, spares, setUp))),
        mustReach);
  }

  Member leader() {
    until("there is one leader", () -> members.stream().filter(Member::leads).count() == 1);
    return members.stream().filter(Member::leads).findFirst().orElseThrow();
  }

  /** Returns the leader once it has no other reason to move. */
  Member calmLeader() {
    members.forEach(member -> member.process.stallWithChance(0));
    director.sleep(Duration.ofSeconds(4));
    members.stream()
        .filter(Member::preferred)
        .forEach(preferred -> until("the preferred replica leads", preferred::leads));
    director.sleep(Duration.ofSeconds(1));
    return leader();
  }

  List<Member> others(Member member) {
    return members.stream().filter(other -> other != member).toList();
  }

  void takesWrites() {
    long before = history.acknowledged();
    until("the group takes writes", () -> history.acknowledged() > before + 10);
  }

  /** Stops the writes, and waits until every replica has them all. */
  void converges() {
    members.forEach(member -> member.writing = false);
    until(
        "every replica catches up",
        () ->
            members.stream()
                .allMatch(member ->
                    member.machine.group().status().caughtUp()
                        && member.machine.state().count() == history.length()));
  }

  void until(String promise, BooleanSupplier kept) {
    long deadline = world.nanos() + PATIENCE.toNanos();
    while (!kept.getAsBoolean() && world.nanos() < deadline) {
      director.sleep(Duration.ofMillis(10));
    }
    world.check(
        kept.getAsBoolean(),
        promise,
        members.stream().map(member -> member.machine.group().status()).toList());
  }
}
